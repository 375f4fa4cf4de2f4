//! Facts that the cluster remembers for the commands, and that they can change.

use anyhow::Result;
use client::Client;

use super::send::first_producer;

/// A positive number. The cluster holds a series of marks, each a producer, of which the last has it.
pub struct Register {
    series: String,
    marks: u64,
    pub value: Option<u64>,
}

impl Register {
    pub async fn read(client: &mut Client, series: String) -> Result<Self> {
        let mut register = Self { series, marks: 0, value: None };
        while let value @ 1.. = client.last_saved(&register.next_mark()).await? {
            (register.marks, register.value) = (register.marks + 1, Some(value));
        }
        Ok(register)
    }

    pub async fn write(&mut self, client: &mut Client, value: u64) -> Result<()> {
        client.restore_producers(&[(self.next_mark().as_str(), value)].into(), true).await?;
        (self.marks, self.value) = (self.marks + 1, Some(value));
        Ok(())
    }

    fn next_mark(&self) -> String {
        first_producer(&format!("{} {}", self.series, self.marks))
    }
}

/// Odd marks set it, and even ones clear it.
pub struct Flag(Register);

impl Flag {
    pub async fn read(client: &mut Client, series: String) -> Result<Self> {
        Register::read(client, series).await.map(Self)
    }

    pub fn is_set(&self) -> bool {
        self.0.marks % 2 == 1
    }

    pub async fn set(&mut self, client: &mut Client, is_set: bool) -> Result<()> {
        if is_set == self.is_set() { Ok(()) } else { self.0.write(client, 1).await }
    }
}
