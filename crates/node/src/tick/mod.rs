//! Carries out the coordinator's directives: one task, through which every tick passes in order.
//!
//! An opened tick goes to admission, which seals its input, and then to the workers. Their table batches go to
//! `save`. The node votes once every worker is done and its own record is synced, and on the commit it tells the
//! workers, then readers, then writers. A new generation drops whatever was open and starts `recover`.
//!
//! `driver` decides all this, without I/O or clocks, and `shell` does what it says.

mod action;
mod driver;
mod intake;
mod log;
mod pressure;
mod recover;
mod save;
mod shell;
mod watchdog;

use control::Trouble;
use repr::{Generation, Time};
use tokio::sync::mpsc;

pub use shell::Shell;

use crate::read::EVERYTHING;

/// What the driver hears from its own node. Each worker and task sends a bounded number for each open tick.
pub enum Report {
    Worker(dataflow::Event),
    Synced(Time),
    Trouble(Trouble),
}

pub type Reports = mpsc::UnboundedSender<(Generation, Report)>;

/// The committed `since`, or an earlier time at which some reader holds everything.
fn oldest_readable(since: Time, holds: &control::Holds) -> Time {
    holds.get(&EVERYTHING).map_or(since, |held| since.min(*held))
}
