"""One cluster under attack, with a load beside it whose waits are measured and whose rows are checked."""

import collections
import itertools
import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psycopg
import pyarrow as pa
from harness import Cluster, Producer, deltrie

from . import attacks, statements

MIB = 1 << 20
MEMORY_MIB = 512
LOAD_KEYS = 20_000
LOAD_BATCH_ROWS = 500
LOAD_PAUSE_S = 0.02
LOAD = """
    CREATE TABLE events (id BIGINT PRIMARY KEY, seq BIGINT);
    CREATE MATERIALIZED VIEW latest AS SELECT id % 10 AS lane, max(seq) AS seq FROM events GROUP BY 1"""
USERS = f"""
    CREATE USER reader PASSWORD '{attacks.PASSWORD}'; GRANT READ TO reader;
    CREATE USER writer PASSWORD '{attacks.PASSWORD}'; GRANT WRITE TO writer"""


class Trial:
    """Three nodes in `folder`, where `attacks.jsonl` records each attack as it begins and as it ends."""

    def __init__(self, folder, seed, users=("reader", "reader", "writer")):
        self.folder, self.seed, self.users = folder, seed, users
        self.over = threading.Event()
        self.outcomes = collections.Counter()
        self.longest_s = collections.defaultdict(float)
        self.peaks_mib = []
        self.failures = []

    def run(self, seconds):
        self.folder.mkdir(parents=True, exist_ok=True)
        deltrie("credentials", "--dir", keys := self.folder / "credentials")
        self.cluster = Cluster(self.folder, workers=1, flags=["--memory", f"{MEMORY_MIB}MiB"], credentials=keys)
        try:
            self.cluster.wait_ready()[0].sql(";".join([USERS, LOAD, attacks.TABLES, statements.TABLES]))
            self.attack_for(seconds)
        finally:
            self.over.set()
            self.cluster.stop()
        return self

    def attack_for(self, seconds):
        generation = self.cluster[0].status()["generation"]
        with open(self.folder / "attacks.jsonl", "w", buffering=1) as self.record, ThreadPoolExecutor(16) as pool:
            tasks = [pool.submit(self.produce), pool.submit(self.look_up)]
            tasks += [pool.submit(self.attack, user, lane) for lane, user in enumerate(self.users)]
            end = time.monotonic() + seconds
            try:
                while time.monotonic() < end and not any(task.done() for task in tasks):
                    time.sleep(0.2)
                    self.cluster.check_alive()
            finally:
                self.over.set()
        self.cluster.check_alive()
        for task in tasks:
            task.result()
        self.peaks_mib = self.weigh()
        if max(self.peaks_mib) > MEMORY_MIB:
            self.failures.append(f"a node passed its limit of {MEMORY_MIB} MiB")
        self.generations = self.cluster[0].status()["generation"] - generation

    def weigh(self):
        return [node.peak_memory_bytes() // MIB for node in self.cluster.nodes if not node.has_died()]

    def waited(self, what, began):
        seconds = time.monotonic() - began
        self.longest_s[what] = max(self.longest_s[what], seconds)
        if seconds > 1 and what in ("acknowledgement", "lookup"):
            self.note(waited=what, seconds=round(seconds, 1))

    def note(self, **fields):
        self.record.write(json.dumps({"at": round(time.time(), 1), **fields}) + "\n")

    def produce(self):
        node = self.cluster[0]
        options = attacks.User("writer", node, None).flight_options()
        with Producer(node, "events", options=options) as producer:
            for seq in itertools.count(1):
                ids = (np.arange(LOAD_BATCH_ROWS) + seq * LOAD_BATCH_ROWS) % LOAD_KEYS
                began = time.monotonic()
                producer.write(seq, {"id": ids, "seq": np.full(LOAD_BATCH_ROWS, seq)})
                self.waited("acknowledgement", began)
                if self.over.wait(LOAD_PAUSE_S):
                    break
        if (found := node.sql("SELECT seq FROM latest")) != [(seq,)] * 10:
            self.failures.append(f"batch {seq} was acknowledged, but its view has {found}")

    def look_up(self):
        with self.cluster[1].connect() as connection:
            for key in itertools.cycle(range(1, 1000)):
                began = time.monotonic()
                assert connection.execute("SELECT b FROM notes WHERE a = %s", [key]).fetchall() == [(key % 100,)]
                self.waited("lookup", began)
                if self.over.wait(LOAD_PAUSE_S):
                    break

    def attack(self, name, lane):
        for number in itertools.count():
            if self.over.is_set():
                return
            case = f"{self.seed}/{lane}/{number}"
            draw = random.Random(case)
            maker, query = statements.query(draw)
            way, node = draw.choice(attacks.BY_USER[name]), draw.randrange(len(self.cluster.nodes))
            self.note(case=case, way=way.__name__, maker=maker, node=node, bytes=len(query), query=query[:300])
            began = time.monotonic()
            outcome, message = attempt(way, attacks.User(name, self.cluster[node], draw), query)
            self.outcomes[outcome] += 1
            if way in (attacks.run, attacks.explain, attacks.write):
                self.waited("hostile statement", began)
            seconds = round(time.monotonic() - began, 1)
            self.note(case=case, outcome=outcome, message=message[:200], seconds=seconds, peaks_mib=self.weigh())

    def report(self):
        outcomes = ", ".join(f"{count} {outcome}" for outcome, count in self.outcomes.most_common())
        return [
            f"{self.outcomes.total()} attacks: {outcomes}",
            f"peak memory of {MEMORY_MIB} MiB: {self.peaks_mib}; new generations: {self.generations}",
            *(f"longest {what}: {seconds:.2f} s" for what, seconds in sorted(self.longest_s.items())),
            *self.failures,
        ]


def attempt(way, user, query):
    """What came of an attack, and the message if it was refused."""
    try:
        way(user, query)
        return "answered or left", ""
    except psycopg.Error as error:
        return error.sqlstate or "cut off", str(error)
    except (pa.ArrowException, EOFError) as error:
        return "ended in Flight", str(error)
