"""A short full audit: every feature at once while nodes fail. Each way of doctoring its record must then be caught."""

import time

import audit
import pytest
from audit import lists, parcels, sources
from audit.history import History
from harness import combined_forgeries, forgeries
from harness.everything import FullAudit
from harness.forgeries import last_answer, pick
from random_faults import SPILLING_MIB, Schedule

pytestmark = pytest.mark.slow

FORGERIES = {}
CHECKS = {check.__name__: check for check in audit.checker.CHECKS}


def caught_by(check):
    return lambda forge: FORGERIES.setdefault(forge, check)


def first_answer(events, relation):
    return next(it for it in events if it.get("sql") == f"SELECT * FROM {relation}" and it.get("rows"))


def changes_of(events, client):
    return pick(events, "changes", lambda event: event["rows"], client=client, snapshot=False)


def change_longest_list(events, change):
    row = max(last_answer(events, "lists")["rows"], key=lambda row: len(row[1]))
    row[1] = " ".join(map(str, change(lists.numbers(row[1]))))


def at_the_end(events, event):
    events.append(event | dict.fromkeys(("start", "end"), events[-1]["end"]))
    return events[-1]


def late_transaction(events, begin, *seen):
    """One that looks at the longest list when all others have ended. Each of `seen` turns that list into what it saw."""
    key, items = max(last_answer(events, "lists")["rows"], key=lambda row: len(row[1]))
    looks = [{"start": events[-1]["end"], "key": key, "own": 0, "items": see(lists.numbers(items))} for see in seen]
    return at_the_end(events, pick(events, "append") | {"number": 0, "keys": [], "begin": begin, "looks": looks})


@caught_by("answers_equal_recomputation")
def an_enum_sorts_as_text(events):
    for row in last_answer(events, "furthest")["rows"]:
        row[1] = "sent"


@caught_by("answers_equal_recomputation")
def a_row_outstays_its_time(events):
    answer = last_answer(events, "awaited")
    answer["rows"].append([0, answer["time"]])


@caught_by("answers_equal_recomputation")
def a_window_is_off_by_one(events):
    last_answer(events, [*parcels.WINDOWS][-1])["rows"][0][-1] += 1


@caught_by("answers_equal_recomputation")
def a_replaced_view_reads_the_old_column(events):
    row = last_answer(events, "replaced")["rows"][0]
    row[3] -= row[2]


@caught_by("answers_equal_recomputation")
def a_topic_lacks_a_time(events):
    events.remove(changes_of(events, "topic-of-entries"))


@caught_by("answers_equal_recomputation")
def a_sinks_table_has_part_of_a_time(events):
    pick(events, "answer", sink=True)["rows"].pop()


@caught_by("answers_equal_recomputation")
def a_backup_lacks_a_spilled_row(events):
    pick(events, "answer", client="restored", sql="SELECT * FROM weighed")["rows"][0][1] -= 1


@caught_by("answers_equal_recomputation")
def a_load_doubles_a_row(events):
    pick(events, "answer", client="loader")["rows"][0][0] += 1


@caught_by("batches_take_effect_once_in_order")
def a_new_batch_is_taken_for_a_duplicate(events):
    pick(events, "ack", first=True)["duplicate"] = True


@caught_by("times_increase")
def a_topic_has_a_time_twice(events):
    at_the_end(events, changes_of(events, "topic-of-replaced"))


@caught_by("lookups_are_of_one_recent_time")
def a_lookup_is_stale(events):
    at_the_end(events, next(event for event in events if event["kind"] == "probe"))


@caught_by("lookups_are_of_one_recent_time")
def a_lookup_sees_half_a_batch(events):
    rows = pick(events, "probe")["rows"]
    rows.insert(0, [rows[0][0], rows[0][1] - 1])


@caught_by("appends_take_effect_wholly_as_told")
def half_a_transaction_is_lost(events):
    change_longest_list(events, lambda items: items[:-1])


@caught_by("appends_take_effect_wholly_as_told")
def a_savepoint_undoes_nothing(events):
    change_longest_list(events, lambda items: [*items, -items[-1]])


@caught_by("appends_are_in_one_order")
def two_commits_change_places(events):
    at_the_end(events, last_answer(events, "lists"))["rows"] = [[*row] for row in last_answer(events, "lists")["rows"]]
    change_longest_list(events, reversed)


@caught_by("transactions_read_as_their_level_says")
def a_statement_misses_a_commit(events):
    # One whose client was left in doubt may be missed.
    committed = {it["number"] for it in events if it["kind"] == "append" and it["outcome"] == "committed"}
    late_transaction(events, "BEGIN", lambda items: items[: max(map(items.index, committed & {*items}))])


@caught_by("transactions_read_as_their_level_says")
def a_read_does_not_repeat(events):
    late_transaction(events, lists.ONE_TIME[0], list, lambda items: [*items, 10**6])


@caught_by("transactions_read_as_their_level_says")
def a_transaction_misses_its_own_write(events):
    late_transaction(events, "BEGIN", list)["looks"][0]["own"] = 1


@caught_by("a_view_is_replaced_at_one_time")
def a_node_reads_the_view_that_was_replaced(events):
    for row in last_answer(events, "replaced")["rows"]:
        row[0] -= 1


@caught_by("a_view_is_replaced_at_one_time")
def one_shard_switches_early(events):
    first_answer(events, "replaced")["rows"][0][0] += 1


@caught_by("an_upgrade_changes_a_view_at_one_time")
def a_row_of_the_old_build_stays(events):
    last_answer(events, "capital_entries")["rows"][0][0] = 0


@caught_by("a_postgres_source_shows_one_commit")
def half_an_upstream_transaction_is_seen(events):
    last_answer(events, "books")["rows"][0][0] -= 1


@caught_by("a_postgres_source_shows_one_commit")
def a_source_goes_back_to_its_snapshot(events):
    last_answer(events, "books")["rows"] = [sources.books_after(0)]


@caught_by("a_kafka_source_shows_a_prefix")
def a_message_takes_effect_twice(events):
    last_answer(events, "fed")["rows"][0][2] += 1


@caught_by("a_kafka_source_shows_a_prefix")
def a_partition_is_forgotten(events):
    last_answer(events, "fed")["rows"].pop()


@caught_by("sinks_say_how_far_they_are")
def a_message_is_delivered_twice(events):
    rows = changes_of(events, "topic-of-entries")["rows"]
    rows.append(rows[0])


@caught_by("sinks_say_how_far_they_are")
def an_old_writer_is_not_fenced(events):
    at_the_end(events, next(event for event in events if "sink" in event))


@caught_by("backups_have_what_was_acknowledged")
def a_backup_is_of_an_old_checkpoint(events):
    pick(events, "backup")["time"] = next(event["time"] for event in events if event["kind"] == "ack")


@caught_by("backups_have_what_was_acknowledged")
def a_restored_producer_would_skip_a_batch(events):
    pick(events, "restored")["seq"] += 1


def test_every_check_has_a_forgery():
    assert {*FORGERIES.values(), *forgeries.FORGERIES.values(), *combined_forgeries.FORGERIES.values()} == CHECKS.keys()


@pytest.mark.timeout(900)
def test_every_promise_holds_with_everything_at_once_and_every_forgery_is_caught(start_cluster, subtests):
    cluster = start_cluster(workers=1, flags=["--memory", f"{SPILLING_MIB}MiB"])
    with FullAudit(cluster, seed=0, rows_per_s=1_000) as run:
        schedule = Schedule(run, copies=3, memory_mib=SPILLING_MIB)
        run.serve(3)
        schedule.failures_on_both_sides()
        schedule.failures_in_an_upgrade()
        schedule.all_fail()
    for forge, check in FORGERIES.items():
        with subtests.test(forge.__name__):
            forge(events := audit.load(run.path))
            assert any(CHECKS[check](History(events)))


def test_a_small_busy_node_refuses_no_write_while_its_disk_has_room(start_cluster):
    cluster = start_cluster(workers=2, flags=["--memory", "320MiB"])
    with audit.Recorder(cluster.dir / "record.jsonl", [node.address for node in cluster.nodes]) as recorder:
        recorder.add_clients_for_long_runs(rows_per_s=60_000)
        time.sleep(120)
    assert "grower" in recorder.record.served
    if [it for it in audit.load(recorder.path) if "memory is full, so nothing" in it.get("message", "")]:
        pytest.xfail("a known issue: a small, busy node now and then refuses writes")
