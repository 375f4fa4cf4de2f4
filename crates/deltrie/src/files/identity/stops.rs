//! The record of loads that have stopped at a bad row.

use anyhow::Result;
use client::Cluster;
use xxhash_rust::xxh3::xxh3_128;

use crate::files::Definition;
use crate::files::folders::Input;
use crate::files::send::{first_producer, has_begun};

/// Whether a file of some name waits to be corrected. A correction may change its first row, and so hide which file it is.
///
/// The cluster holds a series of marks, each a producer. Odd ones say that a load stopped, and even ones that one ended.
pub struct Stops {
    series: String,
    marks: u64,
}

impl Stops {
    pub async fn of(cluster: &Cluster, table: &Definition, label: &str, input: &Input) -> Result<Self> {
        let values = Vec::from_iter(input.partitions.iter().map(|partition| &partition.value));
        let file = serde_json::to_vec(&(input.path.file_name(), label, values))?;
        let mut stops = Self { series: format!("stop {} {:032x}", table.oid, xxh3_128(&file)), marks: 0 };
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
