"""The record: one line of JSON for each thing that a client sent or got, in the order in which they ended.

Every event has `kind`, `client` and `end`. One that waited for a node also has `node` and `start`. `start` and `end`
are seconds on the recorder's own monotonic clock; `time` is always a time of the cluster's.

    sent          a batch, before its first attempt: table, seq, rows (each ends in its count), updates
    ack           seq, time, duplicate; and the number that was expected, when the attempt was sent, and if it was the first
    saved         what a node says that a producer's last saved batch is: reply
    accepted      a request that was bad on purpose, and was not refused: expected
    guest         a user with few rights has used one
    transaction   statements, receipt, outcome (committed, refused or in doubt), and any tickets that it counted
    answer        sql, meaning, time, rows, and as_of if the time was chosen
    changes       one time of a subscription, exactly as it came: meaning, time, rows, snapshot, labels
    increment     of a counter: key, outcome (committed, refused or in doubt), and any value that it returned
    claim         an INSERT that races for its primary key: key, token, outcome (those three, or taken)
    lookup        of a counter or a claim: table, key, value
    probe         a prepared lookup of the counter rows: rows
    append        a transaction on two lists: number, keys, begin, looks, outcome
    replacing     a view or a function is about to be replaced: meaning, version. It is `replaced` once that is confirmed
    upstream      a write for a source, before it takes effect: moved or states and migration for PostgreSQL, or part and last for Kafka
    backup        a backup or a dump that is whole: time
    restored      a producer's last number in a cluster that was restored: time, producer, seq
    met           the first sign of a mechanism that answers don't show, such as spilling: what
    waited        a slow SQL statement that succeeded: sql
    error         action, status, message, and after or as_of if the request named a time
    pulse         whether the node's HTTP port answered: alive
    status        the node's /status, shortened
    fault         what was done to the cluster, if the recorder was told
    service       a wait for service while it was due: returned, limit_s
    calm          a stretch with no faults and no writes: subscribers
    end           the last event. `compacted` says whether the recorder waited for compaction

The logs of `keeper.py` may come before the record. Their `end` is on their own machine's clock.

    weight        limit_bytes, peak_bytes, resident_bytes, disk_bytes
    death         the node ended by itself: code
"""

import json
import threading
import time


def is_success(event):
    kinds = ("ack", "answer", "changes", "guest", "probe", "upstream")
    return event["kind"] in kinds or event.get("outcome") == "committed"


class Record:
    def __init__(self, path):
        self._file, self._lock, self._origin = open(path, "w"), threading.Lock(), time.monotonic()
        # The latest time that any client has seen, and for each kind of event the latest start of its request.
        self.time, self.started = 0, {}
        self.served = set()
        self.met = set()

    def now(self):
        return round(time.monotonic() - self._origin, 6)

    def add(self, kind, client, **fields):
        with self._lock:
            event = {"kind": kind, "client": client, "end": self.now(), **fields}
            # The only values that JSON lacks are whole DECIMALs.
            self._file.write(json.dumps(event, separators=(",", ":"), default=int) + "\n")
            self._file.flush()
            if is_success(event):
                self.served.add(client)
            self.time = max(self.time, fields.get("time") or 0)
            # The wait for an acknowledgement may start long after it has arrived, and a duplicate's needs no commit.
            if not fields.get("duplicate"):
                self.started[kind] = max(self.started.get(kind, 0), fields.get("sent", fields.get("start", 0)))

    def meet(self, what):
        """Notes the first sign that the cluster uses some mechanism, which its answers would not show."""
        if what not in self.met:
            self.met.add(what)
            self.add("met", "recorder", what=what)

    def close(self):
        self._file.close()


def load(path):
    with open(path) as lines:
        # The last line of a record that is being written may not be whole.
        return [json.loads(line) for line in lines if line.endswith("\n")]
