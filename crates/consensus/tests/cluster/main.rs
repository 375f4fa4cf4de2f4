//! Whole clusters under faults. Every write checks that nothing confirmed or read before it has been lost.

mod disks;
mod erasure;
mod failover;
mod forks;
mod formation;
mod harness;
mod random_faults;
mod size;
#[cfg(target_os = "linux")]
mod slow_disks;
