"""A record, indexed for the checks."""

import bisect
import collections
import itertools
import math

from . import workload


class History:
    def __init__(self, events):
        self.events, self._kinds = events, collections.defaultdict(list)
        for event in events:
            self._kinds[event["kind"]].append(event)
        seen = self.of("ack", "answer", "changes")
        self._ends = [event["end"] for event in seen]
        self._floors = list(itertools.accumulate((event["time"] for event in seen), max))
        reads = sorted((began(event), event["time"]) for event in self.of("answer") if "as_of" not in event)
        self._starts, self._ceilings = [start for start, _ in reads], [time for _, time in reads]

    def of(self, *kinds):
        return sorted((event for kind in kinds for event in self._kinds[kind]), key=lambda event: event["end"])

    def floor(self, moment):
        """The latest time that any client had seen before `moment`."""
        index = bisect.bisect_left(self._ends, moment)
        return self._floors[index - 1] if index else 0

    def ceiling(self, moment):
        """A time that the cluster had not passed at `moment`."""
        index = bisect.bisect_right(self._starts, moment)
        return self._ceilings[index] if index < len(self._ceilings) else math.inf

    def readings(self, meaning):
        """Each answer with that meaning, and each subscriber's sum, in order of time: the event, and a list of rows."""
        sums = {}
        events = [event for event in self.of("answer", "changes") if event["meaning"] == meaning]
        for event in sorted(events, key=lambda event: event["time"]):
            # A row whose count is negative is listed twice, which no check of a view with unique rows lets pass.
            yield event, [row for row, count in contents(sums, event).items() for _ in range(count if count > 0 else 2)]

    @staticmethod
    def is_of_the_present(event):
        return event["kind"] == "answer" and "as_of" not in event

    def batch_times(self):
        """From producer and number to the time in its first acknowledgement."""
        return {(ack["client"], ack["seq"]): ack["time"] for ack in reversed(self.of("ack"))}

    def receipt_times(self):
        """From each receipt to the earliest time at which anyone saw it. SQL does not say when a commit took effect."""
        times = {}
        for event in self.of("answer", "changes"):
            if event["meaning"] == workload.VIEWS["bank"]:
                for part, receipt, *_ in event["rows"]:
                    if part == workload.RECEIPT_PART:
                        times[receipt] = min(event["time"], times.get(receipt, math.inf))
        return times


def contents(sums, event):
    """From row to count: an answer, or a subscriber's sum after these changes. `sums` keeps each subscriber's."""
    if event["kind"] == "answer":
        return dict(collections.Counter(map(tuple, event["rows"])))
    if event["snapshot"]:
        sums[event["client"]] = {}
    held = sums.setdefault(event["client"], {})
    for *row, diff in event["rows"]:
        if count := held.pop(tuple(row), 0) + diff:
            held[tuple(row)] = count
    return held


def began(answer):
    """When the request that chose an answer's time began. In a transaction, that is the first read."""
    return answer.get("fixed", answer["start"])
