use super::*;

#[test]
fn a_hold_ends_when_it_is_dropped_or_its_reader_stalls() {
    let holds = Holds::default();
    let (early, _late) = (holds.hold(None, Time(5)), holds.hold(None, Time(9)));
    assert_eq!(holds.oldest(Instant::now(), LEASE, &Plan::default())[&EVERYTHING], Time(5));
    drop(early);
    assert_eq!(holds.oldest(Instant::now(), LEASE, &Plan::default())[&EVERYTHING], Time(9));
    assert!(holds.oldest(Instant::now() + LEASE, LEASE, &Plan::default()).is_empty());
}

#[test]
fn a_hold_lasts_while_its_reader_computes_but_not_for_ever() {
    let holds = Holds::default();
    let hold = holds.hold(None, Time(5));
    let computing = hold.in_use();
    assert_eq!(holds.oldest(Instant::now() + 2 * LEASE, LEASE, &Plan::default())[&EVERYTHING], Time(5));
    assert!(holds.oldest(Instant::now() + LONGEST, LEASE, &Plan::default()).is_empty());
    drop(computing);
    assert!(holds.oldest(Instant::now() + LEASE, LEASE, &Plan::default()).is_empty());
}

const PLAIN: ArrangementId = ArrangementId(16);
const RETAINED: ArrangementId = ArrangementId(17);

/// Ticks once a second from the hour on, while a new statement in each tick reads the time `read_s`. One of the two
/// tables retains five minutes. Gives the second from which each is readable after `seconds`.
fn readable_beside_readers_of(read_s: u64, seconds: u64) -> [u64; 2] {
    let mut plan = Plan::default();
    for table in [PLAIN, RETAINED] {
        plan.add_table(table, trace::Schema::new(Vec::new(), Vec::new()).unwrap()).unwrap();
    }
    plan.retain(RETAINED, 300_000);
    let holds = Holds::default();
    let start = Instant::now();
    let mut readable = [3_597_000, 3_300_000];
    holds.note_kept(Time(readable[0]), Arc::default());
    for second in 0..seconds {
        let now = start + Duration::from_secs(second);
        let committed_ms = 1000 * (3600 + second);
        let hold = holds.hold(None, Time(1000 * read_s));
        *hold.lease.lock() = Lease { taken: now, renewed: now, ..Lease::new(Time(1000 * read_s)) };
        holds.note_commit(now, Time(committed_ms));
        let vote = holds.oldest(now, LEASE, &plan);
        let held_ms = |what| vote.get(&what).map_or(u64::MAX, |time| time.0);
        let since_ms = held_ms(EVERYTHING).min(committed_ms - 3000);
        readable[0] = readable[0].max(since_ms.min(held_ms(PLAIN.0)));
        readable[1] = readable[1].max(since_ms.min(held_ms(RETAINED.0)).min(committed_ms - 300_000));
        let held = vote.iter().map(|(what, time)| (ArrangementId(*what), *time));
        holds.note_kept(Time(since_ms), Arc::new(held.collect()));
    }
    readable.map(|time_ms| time_ms / 1000)
}

#[test]
fn statements_that_take_turns_hold_one_time_for_ten_minutes_beyond_what_is_retained() {
    assert_eq!(readable_beside_readers_of(3600, 600), [3600, 3600]);
    assert_eq!(readable_beside_readers_of(3600, 611), [4207, 3910]);
    assert_eq!(readable_beside_readers_of(3500, 800)[1], 3500);
    assert_eq!(readable_beside_readers_of(3500, 811)[1], 4110);
}

#[test]
fn statements_hold_a_past_time_only_where_it_is_still_kept() {
    assert_eq!(readable_beside_readers_of(3310, 101), [3697, 3310]);
    assert_eq!(readable_beside_readers_of(3000, 101), [3697, 3400]);
}

/// Whether a subscriber of `PLAIN` that left 10 s ago can resume, while writes have no room.
fn can_resume_without_room(heavy: ArrangementId) -> bool {
    let holds = Holds::default();
    holds.heavy.lock().insert(heavy);
    let _hold = holds.hold_for_subscriber(PLAIN, Time(5), Some(Contact::default()));
    holds.oldest(Instant::now() + Duration::from_secs(10), SHORT_LEASE, &Plan::default()).contains_key(&PLAIN.0)
}

#[test]
fn lack_of_room_leaves_a_subscriber_with_little_history_its_whole_window() {
    assert!(can_resume_without_room(RETAINED));
}

/// Known to fail. Its history is freed, so that writes need not be refused.
#[test]
#[should_panic(expected = "the window was cut short")]
fn lack_of_room_leaves_a_subscriber_with_much_history_its_whole_window() {
    assert!(can_resume_without_room(PLAIN), "the window was cut short");
}

#[test]
fn a_subscriber_that_left_while_it_waited_for_its_view_keeps_its_own_time_for_the_whole_window() {
    let holds = Holds::default();
    let left = Instant::now();
    holds.note_commit(left, Time(90_000));
    let hold = holds.hold_for_subscriber(PLAIN, Time(5), Some(Contact::default()));
    hold.waits.lock().insert(Time(5), left);
    let _successor = holds.hold_for_resuming(&hold, Time(90_000));
    drop(hold);
    let held_after = |ms| holds.oldest(left + Duration::from_millis(ms), LEASE, &Plan::default())[&PLAIN.0];
    assert_eq!(held_after(16_000), Time(5));
    assert_eq!(held_after(19_500), Time(90_000));
}

#[test]
fn a_subscriber_that_is_slowly_catching_up_loses_heavy_history_when_writes_need_the_room() {
    let holds = Holds::default();
    holds.heavy.lock().insert(PLAIN);
    let hold = holds.hold_for_subscriber(PLAIN, Time(5), Some(Contact::default()));
    hold.pass(Time(6));
    let later = Instant::now() + 2 * SHORT_LEASE;
    hold.lease.lock().renewed = later;
    assert_eq!(holds.oldest(later, LEASE, &Plan::default())[&PLAIN.0], Time(6));
    assert!(holds.oldest(later, SHORT_LEASE, &Plan::default()).is_empty());
}

#[test]
fn a_full_disk_leaves_a_subscriber_its_whole_window() {
    assert!(lease_for(Headroom::Full(Resource::Disk)) >= RESUME_WINDOW);
    assert_eq!(lease_for(Headroom::Full(Resource::Memory)), SHORT_LEASE);
}

#[test]
fn a_subscribers_hold_stays_at_its_last_contact_until_the_window_for_resuming_is_over() {
    let holds = Holds::default();
    let start = Instant::now();
    let at = |second| start + Duration::from_secs(second);
    let contact = Contact::default();
    let hold = holds.hold_for_subscriber(ArrangementId(16), Time(0), Some(contact.clone()));
    for second in 0..60 {
        holds.note_commit(at(second), Time(second));
        *hold.lease.lock() = Lease { taken: at(second), renewed: at(second), ..Lease::new(Time(second)) };
        *contact.0.lock() = Some(at(second.min(30)));
        let expected = match second {
            ..=30 => second.saturating_sub(3),
            31..=46 => 27,
            47.. => second - 19,
        };
        assert_eq!(holds.oldest(at(second), LEASE, &Plan::default())[&16], Time(expected), "at second {second}");
    }
}
