"""Ways to doctor a true record of the combined audit's own clients, each with the check that must catch it.

They change the last answers, which every node gives once the load has stopped, so none depends on what a run happened to see.
"""

import collections

from audit.event_time import HOPPED, LATE, LIVE, SLIDE_MS, TUMBLED

from .forgeries import last_answer

FORGERIES = {}


def caught_by(check):
    return lambda forge: FORGERIES.setdefault(forge, check)


def timed(events, part):
    """The last answer's rows, and those of one part of it in order."""
    rows = last_answer(events, "timed")["rows"]
    return rows, sorted(row for row in rows if row[0] == part)


def sent_event(events, id):
    return next(row for sent in events if sent["kind"] == "sent" and sent["table"] == "events" for row in sent["rows"] if row[0] == id)


@caught_by("answers_equal_recomputation")
def a_cycle_holds_itself_up(events):
    last_answer(events, "reachable")["rows"].append([99, 99])


@caught_by("answers_equal_recomputation")
def a_path_is_not_counted(events):
    last_answer(events, "walks")["rows"][0][1] -= 1


@caught_by("answers_equal_recomputation")
def an_as_of_join_meets_two_rows(events):
    rows = last_answer(events, "in_force")["rows"]
    rows.append([*rows[0][:2], 1000])


@caught_by("answers_equal_recomputation")
def a_function_reads_an_old_tariff(events):
    last_answer(events, "charged")["rows"][0][1] = -1


@caught_by("a_function_is_replaced_at_one_time")
def a_view_calls_the_function_that_was_replaced(events):
    for row in last_answer(events, "surcharged")["rows"]:
        row[0] = 0


@caught_by("a_row_is_on_time_or_late")
def a_row_is_both(events):
    rows, late = timed(events, LATE)
    rows.append([LIVE, *late[0][1:]])


@caught_by("a_row_is_on_time_or_late")
def a_late_row_is_lost(events):
    rows, late = timed(events, LATE)
    rows.remove(late[0])


@caught_by("a_row_is_on_time_or_late")
def an_event_expires_before_its_window_closes(events):
    rows, live = timed(events, LIVE)
    rows.remove(max(live, key=lambda row: sent_event(events, row[1])[2]))


@caught_by("a_row_is_on_time_or_late")
def a_row_within_the_delay_is_late(events):
    sent_event(events, timed(events, LATE)[1][0][1])[2] += 10**7


@caught_by("closed_windows_equal_recomputation")
def a_window_counts_a_late_row(events):
    timed(events, TUMBLED)[1][-1][3] += 1


@caught_by("closed_windows_equal_recomputation")
def a_window_comes_twice(events):
    rows, hopped = timed(events, HOPPED)
    rows.append(hopped[0])


@caught_by("closed_windows_equal_recomputation")
def a_window_is_skipped(events):
    rows, tumbled = timed(events, TUMBLED)
    rows[:] = [row for row in rows if row[:2] != tumbled[0][:2]]


@caught_by("closed_windows_equal_recomputation")
def a_window_closes_early(events):
    """With the right rows so far."""
    rows, live = timed(events, LIVE)
    ids = collections.defaultdict(list)
    for id, depot, at_ms, _ in (sent_event(events, row[1]) for row in live):
        ids[at_ms - at_ms % SLIDE_MS, depot].append(id)
    last_ms = timed(events, TUMBLED)[1][-1][1]
    rows += [[TUMBLED, *key, len(each), sum(each), 0] for key, each in ids.items() if key[0] > last_ms]


@caught_by("closed_windows_never_change")
def a_closed_window_follows_another_table(events):
    timed(events, TUMBLED)[1][0][-1] += 1


@caught_by("a_window_reads_other_tables_as_it_closes")
def a_window_reads_another_table_long_before(events):
    timed(events, TUMBLED)[1][-1][-1] = 0


@caught_by("a_migrated_source_shows_one_commit")
def a_rewrite_upstream_is_missed(events):
    row = last_answer(events, "stocked")["rows"][0]
    row[2] -= row[1]


@caught_by("a_migrated_source_shows_one_commit")
def a_table_that_is_behind_is_read_beside_another(events):
    last_answer(events, "stepped")["rows"][0][0] += 1


@caught_by("a_migrated_source_shows_one_commit")
def a_sink_goes_back_to_its_snapshot(events):
    last = [event for event in events if event["client"] == "warehouse-reader"][-1]
    last["rows"] = next(event for event in events if "states" in event)["states"]["stocked"]
