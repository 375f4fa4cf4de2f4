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
        // The marks have no gaps, so a long series is searched by steps that double, and start again where one misses.
        let mut step = 1;
        loop {
            match client.last_saved(&register.mark(register.marks + step - 1)).await? {
                0 if step == 1 => break,
                0 => step = 1,
                value => (register.marks, register.value, step) = (register.marks + step, Some(value), step * 2),
            }
        }
        Ok(register)
    }

    /// If another has written since this was read, it gets the value of that one.
    pub async fn write(&mut self, client: &mut Client, value: u64) -> Result<()> {
        let numbers = client.restore_producers(&[(self.mark(self.marks).as_str(), value)].into(), true).await?;
        (self.marks, self.value) = (self.marks + 1, numbers.into_values().next().map(|(number, _)| number));
        Ok(())
    }

    fn mark(&self, place: u64) -> String {
        first_producer(&format!("{} {place}", self.series))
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
