//! Lets a load go on that was killed before its table was altered.
//!
//! The size and the types of its batches follow from the table's definition, so the cluster remembers the one that a load uses.
//! A later run makes the saved batches by that one. The cluster compares them, and the run learns how many rows they have.

use anyhow::{Context, Result};
use client::{Cluster, OutOfSequence};
use node::Time;
use xxhash_rust::xxh3::xxh3_64;

use super::{File, FirstRow, Load, Loads};
use crate::files::fit::Fitter;
use crate::files::flag::Register;
use crate::files::options::Options;
use crate::files::restore::set_numbers;
use crate::files::send::{Conversion, Stopped, Tally, producer_name, saved_batches, send, stopped};
use crate::files::{Definition, current_time, read};

/// A mark's number holds so many bytes of a definition.
const WORD_BYTES: usize = 7;
/// A definition's id is a hash, and in so many lower bits the number of its marks.
const LENGTH_BITS: u32 = 14;

impl Loads<'_> {
    /// What need not be sent again: what was `sent` before a stop, and what a run with another definition has saved since.
    pub async fn sent_before_alter(
        &mut self,
        cluster: &Cluster,
        file: &File,
        first: &FirstRow,
        load: &Load,
        mut sent: Tally,
    ) -> Result<Tally> {
        let Some(own) = self.store_definition().await? else { return Ok(sent) };
        let mut used = Register::read(&mut self.client, format!("definition of {}", load.name)).await?;
        if used.value == Some(own) {
            return Ok(sent);
        }
        // The other run's batches can still arrive until this one has taken over its producer.
        while let saved = saved_batches(&mut self.client, &load.name).await?
            && saved > sent.batches
        {
            let Some(id) = used.value else { return Ok(sent) };
            let Some(former) = self.stored_definition(id).await?.and_then(|it| it.table().ok()) else {
                return Ok(sent);
            };
            // A column may be left out only because it has been dropped.
            let mut options = Options { is_quiet: true, ..self.options.clone() };
            let mut compared = self.compare(cluster, file, load, (&former, &options), sent, saved).await?;
            let lacks =
                |table: &sql::Relation, name: &str| connectors::format::position_of(&table.schema, name).is_none();
            let table = self.table.table()?;
            options.ignore.retain(|name| lacks(&former, name) || !lacks(&table, name));
            if compared.is_none() && options.ignore != self.options.ignore {
                compared = self.compare(cluster, file, load, (&former, &options), sent, saved).await?;
            }
            let Some(compared) = compared else { return Ok(sent) };
            sent = compared;
            self.note_stop(file, first, load, sent).await?;
        }
        used.write(&mut self.client, own).await?;
        Ok(sent)
    }

    /// Sends the `saved` batches again, as a `former` table took them. None if the file does not give the same.
    async fn compare(
        &mut self,
        cluster: &Cluster,
        File { input, .. }: &File,
        load: &Load,
        (former, options): (&std::sync::Arc<sql::Relation>, &Options),
        sent: Tally,
        saved: u64,
    ) -> Result<Option<Tally>> {
        let now = Some(Time(current_time(&mut self.client).await?));
        let outcome = async {
            let parts = read::parts(&input.path, input.format, &input.partitions, former, options).map_err(stopped)?;
            let mut parts = Fitter::new(&input.path, former, options, input.partitions.clone()).fit_all(parts);
            let first = parts.next().context("it has no rows")?.map_err(stopped)?;
            let given = Vec::from_iter(first.rows.schema_ref().fields().iter().map(|field| field.name().clone()));
            let parts = read::without_first(sent.before, Box::new(std::iter::once(Ok(first)).chain(parts)));
            let conversion = Conversion {
                table: former,
                given: Some(&given),
                now,
                rounding: options.rounding(),
                last_batch: Some(saved),
            };
            send(cluster, &load.name, self.table, parts, conversion, sent).await
        };
        match outcome.await {
            Err(error) if error.is::<OutOfSequence>() || error.is::<Stopped>() => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    /// Gives the id of the table's definition, unless that is too long to store.
    async fn store_definition(&mut self) -> Result<Option<u64>> {
        let text = serde_json::to_vec(&(&self.table.name, &self.table.sql, self.table.edition))?;
        let words =
            text.chunks(WORD_BYTES).map(|bytes| bytes.iter().fold(1, |word, byte| word << 8 | u64::from(*byte)));
        if words.len() >> LENGTH_BITS > 0 {
            return Ok(None);
        }
        let id = xxh3_64(&text) >> (LENGTH_BITS + 1) << LENGTH_BITS | words.len() as u64;
        set_numbers(&mut self.client, &marks_of(id).zip(words).collect(), true).await?;
        Ok(Some(id))
    }

    async fn stored_definition(&mut self, id: u64) -> Result<Option<Definition>> {
        let found = set_numbers(&mut self.client, &marks_of(id).map(|mark| (mark, 0)).collect(), true).await?;
        let words = marks_of(id).filter_map(|mark| Some(found.get(&mark)?.0));
        let text = words.flat_map(|word| word.to_be_bytes().into_iter().skip_while(|byte| *byte == 0).skip(1));
        let stored = serde_json::from_slice(&Vec::from_iter(text)).ok();
        Ok(stored.map(|(name, sql, edition)| Definition { name, sql, edition, ..self.table.clone() }))
    }
}

/// Dumps and backups leave these out.
fn marks_of(id: u64) -> impl Iterator<Item = String> {
    (0..id % (1 << LENGTH_BITS)).map(move |at| producer_name(&format!("definition {id:016x}"), at))
}
