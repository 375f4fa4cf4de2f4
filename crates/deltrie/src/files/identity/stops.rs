//! What the cluster remembers of a load that has stopped at a bad row.
//!
//! The user may mend the file, the table or both. Batches can't be compared once their table has other types, so the next run
//! knows the load, and the rows that are in, by how the file spells them.

use anyhow::Result;
use bytes::BytesMut;
use gateway::text::Dialect;
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use super::{File, FirstRow, Load, Loads, RESTORED, as_printable, partition, values};
use crate::files::flag::Flag;
use crate::files::folders::Input;
use crate::files::options::Options;
use crate::files::read;
use crate::files::restore::set_numbers;
use crate::files::send::{Tally, saved_batches};

impl Loads<'_> {
    /// Whether a file of this name has stopped at a bad row. Its correction may change the first row, and so hide which
    /// file it is.
    pub async fn stopped(&mut self, input: &Input) -> Result<Flag> {
        let values = Vec::from_iter(input.partitions.iter().map(|partition| &partition.value));
        let file = serde_json::to_vec(&(input.path.file_name(), self.label, values))?;
        Flag::read(&mut self.client, format!("stop {} {:032x}", self.table.oid, xxh3_128(&file))).await
    }

    /// Records how far `load` had come when it stopped, and with which rows.
    pub async fn note_stop(&mut self, file: &File, first: &FirstRow, load: &Load, sent: Tally) -> Result<()> {
        let rows = sent.before + sent.now;
        let mut marks = vec![(self.mark_of_stop(load, sent.batches, None), rows + RESTORED + 1)];
        let hashes = self.hash_of_first(rows, file)?.into_iter().chain([file.content]);
        marks.extend(hashes.map(|hash| (self.mark_of_stop(load, sent.batches, Some(hash)), 1)));
        marks.extend(Some(self.mark_of_start(file, first)?).zip(load.number));
        set_numbers(&mut self.client, &marks.into_iter().collect(), true).await.map(drop)
    }

    /// The load of a file with this name and first row, if one has stopped.
    pub(super) async fn stopped_load_of(&mut self, file: &File, first: &FirstRow) -> Result<Option<Load>> {
        let number = self.client.last_saved(&self.mark_of_start(file, first)?).await?;
        let load = Load { name: self.name_of(number), number: Some(number) };
        Ok((number > RESTORED && !self.taken.contains(&load.name)).then_some(load))
    }

    /// What need not be sent again, since `load` had it at its last stop, and the file begins with that.
    pub async fn sent_before_stop(&mut self, file: &File, load: &Load) -> Result<Tally> {
        let saved = saved_batches(&mut self.client, &load.name).await?;
        let stops = Vec::from_iter((1..=saved).map(|batches| (self.mark_of_stop(load, batches, None), batches)));
        let found =
            set_numbers(&mut self.client, &stops.iter().map(|(mark, _)| (mark.clone(), 0)).collect(), true).await?;
        let rows_at = |mark| found.get(mark)?.0.checked_sub(RESTORED + 1);
        if let Some((before, batches)) = stops.iter().rev().find_map(|(mark, batches)| Some((rows_at(mark)?, *batches)))
        {
            // JSON lines are spelled with the table's columns, so after an `ALTER` only their bytes can tell.
            let is_same = self.client.last_saved(&self.mark_of_stop(load, batches, Some(file.content))).await? > 0;
            let hash = if is_same { Some(file.content) } else { self.hash_of_first(before, file)? };
            if hash.is_some() && self.client.last_saved(&self.mark_of_stop(load, batches, hash)).await? > 0 {
                return Ok(Tally { before, batches, ..Tally::default() });
            }
        }
        Ok(Tally::default())
    }

    /// With a `hash` it says that those rows are in. Without one it has their number.
    fn mark_of_stop(&self, load: &Load, batches: u64, hash: Option<u128>) -> String {
        self.table.mark(&format!("stop {:032x}", xxh3_128(format!("{} {batches} {hash:?}", load.name).as_bytes())))
    }

    fn mark_of_start(&self, File { input, .. }: &File, first: &FirstRow) -> Result<String> {
        let values = values(&first.spelled, |_| true)?;
        let key = format!("{:?} {:?} {:?} {values:?}", input.path.file_name(), partition(input), self.label);
        Ok(self.table.mark(&format!("stopped {:032x}", xxh3_128(key.as_bytes()))))
    }

    /// A hash of the file's first `count` rows and of how they are read, if it has so many.
    fn hash_of_first(&self, mut count: u64, File { input, .. }: &File) -> Result<Option<u128>> {
        let options = Options { is_quiet: true, ..self.options.clone() };
        let mut parts = read::parts(&input.path, input.format, &input.partitions, &*self.table.table()?, &options)?;
        let (mut hash, mut names, dialect) = (Xxh3::new(), Vec::new(), Dialect::csv());
        while count > 0 {
            let Some(Ok(read::Part { rows, .. })) = parts.next() else { return Ok(None) };
            let columns = rows.columns().iter().map(as_printable).collect::<Result<Vec<_>>>()?;
            let (taken, mut scratch, mut text) = (count.min(rows.num_rows() as u64), BytesMut::new(), BytesMut::new());
            (0..taken as usize).for_each(|row| dialect.put_row(&columns, row, 0, &mut scratch, &mut text));
            hash.update(&text);
            names = rows.schema_ref().fields().iter().map(|field| field.name().clone()).collect();
            count -= taken;
        }
        hash.update(&serde_json::to_vec(&(names, options.reading()))?);
        Ok(Some(hash.digest128()))
    }
}
