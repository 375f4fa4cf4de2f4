//! The time of day, as the median of the voters' clocks.
//!
//! A tick's time can never go back, so one clock that jumps forward must not drag it along. Each reading is carried
//! forward on the coordinator's monotonic clock, which no jump affects.

use std::collections::BTreeMap;
use std::time::Duration;

use exchange::Address;
use repr::Time;

use crate::clock::Now;

/// A clock that has not been read for this long may have been corrected since.
const READING_LIFE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Clocks {
    voters: Vec<Address>,
    readings: BTreeMap<Address, Now>,
}

impl Clocks {
    pub fn voters(&self) -> &[Address] {
        &self.voters
    }

    pub fn set_voters(&mut self, now: Now, voters: Vec<Address>) {
        self.readings.retain(|_, reading| now.uptime < reading.uptime + READING_LIFE);
        self.voters = voters;
    }

    /// Any node's reading is kept, since it may be given a seat before the next.
    pub fn sample(&mut self, now: Now, address: &Address, wall: Time) {
        self.readings.insert(address.clone(), Now { wall, ..now });
    }

    /// The latest time that a majority of the voters' clocks have reached, or 0 if too few have been read.
    pub fn median(&self, now: Now) -> Time {
        let read = |reading: &Now| {
            let age = now.uptime.saturating_sub(reading.uptime);
            (age < READING_LIFE).then(|| Time(reading.wall.0.saturating_add(age.as_millis() as u64)))
        };
        let mut times: Vec<_> = self.voters.iter().filter_map(|voter| read(self.readings.get(voter)?)).collect();
        times.sort();
        times.into_iter().rev().nth(self.voters.len() / 2).unwrap_or(Time::MIN)
    }
}
