//! Keeps a node within its memory and its disk: first it merges harder, then it slows producers, then it refuses.

use control::Pressure;

use crate::core::Core;
use crate::system::resident_bytes;

const MERGE_HARDER_AT: f64 = 0.6;
const SLOW_DOWN_AT: f64 = 0.7;
const REFUSE_AT: f64 = 0.8;
/// Room for the ticks that are open, for writes that only delete, and for a snapshot that frees more than it takes.
const DISK_RESERVE_BYTES: u64 = 256 << 20;

#[derive(Default)]
pub struct Gauge {
    /// The share of the memory limit that is in use.
    memory: f64,
    disk_full: bool,
}

impl Gauge {
    pub fn read(&mut self, core: &Core) {
        let memory = core.config.memory_bytes.map_or(0.0, |limit| resident_bytes() as f64 / limit as f64);
        let pressed = memory >= MERGE_HARDER_AT;
        if pressed != (self.memory >= MERGE_HARDER_AT) {
            core.workers.tell_all(move |desk| desk.worker.set_pressure(pressed));
        }
        self.memory = memory;
        self.disk_full =
            core.store.usage().is_ok_and(|disk| disk.free_bytes < DISK_RESERVE_BYTES.min(disk.capacity_bytes / 4));
    }

    /// How much of a tick's `limit` may be used.
    pub fn throttle(&self, limit: usize) -> usize {
        if self.memory >= SLOW_DOWN_AT { limit.div_ceil(8) } else { limit }
    }

    pub fn pressure(&self) -> Pressure {
        Pressure { memory_full: self.memory >= REFUSE_AT, disk_full: self.disk_full }
    }
}
