"""Promises that hold whatever fails. Each check gives the events that break it, each with the reason."""

import bisect
import collections
import itertools
import math

from . import workload
from .history import began, contents
from .reference import Reference, bytes_allowed, live_rows, stored_updates_allowed

# The longest that anything here keeps history is `retain`, or a stalled reader, and then 15 s for a failure.
HISTORY_S = 60
SMALL_TABLES_UPDATES = 100_000


def answers_equal_recomputation(history):
    """Every answer, and every subscriber's sum at every time, is its query over the writes up to that time.

    A meaning may depend on that `{time}`, or on the `{version}` in its first column. One that is no query has its own check.
    """
    times, receipts = history.batch_times(), history.receipt_times()
    steps, horizon = [], math.inf
    for sent in history.of("sent"):
        if time := times.get((sent["client"], sent["seq"])):
            steps.append((time, 0, sent["client"], sent["seq"], sent))
        else:
            # It is still in doubt, which is reported. What later times should hold is unknown.
            horizon = min(horizon, history.floor(sent["end"]))
    steps += [(receipts[t["receipt"]], 0, "", 0, t) for t in history.of("transaction") if t["receipt"] in receipts]
    steps += [(seen.get("as_of", seen["time"]), 1, "", 0, seen) for seen in history.of("answer", "changes")]

    reference, sums = Reference(), {}
    for time, *_, event in sorted(steps, key=lambda step: step[:4]):
        if time > horizon:
            return
        if event["kind"] == "sent":
            reference.apply(event["table"], event["rows"])
        elif event["kind"] == "transaction":
            reference.run(event["statements"])
        elif event["meaning"].startswith("SELECT"):
            got = contents(sums, event)
            meaning = event["meaning"].format(time=time, version=next(iter(got), [0])[0])
            if got != (expected := reference.answer(meaning)):
                wrong = [(row, got.get(row, 0), expected.get(row, 0)) for row in got.keys() | expected.keys()]
                wrong = [each for each in wrong if each[1] != each[2]]
                yield event, f"{len(wrong)} rows differ. As (row, count, right count): {wrong[:6]}"


def batches_take_effect_once_in_order(history):
    """Acknowledgements come in order. A batch that is sent again is a duplicate, with its first time."""
    first = {}
    for ack in history.of("ack"):
        key = ack["client"], ack["seq"]
        if ack["seq"] != ack["expected"]:
            yield ack, "it answers another batch than the next one sent"
        elif key in first and (ack["time"], ack["duplicate"]) != (first[key], True):
            yield ack, f"the batch had already been acknowledged at {first[key]}"
        elif ack["duplicate"] and ack.get("first"):
            yield ack, "it had never been sent before"
        elif ack["time"] < first.get((ack["client"], ack["seq"] - 1), 0):
            yield ack, "it took effect before the batch before it"
        first.setdefault(key, ack["time"])


def producers_can_find_out_what_is_saved(history):
    """The last saved batch is no older than the last acknowledged one, was sent, and has its true time."""
    times, acknowledged = history.batch_times(), collections.Counter()
    for event in history.of("ack", "saved"):
        client = event["client"]
        if event["kind"] == "ack":
            acknowledged[client] = max(acknowledged[client], event["seq"])
        elif event["reply"]["seq"] < acknowledged[client]:
            yield event, f"number {acknowledged[client]} had been acknowledged"
        elif event["reply"].get("time") != times.get((client, event["reply"]["seq"])):
            yield event, "that is not the time at which the batch was acknowledged"


def complete_times_are_final(history):
    """No write takes effect at or before a time that somebody had seen before it was sent."""
    times, receipts = history.batch_times(), history.receipt_times()
    writes = [(sent, sent["end"], times.get((sent["client"], sent["seq"]))) for sent in history.of("sent")]
    writes += [(each, each["start"], receipts.get(each["receipt"])) for each in history.of("transaction")]
    for write, moment, time in writes:
        if time and time <= history.floor(moment):
            yield write, f"it took effect at {time}, but {history.floor(moment)} was already complete"


def transactions_end_as_told(history):
    """A committed transaction is in every later read of the present, and a refused one in none."""
    receipts = history.receipt_times()
    for transaction in history.of("transaction"):
        time = receipts.get(transaction["receipt"])
        if transaction["outcome"] == "refused" and time:
            yield transaction, f"it was refused, and is there at {time}"
    committed = [each for each in history.of("transaction") if each["outcome"] == "committed"]
    for answer in history.of("answer"):
        if answer["meaning"] == workload.VIEWS["bank"] and "as_of" not in answer:
            seen = {receipt for part, receipt, _ in answer["rows"] if part == workload.RECEIPT_PART}
            if lost := {each["receipt"] for each in committed if each["end"] < began(answer)} - seen:
                yield answer, f"it lacks the committed transactions {sorted(lost)[:6]}"


def serializable_transactions_see_all_before_them(history):
    """Each counted the tickets before it added its own, so those that took effect counted 0, 1, 2 and so on."""
    receipts = history.receipt_times()
    taken = [each for each in history.of("transaction") if "counted" in each and each["receipt"] in receipts]
    for earlier, transaction in enumerate(sorted(taken, key=lambda each: (receipts[each["receipt"]], each["counted"]))):
        if transaction["counted"] != earlier:
            yield transaction, f"{earlier} took effect before it"


def bad_requests_are_refused(history):
    """That no row of a bad batch took effect is part of `answers_equal_recomputation`."""
    for event in history.of("accepted"):
        yield event, "it was served"


def changes_are_consolidated(history):
    """Within one time of a subscription a row appears once, never with a zero count, and no other time's rows do."""
    for event in history.of("changes"):
        if len({tuple(row[:-1]) for row in event["rows"]}) < len(event["rows"]):
            yield event, "a row is listed twice"
        if any(row[-1] == 0 for row in event["rows"]):
            yield event, "a row has a zero count"
        if event["labels"] != [event["time"]]:
            yield event, "a time began before the last was complete"


def subscribers_hear_every_change(history):
    """A subscriber passes over no time at which its rows changed, not even when it resumes."""
    times, written, last = history.batch_times(), collections.defaultdict(list), {}
    for sent in history.of("sent"):
        bisect.insort(written[sent["table"]], times.get((sent["client"], sent["seq"]), 0))
    for event in history.of("changes"):
        if (table := workload.CHANGED_BY_EVERY_BATCH.get(event["meaning"])) and not event["snapshot"]:
            after = bisect.bisect_right(written[table], last[event["client"]])
            if missed := written[table][after : bisect.bisect_left(written[table], event["time"])]:
                yield event, f"its rows also changed at {missed[:6]}"
        last[event["client"]] = event["time"]


def times_increase(history):
    """A request sees every time that anybody had seen when it began. A subscription's times rise strictly."""
    for answer in history.of("answer"):
        if "as_of" in answer and answer["time"] > answer["as_of"]:
            yield answer, "it is later than the time that was asked for"
        if "as_of" not in answer and answer["time"] < (floor := history.floor(began(answer))):
            yield answer, f"{floor} had been seen before it began"
    last = {}
    for event in history.of("changes"):
        if event["snapshot"] and event["time"] < (floor := history.floor(event["start"])):
            yield event, f"{floor} had been seen before it began"
        if not event["snapshot"] and event["time"] <= last.get(event["client"], 0):
            yield event, f"the subscriber had already seen {last[event['client']]}"
        last[event["client"]] = event["time"]


def storage_is_within_three_times_live(history):
    """After input has stopped, the worst worker stores at most three times its live records."""
    if any(end["compacted"] for end in history.of("end")):
        status = history.of("status")[-1]
        allowed = stored_updates_allowed(history.events, len(status["stored_updates"]))
        if max(status["stored_updates"], default=math.inf) > allowed:
            yield status, f"a worker may store {allowed} updates"


def history_is_let_go(history):
    """However often nodes fail, the cluster never stores over three times what is live or is a minute's input."""
    sent = history.of("sent")
    ends, live = [each["end"] for each in sent], [0, *itertools.accumulate(map(live_rows, sent))]
    updates = [0, *itertools.accumulate(each["updates"] for each in sent)]
    for status in history.of("status"):
        # Nothing is merged while ticks stand still, so the minute ends with the last input.
        now = bisect.bisect_right(ends, status["end"])
        then = bisect.bisect_left(ends, ends[now - 1] - HISTORY_S) if now else 0
        allowed = 3 * (live[then] + updates[now] - updates[then]) + SMALL_TABLES_UPDATES
        if sum(status["stored_updates"]) - status.get("foreign_updates", 0) > allowed:
            yield status, f"all workers together may store {allowed} updates"


def nodes_weigh_within_three_times_live(history):
    """The same in bytes of memory and disk, as each node's keeper last weighed them."""
    weights = {event["node"]: event for event in history.events if event["kind"] == "weight"}
    if weights and any(end["compacted"] for end in history.of("end")):
        status = history.of("status")[-1]
        for name, allowed in bytes_allowed(history.events, status).items():
            for node in status["up"]:
                if weights.get(node, {}).get(name, math.inf) > allowed:
                    yield weights.get(node, status), f"{node} may have {allowed} {name}"


def memory_is_bounded(history):
    """The kernel's peak for a node never passes `--memory`."""
    for weight in history.of("weight"):
        if weight["peak_bytes"] > weight["limit_bytes"]:
            yield weight, "it passed its limit"


CHECKS = [
    answers_equal_recomputation,
    batches_take_effect_once_in_order,
    producers_can_find_out_what_is_saved,
    complete_times_are_final,
    transactions_end_as_told,
    serializable_transactions_see_all_before_them,
    bad_requests_are_refused,
    changes_are_consolidated,
    subscribers_hear_every_change,
    times_increase,
    storage_is_within_three_times_live,
    history_is_let_go,
    nodes_weigh_within_three_times_live,
    memory_is_bounded,
]
