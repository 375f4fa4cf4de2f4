use futures::StreamExt;

use super::*;

#[test]
fn a_long_wait_ends_when_ticks_stand_still_and_not_while_they_are_only_slow() {
    let origin = Instant::now();
    let at = |second| origin + Duration::from_secs(second);
    let is_overdue = |committed, ended, now| {
        Pulse { committed: at(committed), generation_ended: at(ended), ..Pulse::new(origin) }
            .is_overdue(at(10), at(now))
    };
    assert!(!is_overdue(0, 0, 22) && is_overdue(0, 0, 23));
    assert!(is_overdue(21, 15, 23));
    assert!(!is_overdue(58, 0, 60) && is_overdue(58, 0, 61));
}

#[test]
fn a_wait_for_room_counts_with_a_wait_for_a_failure_but_not_by_itself() {
    let origin = Instant::now();
    let at = |second| origin + Duration::from_secs(second);
    let is_overdue = |ended, now| {
        let pulse = Pulse { generation_ended: at(ended), writes_stand_still: true, ..Pulse::new(at(now)) };
        pulse.is_overdue(at(10), at(now))
    };
    assert!(!is_overdue(19, 22) && is_overdue(19, 23));
    assert!(!is_overdue(0, 60));
}

#[test]
fn a_wait_behind_locks_ends_in_time_after_a_failure_though_ticks_go_on_and_never_for_clients_alone() {
    let origin = Instant::now();
    let at = |second| origin + Duration::from_secs(second);
    let is_overdue = |ended, now| {
        Pulse { committed: at(now), generation_ended: at(ended), ..Pulse::new(origin) }.is_overdue_in_queue(
            at(10),
            Duration::ZERO,
            at(now),
        )
    };
    assert!(!is_overdue(12, 22) && is_overdue(12, 23));
    assert!(!is_overdue(9, 60));
}

#[test]
fn a_wait_behind_locks_ends_if_half_of_it_was_for_others_ticks() {
    let origin = Instant::now();
    let is_overdue = |delay_s, waited_s| {
        let now = origin + Duration::from_secs(waited_s);
        let pulse = Pulse { committed: now, ..Pulse::new(origin) };
        pulse.is_overdue_in_queue(origin, Duration::from_secs(delay_s), now)
    };
    assert!(!is_overdue(10, 10) && is_overdue(6, 11));
    assert!(!is_overdue(5, 11) && !is_overdue(20, 60));
}

/// When endless work gives up, if ticks stand still from the first to the second of each pair of seconds.
fn work_gives_up_at(outages: &[(u64, u64)]) -> Option<u64> {
    let origin = Instant::now();
    let mut pulse = Pulse::new(origin);
    let work = Work::begin(Duration::ZERO, &pulse, origin);
    (1..100).find(|second| {
        let now = origin + Duration::from_secs(*second);
        match outages.iter().any(|(last_commit, next)| last_commit < second && second < next) {
            true => pulse.generation_ended = now,
            false => pulse.commit(now, false),
        }
        work.is_overdue(&pulse, now)
    })
}

#[test]
fn long_work_outlasts_one_short_failure_whenever_it_comes_but_not_a_long_one_or_a_series() {
    assert!((0..90).all(|from| work_gives_up_at(&[(from, from + 6)]).is_none()));
    assert_eq!(work_gives_up_at(&[(40, 90)]), Some(53));
    assert_eq!(work_gives_up_at(&[(1, 5), (8, 12)]), Some(13));
    assert_eq!(work_gives_up_at(&[(1, 3), (13, 18)]), Some(14));
}

/// The same for work that follows 14 s of waiting, if ticks stand still from the first of two seconds to the second.
fn work_after_a_wait_gives_up_at(last_commit: u64, next: u64) -> Option<u64> {
    let origin = Instant::now();
    let mut pulse = Pulse::new(origin);
    let mut work = None;
    (1..100).find(|&second| {
        let now = origin + Duration::from_secs(second);
        if second <= last_commit || second >= next {
            pulse.commit(now, false);
        }
        if second == 24 {
            work = Some(Work::begin(Duration::from_secs(14), &pulse, now));
        }
        work.as_ref().is_some_and(|work| work.is_overdue(&pulse, now))
    })
}

#[test]
fn work_after_a_long_wait_for_a_lock_is_given_up_only_if_ticks_stood_still_during_the_request() {
    assert_eq!(work_after_a_wait_gives_up_at(0, 0), None);
    assert_eq!(work_after_a_wait_gives_up_at(1, 9), None);
    assert_eq!(work_after_a_wait_gives_up_at(5, 23), Some(24));
    assert_eq!(work_after_a_wait_gives_up_at(30, 90), Some(33));
}

#[tokio::test]
async fn a_streamed_request_s_waits_add_up_across_its_items() {
    let earlier = Duration::from_secs(5);
    let answers = async_stream::stream! {
        Wait::begin().end_at_total(earlier);
        yield waited();
        yield waited();
        next_request();
        yield waited();
    };
    let has_waited = streamed_request(answers).map(|waited| waited >= earlier);
    assert_eq!(has_waited.collect::<Vec<_>>().await, [true, true, false]);
}

#[tokio::test]
async fn a_request_s_waits_add_up_and_the_next_one_starts_afresh() {
    let earlier = Duration::from_secs(5);
    request(async {
        Wait::begin().end_at_total(earlier);
        assert!(Wait::begin().began.elapsed() >= earlier);
        next_request();
        assert_eq!(waited(), Duration::ZERO);
    })
    .await;
}

#[test]
fn a_request_is_due_after_its_arrival_unless_most_of_its_time_was_work() {
    let left_s =
        |taken_s, lost_s| clock::time_left(Duration::from_secs(taken_s), Duration::from_secs(lost_s)).as_secs();
    assert_eq!([left_s(0, 0), left_s(4, 0), left_s(12, 8), left_s(14, 7)], [13, 9, 1, 0]);
    assert_eq!([left_s(12, 2), left_s(600, 20)], [8, 560]);
}

#[test]
fn ticks_that_are_two_seconds_apart_are_lost_time_only_beside_a_slow_node() {
    let origin = Instant::now();
    let at = |second| origin + Duration::from_secs(second);
    for has_straggler in [false, true] {
        let mut pulse = Pulse::new(origin);
        for second in (2..=60).step_by(2) {
            pulse.straggler_named = if has_straggler { at(second) } else { origin };
            pulse.commit(at(second), false);
        }
        assert_eq!(pulse.lost_since(at(47), at(60)).as_secs(), if has_straggler { 13 } else { 0 });
        assert_eq!(pulse.is_overdue_for_ticks(at(47), at(60)), has_straggler);
        assert!(!pulse.is_overdue(at(47), at(60)));
    }
}

/// When a statement of endless work is made late, if ticks stand still between two seconds, and a generation ends at `found`.
fn made_late_at([last_commit, next]: [u64; 2], found: Option<u64>, has_long_ticks: bool) -> Option<u64> {
    let sent = Instant::now();
    let mut pulse = Pulse::new(sent);
    (1..100).find(|&second| {
        let now = sent + Duration::from_secs(second);
        if found == Some(second) {
            pulse.generation_ended = now;
        }
        if second <= last_commit || second >= next {
            pulse.commit(now, false);
        }
        pulse.has_made_late(Unanswered { sent, has_long_ticks }, now)
    })
}

#[test]
fn a_request_that_meets_a_failure_after_seconds_of_work_is_answered_within_fifteen() {
    for (work_s, stall_s) in (0..=12).flat_map(|work_s| (1..20).map(move |stall_s| (work_s, stall_s))) {
        for (from, found_after_s) in (0..=work_s).flat_map(|from| [(from, 1), (from, stall_s)]) {
            let refused = made_late_at([from, from + stall_s], Some(from + found_after_s), false);
            let answered = refused.unwrap_or(u64::MAX).min(work_s + stall_s);
            assert!(answered <= 15 && refused.is_none_or(|it| it >= 13), "{work_s} s, and {stall_s} from {from} on");
        }
    }
}

#[test]
fn work_is_not_made_late_by_a_quick_takeover_nor_by_any_failure_once_it_is_long() {
    assert!((0..90).all(|from| made_late_at([from, from + 1], Some(from + 1), false).is_none()));
    assert!((15..90).all(|from| made_late_at([from, from + 9], Some(from + 1), false).is_none()));
}

#[test]
fn a_distant_node_makes_statements_late_though_ticks_go_on_but_only_in_its_first_minute() {
    let origin = Instant::now();
    let at = |second| origin + Duration::from_secs(second);
    let refused_at = |sent_s| {
        let mut pulse = Pulse::new(origin);
        (1..200).find(|&second| {
            pulse.commit(at(second), false);
            if second >= 20 {
                pulse.note_upset(at(second));
            }
            pulse.has_made_late(Unanswered { sent: at(sent_s), has_long_ticks: false }, at(second))
        })
    };
    assert_eq!([0, 10, 50, 80].map(refused_at), [None, Some(23), Some(63), None]);
}

#[test]
fn a_long_tick_is_no_failure_if_it_has_ended_or_may_be_the_request_s_own() {
    assert_eq!(made_late_at([4, 12], None, false), None);
    assert_eq!(made_late_at([9, 17], None, true), None);
    assert_eq!(made_late_at([9, 17], Some(10), true), Some(13));
}

#[tokio::test]
async fn the_statements_of_a_script_share_its_age_and_its_slow_queues_but_not_their_waits() {
    request(async {
        let (sent, lost) = (unanswered().unwrap().sent, Duration::from_secs(5));
        Wait::begin().end_at_total(lost);
        clock::note_queued(lost);
        next_statement();
        assert_eq!((unanswered().unwrap().sent, clock::queued(), waited()), (sent, lost, Duration::ZERO));
        paced_by_client();
        next_statement();
        assert!(unanswered().is_some() && clock::queued().is_zero());
    })
    .await;
}

#[tokio::test]
async fn a_request_is_unanswered_through_its_staged_parts_and_until_its_rows_flow() {
    let sent = || unanswered().map(|request| request.sent);
    request(async {
        let first = sent().unwrap();
        next_part();
        assert_eq!(part_of_request(async { sent() }).await, Some(first));
        paced_by_client();
        next_part();
        assert_eq!(sent(), None);
        next_request();
        assert!(sent() >= Some(first));
    })
    .await;
}
