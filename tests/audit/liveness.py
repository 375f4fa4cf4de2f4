"""Promises about what a failure may look like, and that it ends. Each check gives events, each with the reason."""

import bisect
import collections
import itertools
import math
import re

from . import workload
from .client import DISCONNECTED
from .record import is_success

WAIT_S = 15
# For the request's and the refusal's ways through a busy machine, and the recorder's own threads.
DELIVERY_S = 2
RESUME_BEHIND_MS, RESUME_S = 2_000, 15
# A cold start is the slowest recovery, and is promised within a minute.
SERVICE_S = 60
# A statement gives up after this long in a lock's queue, if slow ticks have held the queue up.
SLOW_QUEUE_S = 11
# The wait for the beat, and a tick of a quarter of a second.
SLOW_ACK_S = 0.5

# A command that gives up exits with 1, whatever the cause.
OUTAGES = {"UNAVAILABLE", "57P03", "40003", "exit 1"}
TOO_OLD = {"OUT_OF_RANGE", "72000"}
ALWAYS_POSSIBLE = {DISCONNECTED, *OUTAGES}
FULL = {"RESOURCE_EXHAUSTED", "53100", "53200"}
DOCUMENTED = {
    "write": {"ABORTED", *FULL},
    "bad write": {"ABORTED", *FULL},
    "transaction": {"40001", *FULL},
    "increment": {"40001", *FULL},
    "claim": {"23505", "40001", *FULL},
    "alter": FULL,
    "delete": {"ABORTED"},
    "read": set(),
    "read of the past": TOO_OLD,
    "subscribe": TOO_OLD,
}


def errors_are_documented(history):
    """A valid request fails only in the ways that the documents list."""
    for error in history.of("error"):
        allowed = ALWAYS_POSSIBLE | DOCUMENTED.get(error["action"], set()) | {error.get("expected")}
        if error["status"] in TOO_OLD and "as_of" in error and error["action"] == "read":
            if history.ceiling(error["end"]) - error["as_of"] < workload.RETAIN_MS:
                yield error, "`retain` covers that time"
        elif error["status"] not in allowed:
            yield error, "no document allows this error here"


def no_request_hangs(history):
    """No request waits more than 15 s on a node that runs and that the client can reach."""
    pulses = history.of("pulse")
    for event in history.of("ack", "answer", "changes", "saved", "probe", "waited", "error"):
        if "node" in event and event["end"] - event["start"] > WAIT_S + DELIVERY_S:
            during = [p for p in pulses if p["node"] == event["node"] and event["start"] - 1 < p["end"]]
            during = [p for p in during if p["start"] < event["end"]]
            paused_s = sum(p["end"] - p["start"] for p in during if p["end"] - p["start"] >= 1)
            waited_s = event["end"] - event["start"] - paused_s
            # A loss of power leaves a connection silent. A reply, or Postgres's keepalives, show that there was none.
            lived = event.get("status") != DISCONNECTED or event["action"] in ("alter", "transaction")
            if lived or (during and not paused_s and all(pulse["alive"] for pulse in during)):
                if waited_s > WAIT_S + DELIVERY_S:
                    yield event, f"it waited {waited_s:.1f} s on a node that ran, not counting pauses"


def has_queued_behind_slow_ticks(history, error):
    """Whether it says so, has waited as long as the manual says, and producers saw slow ticks for half of that time."""
    acks = [ack for ack in history.of("ack") if error["start"] <= ack["end"] <= error["end"]]
    slow_s = sum(wait for ack in acks if (wait := ack["end"] - ack["start"]) >= SLOW_ACK_S)
    has_waited = error["end"] - error["start"] >= SLOW_QUEUE_S
    return "other transactions' locks" in error.get("message", "") and has_waited and slow_s >= SLOW_QUEUE_S / 2


def refusals_need_a_failure(history):
    """Nothing is refused as unavailable without a sign of a failure within 15 s of it, or a queue behind slow ticks."""
    statuses = history.of("status")
    signs = [now for last, now in itertools.pairwise(statuses) if now["generation"] != last["generation"]]
    signs += [status for status in statuses if not status["ready"]]
    signs += [pulse for pulse in history.of("pulse") if not pulse["alive"]] + history.of("fault")
    moments = [*sorted(sign["end"] for sign in signs), math.inf]
    for error in history.of("error"):
        if error["status"] in OUTAGES and not has_queued_behind_slow_ticks(history, error):
            if moments[bisect.bisect_left(moments, error["start"] - WAIT_S)] > error["end"] + WAIT_S:
                yield error, "nothing had failed"


def full_memory_is_full_of_data(history):
    """Nothing is refused for want of memory if no node's arrangements ever took a tenth of its limit."""
    if max(status["stored_share_of_memory"] for status in history.of("status")) < 0.1:
        for error in history.of("error"):
            if error["status"] in FULL - {error.get("expected")} and "memory" in error["message"]:
                yield error, "the nodes hold hardly any data"


def times_of_fullness(history):
    """The stretches in which writes were refused for want of room, or a node said that it had none."""
    signs = [error for error in history.of("error") if error["status"] in FULL]
    signs += [status for status in history.of("status") if re.search("is full|No space", status.get("waiting") or "")]
    stretches = []
    for start, end in sorted((sign["start"], sign["end"]) for sign in signs):
        if stretches and start < stretches[-1][1] + 3:
            stretches[-1][1] = max(stretches[-1][1], end)
        else:
            stretches.append([start, end])
    return stretches


def reads_go_on_when_full(history):
    """With memory or disks full and every node running, no 15 s pass without an answer."""
    ends = [answer["end"] for answer in history.of("answer")]
    failures = [pulse["end"] for pulse in history.of("pulse") if not pulse["alive"]]
    for start, end in times_of_fullness(history):
        for last, now in itertools.pairwise([start, *(moment for moment in ends if start < moment < end), end]):
            if now - last > WAIT_S and not any(last - WAIT_S < failure < now for failure in failures):
                yield {"start": last, "end": now}, "no read was answered meanwhile"


def subscribers_can_resume(history):
    """One that was at most 2 s behind can resume, and after a failure has 15 s from when the cluster is ready."""
    statuses, last = history.of("status"), {}
    for event in history.of("changes", "error"):
        if event["kind"] == "changes":
            last[event["client"]] = event
        elif event["status"] in TOO_OLD and (heard := last.get(event["client"])):
            if heard["meaning"] == workload.RATIOS and is_past_a_division_by_zero(history, event, heard["time"]):
                continue
            if history.ceiling(event["end"]) - heard["time"] <= RESUME_BEHIND_MS:
                yield event, f"its last time, {heard['time']}, was at most 2 s behind"
            elif failure := next_failure(statuses, heard["end"]):
                noticed, ready = failure
                fresh = history.floor(noticed) - heard["time"] <= RESUME_BEHIND_MS
                if fresh and noticed < event["end"] < ready + RESUME_S - DELIVERY_S:
                    yield event, f"it had {heard['time']} at the failure, and the cluster was ready at {ready:.1f} s"


def is_past_a_division_by_zero(history, error, after):
    """Whether the error says that the view failed after the subscriber's time, and a price did make it fail then."""
    if workload.RATIOS_ERROR not in error["message"]:
        return False
    times, latest = history.batch_times(), history.ceiling(error["end"])
    return any(
        diff > 0 and price % 16 == 0
        for sent in history.of("sent")
        if sent["table"] == "prices" and after < times.get((sent["client"], sent["seq"]), 0) <= latest
        for _, price, diff in sent["rows"]
    )


def next_failure(statuses, moment):
    """When the first new generation after `moment` was noticed, and the last poll before it was seen ready."""
    generation = max((status["generation"] for status in statuses if status["end"] <= moment), default=math.inf)
    noticed, before = None, moment
    for status in statuses:
        if status["generation"] > generation:
            noticed = noticed or status["end"]
            if status["ready"]:
                return noticed, before
        before = status["start"]
    return None


def service_returns(history):
    """Once faults allow it, service is back within a minute, and in the end every batch is acknowledged.

    They allow it when a quorum runs. After a cold start of five machines or fewer, that may be all of them.
    """
    for event in history.of("service"):
        if not event["returned"]:
            yield event, f"{event['what']} did not come in {event['limit_s']} s"
    times = history.batch_times()
    for sent in history.of("sent"):
        if (sent["client"], sent["seq"]) not in times:
            yield sent, "it was never acknowledged"
    if not history.of("end"):
        yield history.events[-1], "the record stops here, before the last reads"


def no_outage_lasts_a_minute(history):
    """No fault of an audit keeps a quorum away for long, so a longer outage is a recovery that never catches up."""
    firsts = [ack for ack in history.of("ack") if not ack["duplicate"]]
    for last, ack in itertools.pairwise(firsts):
        if ack["end"] - last["end"] > SERVICE_S:
            yield ack, f"nothing new had been acknowledged for {ack['end'] - last['end']:.0f} s"


def a_ready_node_serves(history):
    """A node does not go on saying that it is ready, for 30 s in all, while every subscription to it fails."""
    ready_s, refused, last = collections.Counter(), set(), {}
    for event in history.of("changes", "status", "error"):
        node = event.get("node")
        if event["kind"] == "changes":
            ready_s[node] = 0
            refused.discard(node)
        elif event["kind"] == "error":
            if event["action"] == "subscribe" and event["status"] in OUTAGES:
                refused.add(node)
        else:
            if event["ready"] and node in last and last[node]["ready"]:
                ready_s[node] += min(event["end"] - last[node]["end"], DELIVERY_S)
            last[node] = event
            if node in refused and ready_s[node] > 2 * WAIT_S:
                yield event, "it has long been ready, and has given no subscriber a time"


def a_calm_cluster_keeps_time(history):
    """With no faults and no writes, no generation starts, and each subscriber gets a time every second."""
    for calm in history.of("calm"):
        during = [event for event in history.of("changes", "status") if calm["start"] < event["end"] < calm["end"]]
        if len({event["generation"] for event in during if event["kind"] == "status"}) > 1:
            yield calm, "a generation started"
        for name in calm["subscribers"]:
            if (times := sum(event["client"] == name for event in during)) < calm["end"] - calm["start"] - DELIVERY_S:
                yield calm, f"{name} got {times} times"


def no_node_dies_by_itself(history):
    for death in history.of("death"):
        yield death, "no fault had ended it"


def every_client_was_served(history):
    """A record in which some client never got anything proves nothing about that client."""
    served = {event["client"] for event in history.events if is_success(event)}
    for client, error in {error["client"]: error for error in history.of("error")}.items():
        if client not in served:
            yield error, "this client only ever got errors"


CHECKS = [
    errors_are_documented,
    no_request_hangs,
    refusals_need_a_failure,
    full_memory_is_full_of_data,
    reads_go_on_when_full,
    subscribers_can_resume,
    service_returns,
    no_outage_lasts_a_minute,
    a_ready_node_serves,
    a_calm_cluster_keeps_time,
    no_node_dies_by_itself,
    every_client_was_served,
]
