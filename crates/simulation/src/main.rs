//! Runs whole nodes in one thread, under faults drawn from a seed, and checks what their clients see.
//!
//! The nodes are the real ones: driver, coordinator, Raft, store, workers and all, with real tables and views. Only what
//! lies under them is simulated: `libc_hooks` has the clocks and random numbers, `network` the links, and `disk` what a
//! loss of power does to files. `world` runs it all in order of time, `scenario` draws the faults, `clients` write and
//! read, and `history` checks what they saw. Nothing depends on anything but the seed, so a run replays exactly.
//!
//! | Variable | Means |
//! | --- | --- |
//! | `SIMULATION_SEEDS` | one seed, or a range such as `0..200000` |
//! | `SIMULATION_JOBS` | how many seeds run at once; by default one for each core |
//! | `SIMULATION_LOG` | shows the faults and the nodes' logs, through a filter such as `info` or `info,node=debug` |
//! | `SIMULATION_KEYS` | if set, adds clients that insert and update by primary key |
//! | `SIMULATION_LOOKUPS` | if set, adds clients that read by the short path for lookups |
//! | `SIMULATION_COMMITS` | if set, adds two clients whose commits both write and change the catalog |
//! | `SIMULATION_STAGED` | if set, adds clients that replace two tables by staged writes |
//! | `SIMULATION_EVENTS` | if set, adds clients that write events, and race to raise their watermark, close windows and expire them |
//! | `SIMULATION_REPLACED` | if set, adds producers that replace large rows, and transactions that lock single ones |
//! | `SIMULATION_STACKED` | if set, adds views of the clock, that fail, and that are built again, with others on them; owners are late for pushes, die in mid-answer, and run out of memory |
//! | `SIMULATION_SHARED_SYNCS` | if set, each storm begins with a blackout just after ticks have shared a sync on a disk that it leaves unharmed |
//! | `SIMULATION_UNSAVED` | if set, one node can't write snapshots during each storm, and one that is drained never can |
//! | `SIMULATION_CROWDED` | if set, the first storm meets a machine that is being relieved, as it does anyway in one seed of ten |
//! | `SIMULATION_BUG` | plants a [`host::Bug`], by its name, and stops at the first seed that fails; not in a release build |

#[cfg(target_os = "linux")]
mod clients;
#[cfg(target_os = "linux")]
mod context;
#[cfg(target_os = "linux")]
mod disk;
#[cfg(target_os = "linux")]
mod history;
#[cfg(target_os = "linux")]
mod libc_hooks;
#[cfg(target_os = "linux")]
mod network;
#[cfg(target_os = "linux")]
mod runner;
#[cfg(target_os = "linux")]
mod scenario;
#[cfg(target_os = "linux")]
mod world;

#[global_allocator]
static ALLOCATOR: heap::Allocator = heap::Allocator;

#[cfg(target_os = "linux")]
fn main() -> std::process::ExitCode {
    runner::run()
}

#[cfg(not(target_os = "linux"))]
fn main() {
    panic!("the simulation runs only on Linux");
}
