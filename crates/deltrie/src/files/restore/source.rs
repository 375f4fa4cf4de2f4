//! Where a restore's rows come from.

use std::path::Path;

use anyhow::{Context, Result};

use crate::files::backup::rows::Tables;
use crate::files::digest::Digest;
use crate::files::fit::Fitter;
use crate::files::options::Options;
use crate::files::read::{self, Parts};
use crate::files::send::{self, Tally};
use crate::files::{Definition, Format, Manifest};

pub enum Source<'a> {
    Dump(&'a Path),
    Backup(Tables),
}

impl Source<'_> {
    pub fn noun(&self) -> &'static str {
        match self {
            Self::Dump(_) => "dump",
            Self::Backup(_) => "backup",
        }
    }

    pub fn manifest(&self) -> &'static str {
        match self {
            Self::Dump(_) => Manifest::FILE,
            Self::Backup(_) => "the backup's manifest",
        }
    }

    /// How many [`Self::streams`] gives.
    pub fn stream_count(&self, table: &Definition) -> usize {
        match self {
            Self::Dump(_) => 1,
            Self::Backup(tables) => tables.stream_count(table),
        }
    }

    /// A table's rows, in streams that can be sent side by side.
    pub fn streams(&self, definition: &Definition) -> Result<Vec<Parts>> {
        let dir = match self {
            Self::Dump(dir) => dir,
            Self::Backup(tables) => return tables.streams(definition),
        };
        let table = definition.table()?;
        let options = Options::of_dump();
        let mut parts: Parts = Box::new(std::iter::empty());
        for path in definition.files.iter().map(|file| dir.join(file)) {
            let more = read::parts(&path, Format::of(&path)?, &[], &table, &options);
            let more = more.map(|more| Fitter::new(&path, &table, &options, Vec::new()).fit_all(more));
            parts = Box::new(parts.chain(more.with_context(|| format!("cannot read {}", path.display()))?));
        }
        Ok(vec![parts])
    }

    /// The table's rows as its definition would store them, without sending any. The inner error is a row's refusal.
    pub fn tally(&self, definition: &Definition) -> Result<Result<Tally>> {
        let table = definition.table()?;
        let add_up = |parts: Parts| {
            let (mut digest, mut before) = (Digest::default(), 0);
            for part in parts {
                match send::signed(&table, &part?.rows, before, Some(node::Time(0)), Options::of_dump().rounding()) {
                    Ok(rows) => digest.add(&rows).map(|()| before += rows.num_rows() as u64)?,
                    Err(refusal) => return Ok(Err(refusal)),
                }
            }
            anyhow::Ok(Ok(Tally { before, digest: Some(digest), ..Tally::default() }))
        };
        let streams = self.streams(definition)?;
        let tallies = tokio::task::block_in_place(|| {
            std::thread::scope(|scope| {
                let threads = Vec::from_iter(streams.into_iter().map(|parts| scope.spawn(|| add_up(parts))));
                let finish = |thread: std::thread::ScopedJoinHandle<_>| {
                    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
                };
                threads.into_iter().map(finish).collect::<Result<Result<Vec<_>>>>()
            })
        })?;
        Ok(tallies.map(|tallies| tallies.into_iter().reduce(Tally::plus).expect("a table has a stream")))
    }
}
