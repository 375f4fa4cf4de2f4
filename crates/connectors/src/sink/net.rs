//! Cancels the rows of one time that differ only in their types here, and so are the same at the destination.

use sql::Result;
use tokio::task::block_in_place;

use crate::verify::tally::{Difference, End, Tally};

/// Rows as the destination spells them.
pub struct Net(Tally);

impl Default for Net {
    fn default() -> Self {
        Self(Tally::new(false))
    }
}

impl Net {
    pub fn push(&mut self, key: &[u8], row: &[u8], diff: i64) -> Result<()> {
        self.0.add(End::Here, key, row, diff)
    }

    /// Gives `take` each key, row and count that is left.
    pub fn drain(mut self, mut take: impl FnMut(&[u8], &[u8], i64) -> Result<()>) -> Result<()> {
        while let Some(differences) = block_in_place(|| self.0.next_differences())? {
            for Difference { key, here, there, count, .. } in differences {
                here.map_or(Ok(()), |row| take(&key, &row, count))?;
                there.map_or(Ok(()), |row| take(&key, &row, -count))?;
            }
        }
        Ok(())
    }
}
