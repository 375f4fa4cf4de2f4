use std::{
    fs,
    io::Write,
    path::{Path, PathBuf},
    thread::sleep,
};

use consensus::Error;

use crate::harness::{A_WHILE, Backup, Cluster};

/// Each node in turn is destroyed while the power is off. `then` has the others running, and starts that one.
fn lose_power_and_a_machine(cluster: &mut Cluster, then: fn(&mut Cluster, usize)) {
    for destroyed in cluster.all().take(3) {
        cluster.kill(cluster.all());
        cluster.empty(destroyed);
        cluster.start(cluster.all().filter(|node| *node != destroyed));
        then(cluster, destroyed);
        cluster.settle();
    }
}

fn goes_on_without(cluster: &mut Cluster, destroyed: usize) {
    cluster.write(1);
    cluster.start([destroyed]);
}

#[test]
fn after_losing_all_power_three_machines_wait_for_one_that_is_destroyed_until_it_is_replaced() {
    lose_power_and_a_machine(&mut Cluster::running("abc"), |cluster, destroyed| cluster.assert_waits_for(&[destroyed]));
}

#[test]
fn after_losing_all_power_any_one_of_six_machines_may_be_destroyed() {
    lose_power_and_a_machine(&mut Cluster::running("abcdef"), goes_on_without);
}

#[test]
fn so_may_one_of_four_that_allow_for_one_bad_disk() {
    let mut cluster = Cluster::running("abcd");
    cluster.bad_disks = 1;
    lose_power_and_a_machine(&mut cluster, goes_on_without);
}

#[test]
fn so_may_one_of_three_whose_disks_never_go_back() {
    let mut cluster = Cluster::running("abc");
    cluster.disks_never_go_back = true;
    lose_power_and_a_machine(&mut cluster, goes_on_without);
}

#[test]
fn nodes_without_a_seat_also_say_who_is_waited_for() {
    let mut cluster = Cluster::running("abcabc");
    let absent = cluster.voters()[1];
    cluster.kill(0..6);
    cluster.start((0..6).filter(|node| *node != absent));
    cluster.assert_waits_for(&[absent]);
}

#[test]
fn two_machines_come_back_when_the_destroyed_one_is_replaced() {
    let mut cluster = Cluster::running("ab");
    for destroyed in 0..2 {
        cluster.kill(0..2);
        cluster.empty(destroyed);
        cluster.start(0..2);
        cluster.settle();
    }
}

#[test]
fn the_nodes_of_one_of_two_machines_can_go_back_together() {
    for machines in ["aab", "aabb"] {
        let mut cluster = Cluster::running(machines);
        cluster.bad_disks = 1;
        let backups = [0, 1].map(|node| cluster.back_up(node));
        cluster.kill(3..4);
        cluster.write(10);
        cluster.kill(cluster.all());
        (0..2).for_each(|node| cluster.restore(node, &backups[node]));
        cluster.start(cluster.all().filter(|node| *node != 2));
        cluster.assert_waits_for(&[2]);
    }
}

#[test]
fn a_cold_start_of_six_or_seven_gets_past_two_old_disks_and_an_absent_leader() {
    for machines in ["abcdef", "abcdefg"] {
        let mut cluster = Cluster::running(machines);
        let leader = cluster.leader().0;
        let others = Vec::from_iter(cluster.all().filter(|node| *node != leader));
        let backups = [0, 1].map(|old| (others[old], cluster.back_up(others[old])));
        // No more than a majority has the writes, and of those only one will both start and remember.
        others[3..].iter().for_each(|behind| cluster.cut(*behind, cluster.all()));
        cluster.write(10);
        cluster.kill(cluster.all());
        backups.iter().for_each(|(old, backup)| cluster.restore(*old, backup));
        cluster.start(others);
        cluster.write(1);
    }
}

#[test]
fn an_old_disk_and_a_voter_that_stopped_later_wait_for_the_third() {
    let mut cluster = Cluster::running("abc");
    let [leader, old, behind] = cluster.roles();
    let backup = cluster.back_up(old);
    (0..2).for_each(|_| cluster.write(1));
    cluster.kill([behind]);
    cluster.write(10);
    cluster.kill(0..3);
    cluster.restore(old, &backup);
    cluster.start([old, behind]);
    cluster.assert_waits_for(&[leader]);
}

#[test]
fn disks_that_go_back_to_the_moment_when_other_voters_stopped_wait_for_those_that_went_on() {
    // The machines, and how many stop and how many go back. Together they are a majority.
    for (machines, stopped, old) in [("abc", 0, 2), ("abc", 1, 1), ("abcd", 1, 2), ("abcde", 1, 2), ("abcde", 2, 2)] {
        let mut cluster = Cluster::running(machines);
        cluster.kill(0..stopped);
        let backups = Vec::from_iter((stopped..stopped + old).map(|node| (node, cluster.back_up(node))));
        cluster.write(10);
        cluster.kill(cluster.all());
        backups.iter().for_each(|(node, backup)| cluster.restore(*node, backup));
        cluster.start(0..stopped + old);
        cluster.assert_waits_for(&Vec::from_iter(cluster.all().skip(stopped + old)));
    }
}

#[test]
fn two_old_disks_wait_for_a_leader_that_was_only_paused() {
    let mut cluster = Cluster::running("abc");
    let [leader, b, c] = cluster.roles();
    let backups = [b, c].map(|node| (node, cluster.back_up(node)));
    cluster.write(10);
    let paused = cluster.pause(leader);
    cluster.kill([b, c]);
    backups.iter().for_each(|(node, backup)| cluster.restore(*node, backup));
    cluster.start([b, c]);
    sleep(A_WHILE);
    assert_eq!([b, c].map(|node| cluster.status(node).leading), [None, None]);
    drop(paused);
    cluster.settle();
}

#[test]
fn an_old_disk_does_not_let_a_leader_that_was_replaced_read_or_commit() {
    let mut cluster = Cluster::running("abc");
    let [replaced, old, truthful] = cluster.roles();
    let term = cluster.leader().1;
    let backup = cluster.back_up(old);
    let paused = cluster.pause(replaced);
    cluster.write_among(&[old, truthful], 3);
    cluster.kill([old, truthful]);
    cluster.restore(old, &backup);
    cluster.start([old]);
    let log = cluster.log(replaced).clone();
    let outcomes = futures::future::join3(log.read(term, |_| ()), log.propose(term, &u64::MAX), async { drop(paused) });
    assert_eq!(cluster.block_on(replaced, outcomes), Some((Err(Error::TermEnded), Err(Error::TermEnded), ())));
    cluster.assert_waits_for(&[truthful]);
}

#[test]
fn a_follower_that_has_just_restarted_confirms_no_read_by_itself() {
    let mut cluster = Cluster::running("abc");
    let [leader, restarted, absent] = cluster.roles();
    let term = cluster.leader().1;
    cluster.kill([restarted, absent]);
    cluster.start([restarted]);
    assert_eq!(cluster.block_on(leader, cluster.log(leader).read(term, |_| ())), Some(Err(Error::TermEnded)));
}

#[test]
fn two_disks_that_go_back_to_before_the_voters_changed_do_not_go_on_with_one_that_left() {
    let mut cluster = Cluster::new("abcde");
    cluster.expect = 3;
    cluster.start(0..3);
    cluster.settle();
    let backups = [0, 1].map(|node| cluster.back_up(node));
    cluster.start(3..5);
    cluster.leaving = Some(2);
    cluster.settle();
    cluster.kill(0..5);
    (0..2).for_each(|node| cluster.restore(node, &backups[node]));
    cluster.start(0..3);
    cluster.assert_nobody_leads_for_a_while();
    cluster.start(3..5);
    cluster.write(1);
}

#[test]
fn all_folders_can_be_moved_to_new_disks() {
    let mut cluster = Cluster::running("abc");
    cluster.kill(0..3);
    for node in 0..3 {
        let backup = cluster.back_up(node);
        cluster.empty(node);
        backup.iter().for_each(|(name, (_, bytes))| fs::write(cluster.dir(node).join(name), bytes).unwrap());
    }
    cluster.start(0..3);
    cluster.settle();
}

#[test]
fn an_empty_disk_makes_no_majority_with_a_running_voter_that_was_cut_off() {
    let mut cluster = Cluster::running("abc");
    let [leader, emptied, behind] = cluster.roles();
    cluster.cut(behind, 0..3);
    cluster.write(10);
    cluster.kill([leader, emptied]);
    cluster.empty(emptied);
    cluster.mend();
    cluster.start([emptied]);
    cluster.assert_nobody_leads_for_a_while();
    cluster.start([leader]);
    cluster.write(1);
}

#[test]
fn a_leader_that_was_paused_does_not_go_on_with_two_empty_disks() {
    let mut cluster = Cluster::running("abc");
    let [leader, b, c] = cluster.roles();
    let paused = cluster.pause(leader);
    cluster.kill([b, c]);
    [b, c].into_iter().for_each(|node| cluster.empty(node));
    cluster.may_found = false;
    cluster.start([b, c]);
    drop(paused);
    cluster.assert_waits_for_lost_disks([b, c]);
}

#[test]
fn a_voter_that_died_before_it_saved_its_charter_still_tells_empty_ones_what_is_waited_for() {
    let mut cluster = Cluster::running("abc");
    let [leader, b, c] = cluster.roles();
    cluster.kill(0..3);
    fs::remove_file(cluster.dir(leader).join("charter")).unwrap();
    [b, c].into_iter().for_each(|node| cluster.empty(node));
    cluster.may_found = false;
    cluster.start(0..3);
    cluster.assert_waits_for_lost_disks([b, c]);
}

#[test]
fn as_many_as_half_the_disks_are_replaced_unasked_after_a_cold_start() {
    for machines in ["ab", "abc", "aabb", "abcde"] {
        let mut cluster = Cluster::running(machines);
        cluster.kill(cluster.all());
        (0..machines.len() / 2).for_each(|node| cluster.empty(node));
        cluster.may_found = false;
        cluster.start(cluster.all());
        cluster.settle();
    }
}

#[test]
fn one_machines_disks_are_replaced_unasked_though_it_has_most_of_the_voters() {
    let mut cluster = Cluster::running("aab");
    assert_eq!(cluster.voters(), [0, 1, 2]);
    cluster.kill(cluster.all());
    (0..2).for_each(|node| cluster.empty(node));
    cluster.may_found = false;
    cluster.start(cluster.all());
    cluster.settle();
}

#[test]
fn an_old_disk_and_a_voter_that_stopped_earlier_wait_for_the_third() {
    let mut cluster = Cluster::running("abc");
    let [leader, old, behind] = cluster.roles();
    cluster.kill([behind]);
    cluster.write(1);
    let backup = cluster.back_up(old);
    cluster.write(10);
    cluster.kill(0..3);
    cluster.restore(old, &backup);
    cluster.start([old, behind]);
    cluster.assert_nobody_leads_for_a_while();
    assert!(cluster.status(old).waiting_for.unwrap().contains(&cluster.nodes[leader].address.to_string()));
    cluster.start([leader]);
    cluster.write(1);
}

#[test]
fn an_empty_or_damaged_disk_makes_no_majority_with_a_voter_that_is_behind() {
    let spoils = [Cluster::empty, |cluster: &Cluster, node| cluster.damage(node, 0.5)];
    for (spoil, disks_never_go_back) in spoils.into_iter().flat_map(|spoil| [(spoil, false), (spoil, true)]) {
        let mut cluster = Cluster::running("abc");
        cluster.disks_never_go_back = disks_never_go_back;
        let [leader, spoilt, behind] = cluster.roles();
        cluster.kill([behind]);
        (0..5).for_each(|_| cluster.write(1));
        cluster.kill(0..3);
        spoil(&cluster, spoilt);
        cluster.start([spoilt, behind]);
        // Nor does it once it has written a new log, which is undamaged.
        sleep(A_WHILE / 10);
        cluster.kill([spoilt]);
        cluster.start([spoilt]);
        cluster.assert_nobody_leads_for_a_while();
        cluster.start([leader]);
        cluster.write(1);
    }
}

#[test]
fn a_follower_that_returns_at_once_on_an_old_disk_is_refilled_while_the_cluster_is_idle() {
    let mut cluster = Cluster::running("abc");
    let [_, old, _] = cluster.roles();
    let backup = cluster.back_up(old);
    cluster.write(100);
    cluster.kill([old]);
    cluster.restore(old, &backup);
    cluster.start([old]);
    let size = |backup: &Backup| backup.values().map(|(_, bytes)| bytes.len()).sum::<usize>();
    cluster.until("refill", || (size(&cluster.back_up(old)) > size(&backup) + 1000).then_some(()));
}

#[test]
fn the_log_is_trimmed_and_an_empty_voter_is_filled_from_a_snapshot() {
    let mut cluster = Cluster::running("abc");
    (0..40).for_each(|_| cluster.write(500));
    let [leader, emptied, other] = cluster.roles();
    // The machine itself takes under three bytes a number, and an entry takes over twenty.
    assert!(fs::metadata(cluster.dir(leader).join("log")).unwrap().len() < 20_000 * 16);
    cluster.kill([emptied]);
    cluster.empty(emptied);
    cluster.start([emptied]);
    cluster.settle();
    cluster.kill(0..3);
    [leader, other].into_iter().for_each(|node| cluster.empty(node));
    cluster.start(0..3);
    cluster.accept_loss();
    cluster.write(1);
}

#[test]
fn a_voter_whose_disk_fails_is_left_behind_and_returns_once_it_works() {
    let mut cluster = Cluster::running("abc");
    let [_, failing, _] = cluster.roles();
    let obstacle = cluster.dir(failing).join("log.draft");
    fs::create_dir(&obstacle).unwrap();
    (0..5).for_each(|_| cluster.write(500));
    cluster.until("failure", || cluster.status(failing).waiting_for.filter(|what| what.contains("working disk")));
    cluster.write(1);
    fs::remove_dir(&obstacle).unwrap();
    cluster.settle();
}

#[test]
fn a_voter_that_can_neither_write_nor_read_its_log_for_a_while_does_not_forget_it() {
    let mut cluster = Cluster::running("abc");
    let [leader, failing, other] = cluster.roles();
    let (dir, aside) = (cluster.dir(failing), cluster.dir(failing).with_extension("aside"));
    fs::rename(&dir, &aside).unwrap();
    // A path that leads through a file is an error, and not that of a missing file.
    fs::write(&dir, "").unwrap();
    (0..5).for_each(|_| cluster.write(500));
    let has_failed = |cluster: &Cluster| cluster.status(failing).waiting_for.is_some_and(|it| it.contains("working"));
    cluster.until("failure", || has_failed(&cluster).then_some(()));
    cluster.kill([leader, other]);
    fs::remove_file(&dir).unwrap();
    fs::rename(&aside, &dir).unwrap();
    cluster.until("a new start", || (!has_failed(&cluster)).then_some(()));
    assert!(!cluster.log(failing).last_known().unwrap().0.is_empty());
    cluster.start([leader, other]);
    cluster.write(1);
}

#[test]
fn files_that_are_damaged_or_deleted_under_a_running_voter_are_written_again() {
    let mut cluster = Cluster::running("abc");
    let harms: [fn(&Path); 2] = [|path| overwrite_start(path, b"harm"), |path| fs::remove_file(path).unwrap()];
    let paths = |node| ["charter", "log"].map(|name| cluster.dir(node).join(name));
    cluster.until("charters", || (0..2).flat_map(paths).all(|path| path.exists()).then_some(()));
    for (node, harm) in harms.into_iter().enumerate() {
        paths(node).iter().for_each(|path| harm(path));
    }
    let is_mended = |path: PathBuf| fs::read(path).is_ok_and(|bytes| !bytes.starts_with(b"harm"));
    cluster.until("repair", || (0..2).flat_map(paths).all(is_mended).then_some(()));
    // Both of the others must then have the write.
    cluster.kill([2]);
    cluster.write(1);
    cluster.kill(0..3);
    [1, 2].into_iter().for_each(|node| cluster.empty(node));
    cluster.start(0..3);
    cluster.accept_loss();
    cluster.write(1);
}

fn overwrite_start(path: &Path, bytes: &[u8]) {
    fs::File::options().write(true).open(path).unwrap().write_all(bytes).unwrap();
}
