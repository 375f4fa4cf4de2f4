//! How the cluster knows a file again, so that its rows are loaded once, and another file's are not passed over.
//!
//! A file is known by its table, its label, its own name and the values of its first row, among which are those of its
//! partition. So it stays the same file when it is moved, saved by another program, or corrected further on.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use anyhow::Result;
use arrow::array::RecordBatch;
use bytes::BytesMut;
use client::Cluster;
use gateway::text::{Column, Dialect};
use xxhash_rust::xxh3::xxh3_128;

use super::Definition;
use super::folders::Input;
use super::send::{first_producer, has_begun};

/// Names the loads of one run.
pub struct Names<'a> {
    table: &'a Definition,
    label: &'a str,
    /// The files so far that have each hash.
    files: HashMap<u128, Vec<PathBuf>>,
}

impl<'a> Names<'a> {
    pub fn new(table: &'a Definition, label: &'a str) -> Self {
        Self { table, label, files: HashMap::new() }
    }

    /// `first_row` is as the table will hold it, and `spelled_row` as the file has it.
    pub async fn of(
        &mut self,
        cluster: &Cluster,
        path: &Path,
        first_row: &RecordBatch,
        spelled_row: &RecordBatch,
    ) -> Result<String> {
        let hash = self.hash(path, first_row)?;
        // Two files of one run are two loads, however alike they are.
        let alike = self.files.entry(hash).or_default();
        let real_path = path.canonicalize()?;
        let earlier = alike.iter().take_while(|other| **other != real_path).count();
        if earlier == alike.len() {
            alike.push(real_path);
        }
        // The first release knew a file by its spelling, and clusters and dumps remember its loads.
        if earlier == 0
            && let Ok(hash) = self.hash(path, spelled_row)
        {
            let name = self.table.load_name(&format!("{hash:032x}"));
            if has_begun(cluster, &name).await? {
                return Ok(name);
            }
        }
        Ok(self.table.load_name(&format!("{hash:032x}.{earlier}")))
    }

    fn hash(&self, path: &Path, row: &RecordBatch) -> Result<u128> {
        let mut text = BytesMut::from(format!("{:?} {:?}", path.file_name(), self.label).as_str());
        let columns = row.columns().iter().map(Column::new).collect::<Result<Vec<_>, _>>()?;
        Dialect::csv().put_row(&columns, 0, 0, &mut BytesMut::new(), &mut text);
        Ok(xxh3_128(&text))
    }
}

/// Whether a file of some name waits to be corrected. A correction may change its first row, and so hide which file it is.
///
/// The cluster holds a series of marks, each a producer. Odd ones say that a load stopped, and even ones that one ended.
pub struct Stops {
    series: String,
    marks: u64,
}

impl Stops {
    pub async fn of(cluster: &Cluster, names: &Names<'_>, input: &Input) -> Result<Self> {
        let values = Vec::from_iter(input.partitions.iter().map(|partition| &partition.value));
        let file = serde_json::to_vec(&(input.path.file_name(), names.label, values))?;
        let mut stops = Self { series: format!("stop {} {:032x}", names.table.oid, xxh3_128(&file)), marks: 0 };
        while has_begun(cluster, &stops.next_mark()).await? {
            stops.marks += 1;
        }
        Ok(stops)
    }

    pub fn is_open(&self) -> bool {
        self.marks % 2 == 1
    }

    pub async fn set_open(self, cluster: &Cluster, is_open: bool) -> Result<()> {
        if is_open != self.is_open() {
            let mark = first_producer(&self.next_mark());
            cluster.client(0).restore_producers(&[(mark.as_str(), 1)].into(), true).await?;
        }
        Ok(())
    }

    fn next_mark(&self) -> String {
        format!("{} {}", self.series, self.marks)
    }
}
