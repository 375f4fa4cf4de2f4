"""Clients that stay with one thing through several failures: a view that is slow to build, an error, a long silence."""

from . import workload
from .client import HASTY_S, PATIENT_S
from .readers import Subscriber
from .writers import WINDOW, Builder, Producer

# Long enough for a checkpoint and a few failures.
VIEW_LIFE_S = 20
# What `--producer-idle-seconds` should be. No outage of a run is twice as long, so the busy producers are never trimmed.
PRODUCER_IDLE_S = 25


class PersistentBuilder(Builder):
    """Creates a view of a large table however often that is interrupted, and goes on reading it."""

    def step(self):
        if not self.drop_all() or self.stopping.is_set():
            return
        self.number += 1
        name = f"new_large_{self.number}"
        query, meaning = workload.new_large_view(self.number)
        self.undropped.append(("MATERIALIZED VIEW", name))
        while not self.alter(f"CREATE MATERIALIZED VIEW IF NOT EXISTS {name} AS {query}"):
            if self.stopping.wait(0.2):
                return
            self.node = self.choose_node()
        until = self.record.now() + self.random.uniform(2, VIEW_LIFE_S)
        while self.record.now() < until and not self.stopping.wait(0.5):
            self.node = self.choose_node()
            # A read may wait for as long as the build takes.
            self.ask(f"SELECT * FROM {name}", meaning, HASTY_S)


class RatiosSubscriber(Subscriber):
    """Follows the view that fails half of the time. No time at which it fails may be delivered."""

    def __init__(self, name, record, nodes, seed):
        super().__init__(name, record, nodes, seed, "ratios")

    def note(self, kind, **fields):
        if kind == "error" and workload.RATIOS_ERROR in fields["message"]:
            fields["expected"] = fields["status"]
            self.time = None
        super().note(kind, **fields)


class IdleProducer(Producer):
    """Sends a few equal batches, falls silent, perhaps until its record is trimmed, and sends them again."""

    def __init__(self, name, record, nodes, seed):
        super().__init__(name, record, nodes, seed, "tally", workload.tally(None, None), 0)
        self.drawn_s = None

    def step(self):
        if not self.unanswered:
            self.drawn_s = self.record.now()
            self.draw()
        with self.attempt("write"), self.stream(PATIENT_S) as (writer, acks):
            self.exchange(writer, acks, list(self.unanswered))
        if self.unanswered or self.seq % WINDOW:
            return
        # A record is trimmed after two to three idle times, if its node runs for long enough.
        self.stopping.wait(self.random.uniform(1, 5) * PRODUCER_IDLE_S)
        self.repeat_all()

    def repeat_all(self):
        """Each is a duplicate. All but the last may be too old instead, once the producer has been idle."""
        for seq, batch in self.answered:
            self.node = self.choose_node()
            may_be_forgotten = seq < self.seq and self.record.now() - self.drawn_s >= PRODUCER_IDLE_S
            expected = "FAILED_PRECONDITION" if may_be_forgotten else None
            with self.attempt("write", expected=expected), self.stream(PATIENT_S) as (writer, acks):
                self.exchange(writer, acks, [(seq, batch)])
        self.ask_what_is_saved()
