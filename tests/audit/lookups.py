"""Prepared lookups by the short path, on connections that outlast a pause or a cut, and the check that none is stale."""

import contextlib
import math
import re

from . import workload
from .client import PATIENT_S, Client, deadline, hang_up

CONNECTION_S = 10
# By the numbers that their rows have.
PRODUCERS = {index: name for index, (name, (table, *_)) in enumerate(workload.PRODUCERS.items()) if table == "entries"}


class Prober(Client):
    """Looks up the counter rows, which say how many batches of each producer have taken effect."""

    def step(self):
        until = self.record.now() + self.random.uniform(1, CONNECTION_S)
        sql = "SELECT producer, seq FROM entries WHERE account = %s"
        with self.attempt("read"), contextlib.closing(self.nodes.postgres(self.node)) as connection:
            while self.record.now() < until and not self.stopping.wait(0.03):
                self.begin()
                with deadline(PATIENT_S, lambda: hang_up(connection)):
                    rows = connection.execute(sql, [workload.COUNTER], prepare=True).fetchall()
                self.note("probe", rows=rows)
        counts = re.findall(rb"^deltrie_lookups_total\S* (\d+)", self.nodes.get(self.node, "/metrics") or b"", re.MULTILINE)
        if any(map(int, counts)):
            self.record.meet("the short path")


def lookups_are_of_one_recent_time(history):
    """Some one time has just those batches, and it is no older than any that had been seen when the lookup began."""
    times = history.batch_times()
    sent = {(event["client"], event["seq"]): event["end"] for event in history.of("sent")}
    for probe in history.of("probe"):
        found = dict(probe["rows"])
        batches = [(name, found.get(index, 0)) for index, name in PRODUCERS.items()]
        earliest = max(history.floor(probe["start"]), *(times.get(batch, 0) for batch in batches))
        superseded = min(times.get((name, seq + 1), math.inf) for name, seq in batches)
        if len(found) < len(probe["rows"]):
            yield probe, f"a producer has two counters in {probe['rows']}"
        elif any(seq and sent.get((name, seq), math.inf) > probe["end"] for name, seq in batches):
            yield probe, f"not all of {batches} had been sent"
        elif superseded <= earliest:
            yield probe, f"it must be of {earliest} or later, but {batches} were not the last from {superseded} on"


CHECKS = [lookups_are_of_one_recent_time]
