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


def began(answer):
    """When the request that chose an answer's time began. In a transaction, that is the first read."""
    return answer.get("fixed", answer["start"])
