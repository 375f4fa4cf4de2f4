//! What the model leaves open: exactly what damage costs, what a tick costs, and how much disk is used.

use std::fs;
use std::ops::RangeInclusive;
use std::path::Path;

use repr::{Generation, HashRange, HashRanges, Lineage, Stamp, Time};
use tempfile::{TempDir, tempdir};

use super::{description, edit, files, page, with_failing_reads, with_failure};
use crate::compaction::Compaction;
use crate::{Entry, Error, Harm, Page, Part, Snapshot, SnapshotWriter, Store, TickRecord, Usage, VIEW_SPINE_BIT};

const LEFT: HashRange = HashRange::new(0, 99);
const RIGHT: HashRange = HashRange::new(100, u64::MAX);
const ALL: HashRange = HashRange::ALL;
const FIRST: Generation = Generation(1);

fn open(directory: &TempDir) -> Store {
    let store = Store::open(directory.path()).unwrap();
    store.enter(FIRST, Time::MIN, &Default::default(), |_| Time::MIN).unwrap();
    store
}

fn tick(time: u64) -> TickRecord {
    let part = |range, name| Part { range, spine: 1, batch: vec![format!("<{name} {time}>").into()] };
    let parts = vec![part(LEFT, "left"), part(RIGHT, "right")];
    TickRecord { generation: FIRST, previous: Time(time - 1), time: Time(time), held: HashRanges::all(), parts }
}

fn append(store: &Store, times: RangeInclusive<u64>) {
    times.for_each(|time| store.append(&tick(time)).unwrap());
}

fn five_ticks() -> TempDir {
    let directory = tempdir().unwrap();
    append(&open(&directory), 1..=5);
    directory
}

fn begin_snapshot(store: &Store, range: HashRange, after: u64, through: u64) -> SnapshotWriter {
    let mut writer = store.begin_snapshot(description(range, Time(after), Time(through))).unwrap();
    writer.write(page(1, vec!["<snapshot>".into()])).unwrap();
    writer.write(page(VIEW_SPINE_BIT, vec!["<view>".into()])).unwrap();
    writer
}

fn save_base(store: &Store, range: HashRange, through: u64) {
    begin_snapshot(store, range, 0, through).finish().unwrap();
    store.promote(Time(through)).unwrap();
}

fn holdings(store: &Store) -> Vec<(HashRange, u64, u64)> {
    let mut all: Vec<_> = store.holdings(FIRST).unwrap().iter().map(|h| (h.range, h.after.0, h.through.0)).collect();
    all.sort();
    all
}

fn harms(store: &Store) -> Vec<Harm> {
    store.take_damage().iter().map(|damage| damage.harm).collect()
}

/// Changes the byte that is `before` bytes ahead of `text`.
fn flip(path: &Path, text: &str, before: usize) {
    edit(path, |bytes| {
        let at = bytes.windows(text.len()).position(|window| window == text.as_bytes()).unwrap();
        bytes[at - before] ^= 1;
    });
}

#[test]
fn no_room_is_kept_for_saving_the_log_of_a_copy_whose_filling_has_stopped_half_way() {
    let directory = tempdir().unwrap();
    let store = open(&directory);
    append(&store, 5..=8);
    save_base(&store, LEFT, 8);
    save_base(&store, RIGHT, 2);
    let log_bytes = store.usage().unwrap().log_bytes;
    assert!(log_bytes > 0 && store.index().baseless_log_bytes() == log_bytes);
    begin_snapshot(&store, RIGHT, 2, 6).finish().unwrap();
    store.promote(Time(8)).unwrap();
    assert_eq!(store.index().baseless_log_bytes(), 0);
}

#[test]
fn a_base_counts_as_replacing_its_share_of_the_log_which_a_stuck_disk_frees_however_small_it_is() {
    let directory = tempdir().unwrap();
    let store = open(&directory);
    let shards = Vec::from_iter(ALL.split(32));
    let part = |&range| Part { range, spine: 1, batch: vec![vec![0; 100_000].into()] };
    store.append(&TickRecord { parts: shards.iter().map(part).collect(), ..tick(1) }).unwrap();
    append(&store, 2..=2);
    assert_eq!(store.replaceable_bytes(shards[0]) / 1000, 100);

    save_base(&store, shards[0], 1);
    let segment = store.index().segment_to_compact(Time(1)).unwrap().clone();
    let is_rewritten = |free_bytes| {
        let usage = Usage { free_bytes, capacity_bytes: 1 << 40, ..store.usage().unwrap() };
        Compaction::plan(&segment, usage).unwrap().is_some()
    };
    assert_eq!([6 << 20, 1 << 30].map(is_rewritten), [true, false]);
}

#[test]
fn a_tick_costs_one_write_and_one_sync_and_a_new_segment_is_synced_into_its_directory() {
    let directory = tempdir().unwrap();
    let store = open(&directory);
    assert_eq!([1, 2, 3].map(|time| with_failure(None, || append(&store, time..=time)).1), [4, 2, 2]);
}

#[test]
fn a_failed_sync_leaves_a_hole_that_no_retry_or_restart_fills() {
    let directory = tempdir().unwrap();
    let store = open(&directory);
    append(&store, 1..=2);
    assert!(with_failure(Some(1), || store.append(&tick(3))).0.unwrap_err().is_disk_full());
    assert!(matches!(store.append(&tick(3)), Err(Error::Refused { .. })));
    append(&store, 4..=5);
    for store in [store, open(&directory)] {
        assert_eq!(holdings(&store), [(ALL, 0, 2), (ALL, 3, 5)]);
    }
}

#[test]
fn ticks_that_share_a_sync_are_saved_or_lost_together_and_may_be_void_apart() {
    let directory = tempdir().unwrap();
    let store = open(&directory);
    append(&store, 1..=1);
    let calls = with_failure(None, || store.append_all(&[2, 3, 4].map(tick)).unwrap()).1;
    assert_eq!(calls, 3 + 1, "a write for each, and one sync");
    assert!(matches!(store.append_all(&[6, 5].map(tick)), Err(Error::Refused { .. })));
    assert!(with_failure(Some(2), || store.append_all(&[5, 6].map(tick))).0.is_err());
    assert_eq!(holdings(&store), [(ALL, 0, 4)]);
    drop(store);
    let store = open(&directory);
    assert_eq!(holdings(&store), [(ALL, 0, 4)]);
    store.enter(Generation(2), Time(3), &Default::default(), |_| Time(3)).unwrap();
    store.cut_void_ticks();
    drop(store);
    assert_eq!(holdings(&open(&directory)), [(ALL, 0, 3)]);
}

/// Under a user's quota, writes fail while the file system still reports free space.
#[test]
fn a_disk_that_has_refused_a_write_for_lack_of_room_counts_as_full() {
    let directory = tempdir().unwrap();
    let store = open(&directory);
    append(&store, 1..=2);
    assert!(with_failure(Some(0), || store.append(&tick(3))).0.unwrap_err().is_disk_full());
    assert_eq!(store.usage().unwrap().spare_bytes(), 0, "a quota is not seen");
    let log_bytes = store.usage().unwrap().log_bytes;
    store.forget(FIRST, &HashRanges::all());
    assert!((log_bytes..1 << 20).contains(&store.usage().unwrap().free_bytes));
}

#[test]
fn a_ballast_that_a_quota_has_no_room_for_is_not_tried_again_at_once() {
    let directory = tempdir().unwrap();
    let folder = crate::Folder::open(directory.path()).unwrap();
    let store = Store::open_in(&folder).unwrap();
    let ample = crate::Usage { free_bytes: 1 << 40, capacity_bytes: 1 << 40, ..crate::Usage::default() };
    with_failure(Some(0), || folder.tend_ballast(&store, ample));
    folder.tend_ballast(&store, store.usage().unwrap());
    assert!(!directory.path().join("ballast").exists());
}

#[test]
fn a_quota_that_no_tick_has_met_is_found_while_ticks_stand_still() {
    let directory = tempdir().unwrap();
    let store = open(&directory);
    let is_full = |is_stalled, failing| {
        with_failure(failing, || store.review_quota(is_stalled).unwrap());
        store.usage().unwrap().free_bytes == 0
    };
    assert!(!is_full(false, Some(0)) && !is_full(true, None) && is_full(true, Some(0)));
    assert!(files(directory.path()).is_empty());
}

#[test]
fn a_damaged_chunk_costs_one_range_for_one_tick_and_a_restart_does_not_forget_it() {
    let directory = five_ticks();
    flip(&files(directory.path())[0], "<left 3>", 0);
    let store = open(&directory);
    assert!(store.scrub(u64::MAX).unwrap());
    for store in [store, open(&directory)] {
        assert_eq!(holdings(&store), [(LEFT, 0, 2), (LEFT, 3, 5), (RIGHT, 0, 5)]);
        assert_eq!(harms(&store), [Harm::Corrupt]);
    }
}

#[test]
fn a_file_that_cannot_be_opened_leaves_the_holdings_and_is_not_deleted() {
    for is_scrubbed in [false, true] {
        let directory = five_ticks();
        let store = open(&directory);
        append(&store, 6..=7);
        let (path, aside) = (files(directory.path()).remove(0), directory.path().join("aside"));
        fs::rename(&path, &aside).unwrap();
        std::os::unix::fs::symlink(&path, &path).unwrap();
        if is_scrubbed {
            assert!(store.scrub(u64::MAX).unwrap());
        } else {
            let mut entries = store.read(FIRST, ALL, Time::MIN, Time(7)).unwrap();
            assert!(matches!(entries.next(), Some(Err(Error::Damaged(_)))));
        }
        for store in [store, open(&directory)] {
            store.forget(FIRST, &HashRanges::empty());
            assert_eq!((holdings(&store), harms(&store)), (vec![(ALL, 5, 7)], vec![Harm::Corrupt]));
        }
        fs::remove_file(&path).unwrap();
        fs::rename(&aside, &path).unwrap();
        assert_eq!(holdings(&open(&directory)), [(ALL, 0, 7)]);
    }
}

#[test]
fn once_the_open_segment_is_found_deleted_ticks_go_to_a_new_one() {
    let directory = tempdir().unwrap();
    let store = open(&directory);
    append(&store, 1..=2);
    fs::remove_file(&files(directory.path())[0]).unwrap();
    assert!(store.scrub(u64::MAX).unwrap());
    assert_eq!(harms(&store), [Harm::Corrupt]);
    append(&store, 3..=5);
    assert!(store.scrub(u64::MAX).unwrap());
    assert!(harms(&store).is_empty());
    append(&store, 6..=6);
    assert_eq!(files(directory.path()).len(), 1, "a sound segment outlasts a scrub");
    for store in [store, open(&directory)] {
        assert_eq!(holdings(&store), [(ALL, 2, 6)]);
    }
}

#[test]
fn a_damaged_head_in_mid_log_costs_one_tick_and_is_not_taken_for_a_torn_tail() {
    let directory = five_ticks();
    flip(&files(directory.path())[0], "<left 3>", 1);
    let store = open(&directory);
    assert_eq!(holdings(&store), [(ALL, 0, 2), (ALL, 3, 5)]);
    assert_eq!(harms(&store), [Harm::Corrupt]);
}

#[test]
fn a_read_that_meets_a_head_damaged_since_the_start_fails_rather_than_skip_its_tick() {
    let directory = five_ticks();
    let store = open(&directory);
    flip(&files(directory.path())[0], "<left 3>", 1);
    assert!(matches!(store.read(FIRST, LEFT, Time::MIN, Time(5)).unwrap().last(), Some(Err(Error::Damaged(_)))));
    assert_eq!(holdings(&store), [(ALL, 0, 2), (ALL, 3, 5)]);
}

#[test]
fn no_changed_byte_of_a_log_goes_unnoticed_or_costs_more_than_its_tick() {
    let directory = five_ticks();
    let path = &files(directory.path())[0];
    for at in 0..fs::read(path).unwrap().len() {
        edit(path, |bytes| bytes[at] ^= 0x10);
        let store = open(&directory);
        store.scrub(u64::MAX).unwrap();
        let ticks_in =
            |range| -> u64 { holdings(&store).iter().filter(|h| h.0.covers(range)).map(|h| h.2 - h.1).sum() };
        assert_eq!((ticks_in(LEFT).min(ticks_in(RIGHT)), harms(&store).len()), (4, 1), "byte {at}");
        edit(path, |bytes| bytes[at] ^= 0x10);
    }
}

#[test]
fn a_tail_torn_anywhere_costs_only_the_last_tick() {
    let directory = five_ticks();
    let path = &files(directory.path())[0];
    for _ in 1..fs::read(path).unwrap().len() / 5 {
        edit(path, |bytes| _ = bytes.pop());
        let store = open(&directory);
        assert!([vec![(ALL, 0, 4)], vec![(LEFT, 0, 5), (RIGHT, 0, 4)]].contains(&holdings(&store)));
        assert_eq!(harms(&store), [Harm::TornTail]);
    }
}

#[test]
fn a_missing_segment_costs_its_ticks_and_is_reported() {
    let directory = tempdir().unwrap();
    let store = open(&directory);
    for time in 1..=3 {
        let parts = vec![Part { range: ALL, spine: 1, batch: vec![vec![0; 3 << 20].into()] }];
        store.append(&TickRecord { parts, ..tick(time) }).unwrap();
    }
    fs::remove_file(&files(directory.path())[1]).unwrap();
    let store = open(&directory);
    assert_eq!(holdings(&store), [(ALL, 0, 1), (ALL, 2, 3)]);
    assert_eq!(harms(&store), [Harm::Corrupt]);
}

#[test]
fn a_damaged_snapshot_costs_its_range_and_stays_on_disk_until_it_is_replaced() {
    for before in [0, 1] {
        let directory = five_ticks();
        save_base(&open(&directory), LEFT, 4);
        fs::remove_file(&files(directory.path())[0]).unwrap();
        let damaged = files(directory.path()).remove(0);
        flip(&damaged, "<snapshot>", before);
        let store = open(&directory);
        store.scrub(u64::MAX).unwrap();
        store.forget(FIRST, &HashRanges::empty());
        assert!(holdings(&store).is_empty() && harms(&store) == [Harm::Corrupt] && damaged.exists());
        save_base(&store, LEFT, 5);
        assert!(holdings(&store) == [(LEFT, 0, 5)] && !damaged.exists());
    }
}

#[test]
fn a_snapshot_counts_only_once_finished_and_the_log_goes_on_meanwhile() {
    let directory = five_ticks();
    let store = open(&directory);
    let writer = begin_snapshot(&store, ALL, 0, 5);
    append(&store, 6..=6);
    std::mem::forget(writer);
    let store = open(&directory);
    assert_eq!(store.holdings(FIRST).unwrap()[0].snapshot, Time::MIN);
    assert_eq!((holdings(&store), files(directory.path()).len()), (vec![(ALL, 0, 6)], 2));
}

#[test]
fn a_read_outlives_the_snapshot_that_trims_its_log() {
    let directory = five_ticks();
    let store = open(&directory);
    let entries = store.read(FIRST, RIGHT, Time::MIN, Time(5)).unwrap();
    save_base(&store, ALL, 5);
    assert_eq!(entries.map(Result::unwrap).count(), 5);
    assert_eq!(files(directory.path()).len(), 1);
    assert!(matches!(store.read(FIRST, RIGHT, Time(3), Time(5)), Err(Error::Missing(_))));
    let first = store.read(FIRST, RIGHT, Time::MIN, Time(5)).unwrap().next().unwrap().unwrap();
    assert_eq!(first, Entry::Snapshot { key_hashes: RIGHT.into(), since: [(1, Time(2))].into(), through: Time(5) });
}

#[test]
fn a_store_refuses_a_generation_that_knows_less_than_it_does_and_cuts_nothing() {
    let directory = five_ticks();
    let store = open(&directory);
    store.enter(Generation(3), Time(5), &Default::default(), |_| Time(5)).unwrap();
    assert!(matches!(store.append(&tick(6)), Err(Error::Refused { .. })));
    store.append(&TickRecord { generation: Generation(3), ..tick(6) }).unwrap();
    store.forget(FIRST, &HashRanges::all());
    let store = Store::open(directory.path()).unwrap();
    assert_eq!(store.witnessed(), (Generation(3), Time(5)));
    for (generation, start) in [(2, 5), (4, 4), (5, 9)] {
        assert!(matches!(
            store.enter(Generation(generation), Time(start), &Default::default(), |_| Time(4)),
            Err(Error::Ahead { .. })
        ));
    }
    store
        .enter(Generation(4), Time(6), &Default::default(), |generation| Time(if generation.0 < 3 { 5 } else { 6 }))
        .unwrap();
    assert_eq!(holdings(&store), [(ALL, 0, 6)]);
}

#[test]
fn scrubbing_reading_and_snapshots_beside_the_appends_find_no_damage() {
    let directory = tempdir().unwrap();
    let store = open(&directory);
    std::thread::scope(|scope| {
        let appender = scope.spawn(|| append(&store, 1..=300));
        while !appender.is_finished() {
            store.scrub(1000).unwrap();
            let Some(&(_, _, through)) = holdings(&store).first() else { continue };
            let entries = store.read(FIRST, RIGHT, Time::MIN, Time(through)).unwrap();
            save_base(&store, LEFT, through);
            assert_eq!(entries.map(Result::unwrap).count() as u64, through);
        }
    });
    assert_eq!(harms(&store), []);
}

fn chain(store: &Store, range: HashRange) -> Vec<u64> {
    store.chain(range).iter().map(|snapshot| snapshot.description().through.0).collect()
}

#[test]
fn a_pending_snapshot_replaces_nothing_until_its_checkpoint_is_saved_and_survives_a_restart() {
    let directory = five_ticks();
    save_base(&open(&directory), ALL, 2);
    begin_snapshot(&open(&directory), ALL, 0, 4).finish().unwrap();
    let store = open(&directory);
    store.promote(Time(3)).unwrap();
    assert_eq!((chain(&store, ALL), store.holdings(FIRST).unwrap()[0].snapshot), (vec![2], Time(2)));
    store.promote(Time(4)).unwrap();
    for store in [store, open(&directory)] {
        assert_eq!((chain(&store, ALL), files(directory.path()).len()), (vec![4], 2));
    }
}

#[test]
fn a_chain_ends_at_an_increment_that_is_damaged_until_that_one_is_copied_again() {
    let directory = five_ticks();
    let store = open(&directory);
    let save = |store: &Store, after, through| {
        begin_snapshot(store, ALL, after, through).finish().unwrap();
        store.promote(Time(5)).unwrap();
    };
    [(0, 1), (1, 3), (3, 5)].into_iter().for_each(|(after, through)| save(&store, after, through));
    assert_eq!((chain(&store, LEFT), files(directory.path()).len()), (vec![1, 3, 5], 3));
    flip(&files(directory.path())[1], "<view>", 0);
    assert_eq!(store.read(FIRST, ALL, Time::MIN, Time(5)).unwrap().map(Result::unwrap).count(), 6);
    assert!(matches!(store.chain(ALL)[1].read_section(0), Err(Error::Damaged(_))));
    drop(store);
    let store = open(&directory);
    assert_eq!((chain(&store, ALL), holdings(&store)), (vec![1], vec![(ALL, 0, 1), (ALL, 3, 5)]));
    save(&store, 1, 3);
    assert_eq!((chain(&store, ALL), files(directory.path()).len()), (vec![1, 3, 5], 3));
}

#[test]
fn an_increment_does_not_take_its_times_out_of_a_base_that_has_them() {
    let directory = five_ticks();
    let store = open(&directory);
    save_base(&store, ALL, 5);
    begin_snapshot(&store, ALL, 3, 5).finish().unwrap();
    store.promote(Time(5)).unwrap();
    assert_eq!((chain(&store, ALL), files(directory.path()).len()), (vec![5], 1));
}

/// A pending snapshot with pages of many sizes, in several sections.
fn large_snapshot(store: &Store) -> Snapshot {
    let mut writer = store.begin_snapshot(description(ALL, Time::MIN, Time(5))).unwrap();
    for (position, bytes) in [9, 1 << 20, 0, 200_000, 700_000, 1 << 20, 5].into_iter().enumerate() {
        let summaries = vec![postcard::from_bytes(&[0; 16]).unwrap()];
        writer.write(Page { summaries, ..page(1, vec![vec![position as u8; bytes].into()]) }).unwrap();
    }
    writer.finish().unwrap();
    store.pending(ALL, Time(5)).unwrap()
}

#[test]
fn a_copy_is_the_same_file_and_counts_only_with_every_section_in_order() {
    let directories = [tempdir().unwrap(), tempdir().unwrap()];
    let original = large_snapshot(&open(&directories[0]));
    let store = open(&directories[1]);
    let copy = |positions: &[usize]| {
        let mut writer = store.begin_copy(original.description().id)?;
        positions.iter().try_for_each(|&position| writer.copy(original.read_section(position)?))?;
        writer.finish_copy()
    };
    assert_eq!(original.section_count(), 3);
    for positions in [&[][..], &[0, 1], &[0, 2], &[1, 2], &[0, 1, 1, 2], &[0, 1, 2, 2]] {
        assert!(copy(positions).is_err() && files(directories[1].path()).is_empty(), "{positions:?}");
    }
    let (_, calls) = with_failure(None, || copy(&[0, 1, 2]).unwrap());
    let [first, second] = directories.each_ref().map(|it| fs::read(&files(it.path())[0]).unwrap());
    assert!(first == second && store.pending(ALL, Time(5)).is_some());
    store.discard_pending(&HashRanges::all());
    for failing in 0..calls {
        assert!(with_failure(Some(failing), || copy(&[0, 1, 2])).0.is_err());
        assert!(store.pending(ALL, Time(5)).is_none() && files(directories[1].path()).is_empty());
    }
}

#[test]
fn a_snapshot_that_was_being_finished_when_its_shard_was_given_up_is_not_pending_afterwards() {
    let directory = tempdir().unwrap();
    let store = open(&directory);
    let begin = |range| store.begin_snapshot(description(range, Time::MIN, Time(5))).unwrap();
    let [late, other] = [LEFT, RIGHT].map(begin);
    store.discard_pending(&LEFT.into());
    late.finish().unwrap();
    other.finish().unwrap();
    assert!(store.pending(LEFT, Time(5)).is_none() && store.pending(RIGHT, Time(5)).is_some());
    assert_eq!(files(directory.path()).len(), 1);

    // Nor does it take the place of the new owner's, whatever else has been given up since.
    let late = begin(LEFT);
    store.discard_pending(&HashRanges::all());
    let own = crate::Description { id: crate::SnapshotId(77), ..description(LEFT, Time::MIN, Time(5)) };
    let own = store.begin_snapshot(own).unwrap();
    store.discard_pending(&RIGHT.into());
    own.finish().unwrap();
    late.finish().unwrap();
    assert_eq!(store.pending(LEFT, Time(5)).unwrap().description().id.0, 77);
}

#[test]
fn no_damaged_head_or_chunk_is_passed_on_to_a_copy() {
    for at in [3, 20, 2_000, 1 << 20, 2_500_000] {
        let directory = tempdir().unwrap();
        let store = open(&directory);
        let snapshot = large_snapshot(&store);
        edit(&files(directory.path())[0], |bytes| bytes[at] ^= 1);
        let sections = (0..snapshot.section_count()).map(|position| snapshot.read_section(position));
        assert_eq!(sections.filter(|section| matches!(section, Err(Error::Damaged(_)))).count(), 1, "byte {at}");
        assert!(store.pending(ALL, Time(5)).is_none());
    }
}

/// A base through 2, an increment through 3, and the log through 5.
fn chain_and_log() -> TempDir {
    let directory = five_ticks();
    let store = open(&directory);
    save_base(&store, ALL, 2);
    begin_snapshot(&store, ALL, 2, 3).finish().unwrap();
    store.promote(Time(3)).unwrap();
    directory
}

fn read_all(store: &Store) -> crate::Result<Vec<Entry>> {
    store.read(FIRST, ALL, Time::MIN, Time(5))?.collect()
}

#[test]
fn reads_that_fail_at_a_start_stop_it_and_cost_no_file() {
    for sound in 0..20 {
        let directory = chain_and_log();
        let before = files(directory.path());
        if let Ok(store) = with_failing_reads(sound, || Store::open(directory.path())) {
            store.enter(FIRST, Time::MIN, &Default::default(), |_| Time::MIN).unwrap();
            store.forget(FIRST, &HashRanges::empty());
            assert_eq!(holdings(&store), [(ALL, 0, 5)], "{sound}");
        }
        assert_eq!(files(directory.path()), before, "{sound}");
    }
}

#[test]
fn what_failed_reads_took_from_the_holdings_is_back_once_it_can_be_read() {
    for sound in 0..6 {
        let directory = chain_and_log();
        let store = open(&directory);
        let expected = read_all(&store).unwrap();
        with_failing_reads(sound, || {
            store.scrub(u64::MAX).unwrap();
            store.retry_failed_reads();
        });
        assert_ne!(holdings(&store), [(ALL, 0, 5)], "{sound}");
        store.retry_failed_reads();
        assert_eq!((chain(&store, ALL), read_all(&store).unwrap()), (vec![2, 3], expected), "{sound}");
    }
}

#[test]
fn a_retry_brings_back_neither_damage_nor_what_has_been_replaced() {
    let directory = chain_and_log();
    let store = open(&directory);
    with_failing_reads(0, || store.scrub(u64::MAX).unwrap());
    flip(&files(directory.path())[0], "<left 5>", 0);
    save_base(&store, LEFT, 4);
    store.retry_failed_reads();
    assert_eq!(holdings(&store), [(LEFT, 0, 4), (RIGHT, 0, 5)]);
    assert_eq!((chain(&store, LEFT), chain(&store, RIGHT)), (vec![4], vec![2, 3]));
}

#[test]
fn a_base_that_is_read_again_takes_its_times_back_from_an_older_one() {
    let directory = five_ticks();
    let store = open(&directory);
    save_base(&store, ALL, 4);
    let expected = read_all(&store).unwrap();
    with_failing_reads(0, || store.scrub(u64::MAX).unwrap());
    save_base(&store, ALL, 2);
    store.retry_failed_reads();
    assert_eq!((chain(&store, ALL), read_all(&store).unwrap()), (vec![4], expected));
}

/// Opens the store as a node does.
fn open_folder(directory: &TempDir) -> Store {
    open_stamped(directory, 1)
}

/// Opens the folder of a new cluster whose coordinator has drawn `stamp`.
fn open_stamped(directory: &TempDir, stamp: u64) -> Store {
    let store = Store::open_in(&crate::Folder::open(directory.path()).unwrap()).unwrap();
    store.enter(FIRST, Time::MIN, &lineage(&[(0, stamp)]), |_| Time::MIN).unwrap();
    store
}

fn lineage(generations: &[(u64, u64)]) -> Lineage {
    let mut lineage = Lineage::default();
    generations.iter().for_each(|&(start, stamp)| lineage.push(Time(start), Stamp(stamp)));
    lineage
}

/// Starts a node in the last of `generations`, each of which has a start and a stamp.
fn start_in(directory: &TempDir, generations: &[(u64, u64)]) -> crate::Result<Store> {
    let store = Store::open_in(&crate::Folder::open(directory.path())?)?;
    let ended_at = |generation: Generation| Time(generations[generation.0 as usize].0);
    let last = generations.len() as u64;
    store.enter(Generation(last), ended_at(Generation(last - 1)), &lineage(generations), ended_at).map(|()| store)
}

/// Logs the last of `generations` through `end`, and then leaves a snapshot with `extension`, unless that is the log's.
fn run_in(directory: &TempDir, generations: &[(u64, u64)], end: u64, extension: &str) {
    let store = start_in(directory, generations).unwrap();
    let generation = Generation(generations.len() as u64);
    for time in generations.last().unwrap().0 + 1..=end {
        store.append(&TickRecord { generation, ..tick(time) }).unwrap();
    }
    match extension {
        "snapshot" => save_base(&store, ALL, end - 1),
        "pending" => _ = begin_snapshot(&store, ALL, 0, end - 1).finish().unwrap(),
        _ => {}
    }
}

/// Copies the newest file with `extension`, under a number that is free in the series of `to`, if that has a list.
fn smuggle(from: &TempDir, extension: &str, to: &TempDir) -> std::path::PathBuf {
    let [theirs, ours] = [from, to].map(|it| files(&it.path().join("tables")));
    let source = theirs.iter().rfind(|path| path.extension().is_some_and(|it| it == extension)).unwrap();
    let split = |path: &Path| path.file_name()?.to_str()?.split_once('-').map(|(a, b)| (a.to_owned(), b.to_owned()));
    let (number, rest) = split(source).unwrap();
    let highest = ours.iter().filter_map(|path| split(path)?.0.parse::<u64>().ok()).max();
    let name = format!("{}-{rest}", highest.map_or(number, |highest| (highest + 1).to_string()));
    let path = to.path().join("tables").join(name);
    fs::copy(source, &path).unwrap();
    path
}

/// The folder is refused for `foreign`, no file of it changes, and without that file it holds all ticks through `end`.
fn assert_refused_for(foreign: &Path, directory: &TempDir, generations: &[(u64, u64)], end: u64) {
    let contents = || {
        let all = files(&directory.path().join("tables")).into_iter();
        let data = all.filter(|path| path.extension().is_some_and(|it| it != "series"));
        Vec::from_iter(data.map(|path| (fs::read(&path).unwrap(), path)))
    };
    let before = contents();
    let outcome = start_in(directory, generations);
    assert!(matches!(outcome, Err(Error::Foreign(path)) if path == foreign), "it was taken for the folder's own");
    assert_eq!(contents(), before);
    fs::remove_file(foreign).unwrap();
    let held = holdings(&start_in(directory, generations).unwrap());
    assert_eq!(held, Vec::from_iter((end > 0).then_some((ALL, 0, end))));
}

const EXTENSIONS: [&str; 3] = ["log", "snapshot", "pending"];

fn table_file(directory: &TempDir, extension: &str) -> std::path::PathBuf {
    let is_it = |path: &std::path::PathBuf| path.extension().is_some_and(|it| it == extension);
    files(&directory.path().join("tables")).into_iter().find(is_it).unwrap()
}

fn copy_in(from: &TempDir, extension: &str, to: &TempDir) {
    let path = table_file(from, extension);
    fs::copy(&path, to.path().join("tables").join(path.file_name().unwrap())).unwrap();
}

#[test]
fn a_file_that_is_copied_in_from_another_folder_is_set_aside() {
    for stamp in [1, 7] {
        for (extension, replaces) in ["log", "snapshot", "pending"].into_iter().flat_map(|it| [(it, false), (it, true)])
        {
            let [own, other] = [(); 2].map(|()| tempdir().unwrap());
            append(&open_folder(&own), 1..=3);
            append(&open_folder(&own), 4..=4);
            assert_eq!(holdings(&open_folder(&own)), [(ALL, 0, 4)]);
            let store = open_stamped(&other, stamp);
            append(&store, 1..=6);
            save_base(&store, ALL, 4);
            begin_snapshot(&store, ALL, 4, 5).finish().unwrap();
            if replaces {
                fs::remove_file(table_file(&own, "log")).unwrap();
            }
            copy_in(&other, extension, &own);
            for _ in 0..2 {
                let store = open_folder(&own);
                assert_eq!(holdings(&store), [(ALL, if replaces { 3 } else { 0 }, 4)], "{extension}");
                assert!(store.pending(ALL, Time(5)).is_none());
            }
            let [kept, original] = [table_file(&own, "foreign"), table_file(&other, extension)];
            assert_eq!(fs::read(kept).unwrap(), fs::read(original).unwrap());
        }
    }
}

#[test]
fn no_file_of_its_own_is_set_aside_whatever_befalls_the_list() {
    let steps: [fn(&TempDir) -> Store; 3] = [
        open_folder,
        |directory| {
            drop(open_folder(directory));
            edit(&table_file(directory, "series"), |bytes| bytes[25] ^= 1);
            open_folder(directory)
        },
        |directory| {
            drop(open_folder(directory));
            fs::remove_file(table_file(directory, "series")).unwrap();
            open_folder(directory)
        },
    ];
    for choice in 0..steps.len().pow(3) {
        let directory = tempdir().unwrap();
        for time in 1..=3 {
            let open = steps[choice / steps.len().pow(time as u32 - 1) % steps.len()];
            append(&open(&directory), time..=time);
        }
        let store = open_folder(&directory);
        assert_eq!((holdings(&store), harms(&store)), (vec![(ALL, 0, 3)], vec![]), "{choice}");
    }
}

#[test]
fn a_folder_with_the_lists_of_two_nodes_is_refused() {
    let [own, other] = [(); 2].map(|()| tempdir().unwrap());
    [&own, &other].into_iter().for_each(|directory| append(&open_folder(directory), 1..=3));
    copy_in(&other, "series", &own);
    let before = files(&own.path().join("tables"));
    assert!(matches!(Store::open_in(&crate::Folder::open(own.path()).unwrap()), Err(Error::TwoNodes(..))));
    assert_eq!(files(&own.path().join("tables")), before);
}

#[test]
fn ticks_that_two_segments_hold_count_as_damage() {
    let [own, other] = [(); 2].map(|()| tempdir().unwrap());
    append(&open_folder(&own), 1..=5);
    drop(crate::Folder::open(other.path()).unwrap());
    copy_in(&own, "series", &other);
    append(&open_folder(&other), 1..=2);
    let store = open_folder(&other);
    fs::remove_file(table_file(&other, "log")).unwrap();
    append(&store, 3..=4);
    copy_in(&other, "log", &own);
    let store = open_folder(&own);
    assert_eq!((holdings(&store), harms(&store)), (vec![(ALL, 0, 2), (ALL, 4, 5)], vec![Harm::Corrupt; 2]));
    drop(store);
    fs::remove_file(own.path().join("tables").join(table_file(&other, "log").file_name().unwrap())).unwrap();
    assert_eq!(holdings(&open_folder(&own)), [(ALL, 0, 5)]);
}

#[test]
fn a_file_of_another_cluster_that_is_renamed_into_the_series_is_refused() {
    for extension in EXTENSIONS {
        let [own, other] = [(); 2].map(|()| tempdir().unwrap());
        run_in(&own, &[(0, 7)], 5, "log");
        run_in(&other, &[(0, 8)], 5, extension);
        assert_refused_for(&smuggle(&other, extension, &own), &own, &[(0, 7), (5, 9)], 5);
    }
}

#[test]
fn a_file_of_another_cluster_is_refused_though_the_list_and_all_other_files_are_lost() {
    for extension in EXTENSIONS {
        let [own, other] = [(); 2].map(|()| tempdir().unwrap());
        run_in(&own, &[(0, 7)], 5, "log");
        run_in(&other, &[(0, 8)], 5, extension);
        ["series", "log"].into_iter().for_each(|it| fs::remove_file(table_file(&own, it)).unwrap());
        assert_refused_for(&smuggle(&other, extension, &own), &own, &[(0, 7), (5, 9)], 0);
    }
}

#[test]
fn a_file_that_a_clone_wrote_after_they_parted_is_refused() {
    // The original may have gone on under the same coordinator.
    for (extension, [first, theirs]) in
        EXTENSIONS.into_iter().flat_map(|it| [[7, 8], [7, 7]].map(|stamps| (it, stamps)))
    {
        let [own, clone] = [(); 2].map(|()| tempdir().unwrap());
        run_in(&own, &[(0, first)], 2, "log");
        drop(crate::Folder::open(clone.path()).unwrap());
        ["series", "log"].into_iter().for_each(|it| copy_in(&own, it, &clone));
        run_in(&own, &[(0, first), (2, 9)], 5, "log");
        run_in(&clone, &[(0, first), (2, theirs)], 5, extension);
        assert_refused_for(&smuggle(&clone, extension, &own), &own, &[(0, first), (2, 9), (5, 6)], 5);
    }
}

#[test]
fn a_file_with_the_right_stamp_is_refused_if_its_generation_had_other_times() {
    for extension in EXTENSIONS {
        let [own, other] = [(); 2].map(|()| tempdir().unwrap());
        let generations = [(0, 7), (2, 7), (4, 7), (9, 9)];
        (1..=3).for_each(|count| run_in(&own, &generations[..count], generations[count].0, "log"));
        run_in(&other, &[(0, 7), (3, 7)], 8, extension);
        assert_refused_for(&smuggle(&other, extension, &own), &own, &generations, 9);
    }
}

#[test]
fn a_folder_with_a_file_that_has_no_stamp_is_refused_and_left_untouched() {
    for extension in EXTENSIONS {
        let [own, other] = [(); 2].map(|()| tempdir().unwrap());
        run_in(&own, &[(0, 7)], 5, "log");
        // A stamp of zero is written as none.
        run_in(&other, &[(0, 0)], 5, extension);
        let unstamped = smuggle(&other, extension, &own);
        fs::remove_file(own.path().join("tables/identity")).unwrap();
        let before = files(&own.path().join("tables"));
        assert!(matches!(crate::Folder::open(own.path()), Err(Error::Unstamped(path)) if path == unstamped));
        assert_eq!(files(&own.path().join("tables")), before);
    }
}

#[test]
fn no_file_of_its_own_is_refused_though_generations_commit_nothing_and_save_earlier_checkpoints() {
    let directory = tempdir().unwrap();
    let mut generations = Vec::new();
    for step in 0..4 {
        let (start, stamp) = (3 * step, step + 1);
        generations.push((start, stamp));
        let store = start_in(&directory, &generations).unwrap();
        store.append(&TickRecord { generation: Generation(2 * step + 1), ..tick(start + 1) }).unwrap();
        if step > 0 {
            save_base(&store, LEFT, start - 1);
        }
        drop(store);
        generations.push((start, 9 * stamp));
        run_in(&directory, &generations, start + 3, "log");
    }
    generations.push((12, 5));
    let held = start_in(&directory, &generations).unwrap().holdings(FIRST).unwrap();
    assert!(crate::cover(ALL, Time(12), &[held]).is_ok());
}

#[test]
fn a_foreign_base_costs_no_file_before_it_is_recognised() {
    let [own, other] = [(); 2].map(|()| tempdir().unwrap());
    run_in(&own, &[(0, 7)], 3, "log");
    run_in(&other, &[(0, 8)], 5, "snapshot");
    let foreign = smuggle(&other, "snapshot", &own);
    Store::open(own.path().join("tables")).unwrap().discard_pending(&HashRanges::all());
    fs::remove_file(foreign).unwrap();
    assert_eq!(holdings(&start_in(&own, &[(0, 7), (3, 9)]).unwrap()), [(ALL, 0, 3)]);
}

/// Two folders of which the first has the lower series.
fn folders_in_order() -> [TempDir; 2] {
    let mut directories = [(); 2].map(|()| tempdir().unwrap());
    directories.iter().for_each(|it| drop(open_folder(it)));
    directories.sort_by_key(|it| table_file(it, "series").file_name().map(ToOwned::to_owned));
    directories
}

#[test]
fn a_file_of_a_higher_series_keeps_no_store_from_opening() {
    for is_damaged in [false, true] {
        let [own, other] = folders_in_order();
        append(&open_folder(&own), 1..=2);
        append(&open_folder(&other), 1..=5);
        if is_damaged {
            edit(&table_file(&other, "log"), Vec::clear);
        }
        copy_in(&other, "log", &own);
        assert_eq!(holdings(&open_folder(&own)), [(ALL, 0, 2)]);
    }
}

#[test]
fn a_folder_that_has_lost_its_list_and_has_files_of_two_series_is_refused() {
    let [own, other] = [(); 2].map(|()| tempdir().unwrap());
    [&own, &other].into_iter().for_each(|directory| append(&open_folder(directory), 1..=3));
    fs::remove_file(table_file(&own, "series")).unwrap();
    copy_in(&other, "log", &own);
    let before = files(&own.path().join("tables"));
    assert!(matches!(Store::open_in(&crate::Folder::open(own.path()).unwrap()), Err(Error::TwoNodes(..))));
    assert_eq!(files(&own.path().join("tables")), before);
}

#[test]
fn what_is_written_after_a_list_could_not_be_is_kept() {
    for failing in 0.. {
        let directory = tempdir().unwrap();
        append(&open_folder(&directory), 1..=1);
        fs::remove_file(table_file(&directory, "series")).unwrap();
        let folder = crate::Folder::open(directory.path()).unwrap();
        let (opened, calls) = with_failure(Some(failing), || Store::open_in(&folder));
        let store = opened.or_else(|_| Store::open_in(&folder)).unwrap();
        store.enter(FIRST, Time::MIN, &lineage(&[(0, 1)]), |_| Time::MIN).unwrap();
        append(&store, 2..=2);
        drop((store, folder));
        assert_eq!(holdings(&open_folder(&directory)), [(ALL, 0, 2)]);
        if calls <= failing {
            break;
        }
    }
}

/// Five ticks in a closed segment, nearly all of whose bytes are of `RIGHT`.
fn lopsided_segment() -> (TempDir, Store) {
    let directory = tempdir().unwrap();
    let store = open(&directory);
    for time in 1..=5 {
        let mut record = tick(time);
        record.parts[1].batch.push(vec![7; 10_000].into());
        store.append(&record).unwrap();
    }
    let store = open(&directory);
    (directory, store)
}

fn chunks_of(entries: crate::Entries) -> Vec<bytes::Bytes> {
    let chunks = |entry| if let Entry::Chunks { chunks, .. } = entry { chunks } else { Vec::new() };
    entries.map(Result::unwrap).flat_map(chunks).collect()
}

#[test]
fn compacting_the_log_keeps_the_ticks_of_a_shard_with_no_snapshot_whichever_call_fails() {
    for failing in 0.. {
        let (directory, store) = lopsided_segment();
        save_base(&store, RIGHT, 5);
        let (result, _) = with_failure(Some(failing), || store.compact_log(FIRST, Time(5)));
        assert_eq!(files(directory.path()).len(), 2);
        for store in [store, open(&directory)] {
            assert_eq!(store.usage().unwrap().log_bytes < 1000, result.is_ok());
            let read = chunks_of(store.read(FIRST, LEFT, Time::MIN, Time(5)).unwrap());
            assert_eq!(read, [1, 2, 3, 4, 5].map(|time| format!("<left {time}>")));
            while !store.scrub(u64::MAX).unwrap() {}
            assert_eq!(harms(&store), []);
        }
        if result.is_ok() {
            break;
        }
    }
}

#[test]
fn compacting_the_log_disturbs_no_read_or_scrub_that_has_begun() {
    let (_directory, store) = lopsided_segment();
    let read = || store.read(FIRST, ALL, Time::MIN, Time(5)).unwrap();
    let expected = chunks_of(read());
    let begun = read();
    assert!(!store.scrub(15_000).unwrap());
    save_base(&store, RIGHT, 5);
    store.compact_log(FIRST, Time(5)).unwrap();
    assert!(store.usage().unwrap().log_bytes < 1000);
    assert_eq!(chunks_of(begun), expected);
    while !store.scrub(u64::MAX).unwrap() {}
    assert_eq!(harms(&store), []);
}

#[test]
fn compacting_the_log_hides_no_damage() {
    let (directory, store) = lopsided_segment();
    save_base(&store, RIGHT, 5);
    flip(&files(directory.path())[0], "<left 3>", 0);
    assert!(matches!(store.compact_log(FIRST, Time(5)), Err(Error::Damaged(_))));
    while !store.scrub(u64::MAX).unwrap() {}
    assert_eq!(holdings(&store), [(LEFT, 0, 2), (LEFT, 3, 5), (RIGHT, 0, 5)]);
}

#[test]
fn a_snapshot_is_not_synced_during_an_append() {
    let directory = five_ticks();
    let store = open(&directory);
    let writer = begin_snapshot(&store, ALL, 0, 5);
    let append = store.0.tail.lock();
    let (tell, outcome) = std::sync::mpsc::channel();
    std::thread::spawn(move || tell.send(writer.finish().is_ok()));
    assert!(outcome.recv_timeout(std::time::Duration::from_millis(300)).is_err());
    drop(append);
    assert_eq!(outcome.recv(), Ok(true));
}
