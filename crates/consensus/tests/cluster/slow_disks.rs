//! Disks on which a sync takes longer than any of the log's time limits.

use std::{
    ffi::c_int,
    fs,
    os::fd::{AsRawFd, BorrowedFd},
    thread::sleep,
    time::Duration,
};

use consensus::quorum::ANSWER_LIFE;

use crate::harness::Cluster;

const SLOW_SYNC: Duration = ANSWER_LIFE.saturating_add(Duration::from_millis(200));
/// A folder's files are slow to sync while it has one of this name.
const SWITCH: &str = "slow";

/// Takes the place of the C library's, in all of these tests.
#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: BorrowedFd) -> c_int {
    let path = fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()));
    if path.is_ok_and(|path| path.with_file_name(SWITCH).exists()) {
        sleep(SLOW_SYNC);
    }
    // SAFETY: this call takes only integers.
    unsafe { libc::syscall(libc::SYS_fdatasync, file.as_raw_fd()) as c_int }
}

fn slow_down(cluster: &Cluster, nodes: impl IntoIterator<Item = usize>) {
    nodes.into_iter().for_each(|node| fs::write(cluster.dir(node).join(SWITCH), "").unwrap());
}

#[test]
fn a_leader_is_elected_though_a_vote_takes_longer_to_sync_than_it_counts() {
    let mut cluster = Cluster::running("abcd");
    slow_down(&cluster, cluster.all());
    cluster.kill([cluster.leader().0]);
    cluster.write(1);
}

#[test]
fn voters_with_quick_disks_wait_for_the_slow_one_that_they_need() {
    let mut cluster = Cluster::running("abcd");
    let [leader, slow, ..] = cluster.roles::<4>();
    slow_down(&cluster, [slow]);
    cluster.kill([leader]);
    cluster.write(1);
}

#[test]
fn a_node_that_joins_among_slow_disks_gets_its_vote() {
    let mut cluster = Cluster::new("abcd");
    cluster.expect = 3;
    cluster.start(0..3);
    cluster.settle();
    slow_down(&cluster, 0..3);
    cluster.start([3]);
    cluster.until("fourth voter", || (cluster.voters().len() == 4).then_some(()));
    cluster.write(1);
}
