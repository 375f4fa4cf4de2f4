//! A fact that the cluster remembers for the commands, and that they can take back.

use anyhow::Result;
use client::Client;

use super::send::first_producer;

/// The cluster holds a series of marks, each a producer. Odd ones set the flag, and even ones clear it.
pub struct Flag {
    series: String,
    marks: u64,
}

impl Flag {
    pub async fn read(client: &mut Client, series: String) -> Result<Self> {
        let mut flag = Self { series, marks: 0 };
        while client.last_saved(&flag.next_mark()).await? > 0 {
            flag.marks += 1;
        }
        Ok(flag)
    }

    pub fn is_set(&self) -> bool {
        self.marks % 2 == 1
    }

    pub async fn set(&mut self, client: &mut Client, is_set: bool) -> Result<()> {
        if is_set != self.is_set() {
            client.restore_producers(&[(self.next_mark().as_str(), 1)].into(), true).await?;
            self.marks += 1;
        }
        Ok(())
    }

    fn next_mark(&self) -> String {
        first_producer(&format!("{} {}", self.series, self.marks))
    }
}
