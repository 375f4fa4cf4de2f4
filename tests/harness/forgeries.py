"""Ways to doctor a true record of the audit, each with the check that must catch it."""

from audit import workload

FORGERIES = {}


def caught_by(check):
    return lambda forge: FORGERIES.setdefault(forge, check)


def pick(events, kind, where=lambda event: True, **fields):
    """The middle one of the events that fit."""
    fit = [event for event in events if event["kind"] == kind and fields.items() <= event.items() and where(event)]
    return fit[len(fit) // 2]


def last_answer(events, relation):
    return [event for event in events if event["kind"] == "answer" and event["sql"] == f"SELECT * FROM {relation}"][-1]


def some_changes(events):
    return pick(events, "changes", lambda event: event["rows"], client="subscriber-balances", snapshot=False)


def add_error(events, after, **fields):
    error = {"kind": "error", "message": "", **{name: after[name] for name in ("client", "node", "start", "end")}}
    events.insert(events.index(after) + 1, error | fields)


@caught_by("answers_equal_recomputation")
def a_batch_is_applied_twice(events):
    sent = pick(events, "sent", client="entries-a")
    last_answer(events, "entries")["rows"].append([0, sent["seq"], workload.COUNTER, 0])


@caught_by("answers_equal_recomputation")
def old_bulk_is_lost(events):
    last_answer(events, "lots")["rows"][0][1] -= 1


@caught_by("answers_equal_recomputation")
def a_batch_is_acknowledged_with_a_later_time_than_its_own(events):
    seq = pick(events, "ack", client="entries-b")["seq"]
    for event in events:
        if event["kind"] == "ack" and event["client"] == "entries-b" and event["seq"] >= seq:
            event["time"] += 5_000


@caught_by("answers_equal_recomputation")
def a_subscriber_misses_a_time(events):
    events.remove(some_changes(events))


@caught_by("answers_equal_recomputation")
def a_subscriber_gets_part_of_a_time_late(events):
    early = some_changes(events)
    late = next(
        e for e in events if e["kind"] == "changes" and e["client"] == early["client"] and e["end"] > early["end"]
    )
    late["rows"].append(early["rows"].pop())


@caught_by("answers_equal_recomputation")
def half_a_transaction_is_seen(events):
    next(row for row in last_answer(events, "bank")["rows"] if row[0] == 1)[2] += 1


@caught_by("answers_equal_recomputation")
def a_read_of_the_past_gets_the_present(events):
    pick(events, "answer", lambda e: "as_of" in e, sql="SELECT * FROM entries")["rows"] = last_answer(
        events, "entries"
    )["rows"]


@caught_by("batches_take_effect_once_in_order")
def a_resend_is_taken_for_new(events):
    again = pick(events, "ack")
    events.append(again | {"duplicate": False, "end": events[-1]["end"]})


@caught_by("producers_can_find_out_what_is_saved")
def a_node_forgets_a_producer(events):
    ack = pick(events, "ack")
    add_error(events, ack, kind="saved", reply={"seq": 0})


@caught_by("complete_times_are_final")
def a_batch_lands_in_the_past(events):
    pick(events, "ack", duplicate=False)["time"] = min(event["time"] for event in events if "time" in event)


@caught_by("transactions_end_as_told")
def a_refused_transaction_takes_effect(events):
    pick(events, "transaction", outcome="committed")["outcome"] = "refused"


@caught_by("transactions_end_as_told")
def a_committed_transaction_is_lost(events):
    events.append(pick(events, "transaction", outcome="committed") | {"receipt": -1})


@caught_by("serializable_transactions_see_all_before_them")
def two_transactions_each_miss_the_other(events):
    for _ in range(2):
        pick(events, "transaction", lambda event: "counted" not in event, outcome="committed")["counted"] = 0


@caught_by("increments_count_once")
def two_increments_start_from_one_value(events):
    events.append(pick(events, "increment", outcome="committed") | {"client": "rival"})


@caught_by("increments_count_once")
def increments_that_were_refused_count(events):
    for event in events:
        if event["kind"] == "increment":
            event["outcome"] = "refused"


@caught_by("increments_count_once")
def a_lookup_misses_an_increment(events):
    lookup, end = pick(events, "lookup", lambda event: event["value"], table="counters"), events[-1]["end"]
    events.append(lookup | {"value": lookup["value"] - 1, "start": end, "end": end})


@caught_by("a_key_is_inserted_once")
def two_inserts_of_one_key_succeed(events):
    events.append(pick(events, "claim", outcome="committed") | {"token": -1})


@caught_by("a_key_is_inserted_once")
def an_insert_collides_with_itself(events):
    events.append(pick(events, "claim", outcome="committed") | {"key": -1, "outcome": "taken"})


@caught_by("a_key_is_inserted_once")
def an_inserted_key_is_lost(events):
    key, end = pick(events, "claim", outcome="committed")["key"], events[-1]["end"]
    events.append(pick(events, "lookup", table="claims") | {"key": key, "value": None, "start": end, "end": end})


@caught_by("subscribers_hear_every_change")
def two_times_are_merged(events):
    early = pick(events, "changes", lambda event: event["rows"], client="subscriber-entries", snapshot=False)
    late = next(
        e for e in events if e["kind"] == "changes" and e["client"] == early["client"] and e["end"] > early["end"]
    )
    late["rows"] += early["rows"]
    events.remove(early)


@caught_by("bad_requests_are_refused")
def a_bad_batch_is_acknowledged(events):
    add_error(events, pick(events, "ack"), kind="accepted")


@caught_by("changes_are_consolidated")
def a_row_is_split_in_two(events):
    rows = some_changes(events)["rows"]
    *row, diff = rows.pop()
    rows += [[*row, 2 * diff], [*row, -diff]]


@caught_by("changes_are_consolidated")
def a_row_has_a_zero_count(events):
    some_changes(events)["rows"].append([77, 1, 1, 0])


@caught_by("times_increase")
def a_node_gives_an_old_answer(events):
    last_write = max(event["time"] for event in events if event["kind"] == "ack")
    old = pick(events, "answer", lambda answer: answer["time"] < last_write, client="reader-0")
    events.append(old | dict.fromkeys(("start", "end"), events[-1]["end"]))


@caught_by("times_increase")
def a_subscriber_sees_a_time_twice(events):
    changes = some_changes(events)
    events.insert(events.index(changes) + 1, changes | {"rows": []})


@caught_by("storage_is_within_three_times_live")
def one_worker_keeps_its_garbage(events):
    status = [event for event in events if event["kind"] == "status"][-1]
    status["stored_updates"][0] = sum(event["updates"] for event in events if event["kind"] == "sent") * 4
    pick(events, "end")["compacted"] = True


@caught_by("history_is_let_go")
def history_piles_up(events):
    pick(events, "status", lambda status: status["stored_updates"])["stored_updates"][0] = 10**8


def add_weights(events, **fields):
    for node in pick(events, "status", lambda status: len(status["up"]) == 3)["up"]:
        weight = dict.fromkeys(("end", "peak_bytes", "resident_bytes", "disk_bytes"), 0) | {"limit_bytes": 1 << 30}
        events.insert(0, {"kind": "weight", "client": "keeper", "node": node} | weight | fields)


@caught_by("nodes_weigh_within_three_times_live")
def a_log_is_never_trimmed(events):
    add_weights(events, disk_bytes=1 << 30)
    pick(events, "end")["compacted"] = True


@caught_by("nodes_weigh_within_three_times_live")
def freed_memory_is_kept(events):
    add_weights(events, resident_bytes=1 << 29)
    pick(events, "end")["compacted"] = True


@caught_by("memory_is_bounded")
def a_node_passes_its_limit(events):
    add_weights(events, peak_bytes=(1 << 30) + 1)


@caught_by("no_node_dies_by_itself")
def a_node_panics(events):
    add_weights(events, kind="death")


@caught_by("reads_go_on_when_full")
def a_full_disk_stops_reads(events):
    add_error(events, pick(events, "ack"), action="write", status="RESOURCE_EXHAUSTED", start=-36, end=-20)


@caught_by("no_outage_lasts_a_minute")
def recovery_never_catches_up(events):
    events.append(pick(events, "ack", duplicate=False) | {"end": events[-1]["end"] + 61})


@caught_by("a_ready_node_serves")
def a_ready_node_is_deaf_to_a_peer(events):
    status, end = pick(events, "status", ready=True), events[-1]["end"]
    add_error(events, status, action="subscribe", status="UNAVAILABLE", start=end, end=end)
    events += [status | {"start": end + second, "end": end + second} for second in range(1, 33)]


@caught_by("a_calm_cluster_keeps_time")
def an_idle_cluster_stops_time(events):
    add_error(events, some_changes(events), kind="calm", start=-20, end=-10, subscribers=["subscriber-balances"])


@caught_by("a_calm_cluster_keeps_time")
def evictions_go_on(events):
    add_error(events, some_changes(events), kind="calm", start=0, end=events[-1]["end"], subscribers=[])


@caught_by("answers_equal_recomputation")
def equal_batches_are_taken_for_one(events):
    pick(events, "changes", lambda event: event["rows"], client="subscriber-tallied", snapshot=False)["rows"] = []


@caught_by("errors_are_documented")
def a_delete_is_refused_for_want_of_room(events):
    add_error(events, pick(events, "ack"), action="delete", status="RESOURCE_EXHAUSTED")


@caught_by("errors_are_documented")
def a_read_fails_inside(events):
    add_error(events, pick(events, "answer"), action="read", status="XX000")


@caught_by("errors_are_documented")
def a_retained_time_is_refused(events):
    answer = pick(events, "answer", lambda event: "as_of" not in event)
    add_error(events, answer, action="read", status="OUT_OF_RANGE", as_of=answer["time"])


@caught_by("no_request_hangs")
def a_read_hangs(events):
    answer = pick(events, "answer")
    answer["start"] = answer["end"] - 18
    for event in events:
        if event["kind"] == "pulse":
            event.update(alive=True, start=event["end"])


@caught_by("no_request_hangs")
def a_short_pause_hides_a_long_wait(events):
    answer = pick(events, "answer")
    answer["start"] = answer["end"] - 19.5
    for event in events:
        if event["kind"] == "pulse":
            event.update(alive=True, start=event["end"])
    add_error(events, answer, kind="pulse", alive=False, start=answer["end"] - 2)


@caught_by("refusals_need_a_failure")
def load_is_shed(events):
    add_error(events, pick(events, "ack"), action="write", status="UNAVAILABLE", start=-21, end=-20)


@caught_by("full_memory_is_full_of_data")
def an_empty_node_is_out_of_memory(events):
    add_error(events, pick(events, "ack"), action="write", status="RESOURCE_EXHAUSTED", message="memory is full")


@caught_by("subscribers_can_resume")
def a_fresh_subscriber_can_not_resume(events):
    answer = last_answer(events, "entries")
    add_error(events, answer, action="subscribe", status="OUT_OF_RANGE", client="late")
    events.insert(0, some_changes(events) | {"client": "late", "time": answer["time"], "end": answer["end"] - 1})


@caught_by("subscribers_can_resume")
def a_subscriber_can_not_resume_after_a_failure(events):
    failure = pick(events, "fault", lambda fault: "kill" in fault["what"])["end"]
    statuses = [event for event in events if event["kind"] == "status"]
    failed = max(status["generation"] for status in statuses if status["end"] <= failure)
    ready = next(status for status in statuses if status["generation"] > failed and status["ready"])
    time = max(event["time"] for event in events if "time" in event and event["end"] < ready["end"])
    add_error(events, ready, action="subscribe", status="OUT_OF_RANGE", client="late", end=ready["end"] + 10)
    events.insert(0, some_changes(events) | {"client": "late", "time": time, "end": failure})


@caught_by("service_returns")
def a_batch_is_refused_for_ever(events):
    events.append(pick(events, "sent") | {"seq": 10**6, "end": events[-1]["end"]})


@caught_by("service_returns")
def service_stays_away(events):
    pick(events, "service")["returned"] = False


@caught_by("every_client_was_served")
def a_reader_is_always_refused(events):
    add_error(events, pick(events, "answer"), action="read", status="UNAVAILABLE", client="unlucky")
