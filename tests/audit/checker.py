"""Checks a record against every promise. It needs nothing but the record."""

import collections
import dataclasses
import itertools
import json

from . import alters, commands, event_time, keys, lists, liveness, lookups, migrations, routes, safety, sinks, sources
from .history import History

PARTS = safety, keys, lookups, lists, alters, routes, event_time, sources, migrations, sinks, commands, liveness
CHECKS = [each for part in PARTS for each in part.CHECKS]
REPORTED_FOR_EACH_CHECK = 5


@dataclasses.dataclass
class Violation:
    check: str
    event: dict
    reason: str

    def __str__(self):
        brief = {name: value for name, value in self.event.items() if name != "rows"}
        return f"{self.check}: {self.reason}\n    {json.dumps(brief)}"


def check(events):
    """The first few violations of each promise."""
    history = History(events)
    return [
        Violation(each.__name__, event, reason)
        for each in CHECKS
        for event, reason in itertools.islice(each(history), REPORTED_FOR_EACH_CHECK)
    ]


def summarize(events):
    """How much a record saw."""
    history = History(events)
    acks, seen = history.of("ack"), history.of("answer", "changes")
    statuses, weights = history.of("status"), history.of("weight")
    full = liveness.times_of_fullness(history)
    gaps = [(round(b["end"] - a["end"], 1), round(a["end"])) for a, b in itertools.pairwise(acks)]
    return {
        "seconds": round(events[-1]["end"]),
        "updates": sum(sent["updates"] for sent in history.of("sent")),
        "batches": len(history.of("sent")),
        "duplicates": sum(ack["duplicate"] for ack in acks),
        "transactions": dict(collections.Counter(each["outcome"] for each in history.of("transaction"))),
        "increments": dict(collections.Counter(each["outcome"] for each in history.of("increment"))),
        "claims": dict(collections.Counter(each["outcome"] for each in history.of("claim"))),
        "lookups": len(history.of("lookup", "probe")),
        "appends": dict(collections.Counter(each["outcome"] for each in history.of("append"))),
        "views replaced": len(history.of("replaced")),
        "writes for sources": len(history.of("upstream")),
        "upstream migrations": sum(bool(each.get("migration")) for each in history.of("upstream")),
        "sinks' times": sum("sink" in event or "announced" in event for event in seen),
        "backups and dumps": len(history.of("backup")),
        "restores": len({event["time"] for event in history.of("restored")}),
        "faults": dict(collections.Counter(fault["what"].split()[0] for fault in history.of("fault"))),
        "answers": len(history.of("answer")),
        "subscribers' times": len(history.of("changes")),
        "distinct times": len({event["time"] for event in seen}),
        "generations": len({status["generation"] for status in statuses}),
        "coordinators": len({status["coordinator"] for status in statuses} - {None}),
        "most members": max(len(status["up"]) for status in statuses),
        "most hot keys": max(status["hot_keys"] for status in statuses),
        "most stored updates": max(sum(status["stored_updates"]) for status in statuses),
        "most cold bytes": max(status.get("cold_bytes", 0) for status in statuses),
        "new views read": len({answer["sql"] for answer in history.of("answer") if answer["client"] == "builder"}),
        "large new views read": len({each["sql"] for each in history.of("answer") if "new_large" in each["sql"]}),
        "repeats that were too old": sum(
            (error["action"], error["status"]) == ("write", "FAILED_PRECONDITION") for error in history.of("error")
        ),
        "seconds full": round(sum(end - start for start, end in full)),
        "answers while full": sum(start < each["end"] < end for start, end in full for each in history.of("answer")),
        "a guest's reads": len(history.of("guest")),
        "peak share of memory": max((round(w["peak_bytes"] / w["limit_bytes"], 2) for w in weights), default=None),
        "longest gaps between acknowledgements (seconds, from)": sorted(gaps, reverse=True)[:5],
        "errors": dict(collections.Counter(error["status"] for error in history.of("error"))),
    }
