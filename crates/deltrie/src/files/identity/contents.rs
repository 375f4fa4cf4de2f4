//! Which files' bytes a table has, whatever they were called.
//!
//! Each content has a series of marks, one for every load that has set out to bring it. The table has the bytes of such a load
//! unless that has ended, and the table has been emptied since.

use anyhow::Result;
use client::Client;
use xxhash_rust::xxh3::xxh3_128;

use super::{File, LABEL, partition};
use crate::files::Definition;
use crate::files::restore::set_numbers;

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct SameBytes(String);

pub struct Contents<'a> {
    pub client: Client,
    pub table: &'a Definition,
    /// Nothing that was loaded up to this time is left.
    pub last_emptied: Option<u64>,
}

impl Contents<'_> {
    /// Fails with [`SameBytes`] if another load has the file's bytes, and the user has not said that this is meant.
    pub async fn require_new(&mut self, file: &File) -> Result<()> {
        self.find(file, !file.is_labelled).await.map(drop)
    }

    /// The same before a file's first row. Of two runs that ask at once, one gets the bytes.
    pub async fn claim(&mut self, file: &File) -> Result<()> {
        self.enter(file, !file.is_labelled).await.map(drop)
    }

    /// For a file whose rows are all in.
    pub async fn record(&mut self, file: &File) -> Result<()> {
        let place = self.enter(file, false).await?;
        let done = self.mark(file, place, "done")?;
        set_numbers(&mut self.client, &[(done, 1)].into(), true).await.map(drop)
    }

    async fn enter(&mut self, file: &File, must_be_alone: bool) -> Result<usize> {
        loop {
            let (place, is_taken) = self.find(file, must_be_alone).await?;
            if is_taken {
                return Ok(place);
            }
            let taken = self.mark(file, place, "taken")?;
            set_numbers(&mut self.client, &[(taken, file.load.number())].into(), true).await?;
        }
    }

    /// The place of the file's own load in the series, and whether it has taken that yet.
    async fn find(&mut self, file: &File, must_be_alone: bool) -> Result<(usize, bool)> {
        let mut place = 0;
        loop {
            let number @ 1.. = self.client.last_saved(&self.mark(file, place, "taken")?).await? else {
                return Ok((place, false));
            };
            let done = self.client.last_batch(&self.mark(file, place, "done")?).await?;
            if done.is_none_or(|(_, time)| Some(time) > self.last_emptied) {
                if file.loads().any(|load| load.number() == number) {
                    return Ok((place, true));
                }
                if must_be_alone {
                    let how = if done.is_some() { "were loaded" } else { "are being loaded, or partly were," };
                    let why = format!("the same bytes {how} under another name or label");
                    return Err(SameBytes(file.may_double(&why).to_string()).into());
                }
            }
            place += 1;
        }
    }

    fn mark(&self, file: &File, place: usize, fact: &str) -> Result<String> {
        let content = xxh3_128(&serde_json::to_vec(&(partition(&file.input), &file.checksum))?);
        Ok(self.table.mark(&format!("{LABEL}bytes {content:032x} {place} {fact}")))
    }
}
