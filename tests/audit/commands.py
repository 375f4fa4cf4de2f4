"""Clients that run `deltrie backup`, `dump` and `load`, and their checks.

What a restored cluster answers is recorded as a read of the time at which it was saved, and checked as any other.
"""

import bisect
import itertools
import json
import re
import shutil
import subprocess

from pyarrow import ArrowException, flight

from . import migrations, workload
from .client import rows_of, ticket
from .liveness import SERVICE_S
from .writers import Administrator

COMMAND_S = 180
LINES = 50_000
DEFINITIONS = ["CREATE TABLE loaded (file INTEGER, n INTEGER)"]


class Operator(Administrator):
    """Runs `program`, and keeps its files in `folder`."""

    def __init__(self, name, record, nodes, seed, tables, program, folder):
        super().__init__(name, record, nodes, seed, tables)
        self.program = program
        self.folder = folder
        self.number = 0
        # From each time that has been saved to the arguments that bring it back.
        self.saved = {}

    def command(self, *arguments, seconds=COMMAND_S):
        """Its output, if it succeeded."""
        self.begin()
        command = [self.program, *arguments, "--at", self.node]
        try:
            done = subprocess.run(command, capture_output=True, text=True, timeout=seconds, check=False)
        except subprocess.TimeoutExpired:
            if seconds == COMMAND_S:
                self.record.add("error", self.name, action="command", status="hung", message=arguments[0])
            return None
        if done.returncode and not self.excuses(done.stderr):
            status = f"exit {done.returncode}"
            self.record.add("error", self.name, start=self.start_s, action="command", status=status, message=done.stderr[-400:])
        return None if done.returncode else done.stdout + done.stderr

    def excuses(self, _message):
        return False

    def has_saved(self, time, *arguments):
        self.saved[time] = arguments
        self.record.add("backup", self.name, start=self.start_s, time=time, outcome="committed")


class Archivist(Operator):
    def step(self):
        if output := self.command("backup", self.folder / "backup"):
            time = int(re.search(r"time (\d+)", output)[1])
            self.has_saved(time, "restore", self.folder / "backup", "--time", time)
        self.stopping.wait(self.random.uniform(1, 30 if output else 2))


class Dumper(Operator):
    """Keeps only its last whole dump."""

    def step(self):
        self.number += 1
        dump = self.folder / f"dump-{self.number}"
        with self.tables:
            self.command("dump", dump)
        if (dump / "dump.json").exists():
            for _, old in self.saved.values():
                shutil.rmtree(old)
            self.saved.clear()
            self.has_saved(json.loads((dump / "dump.json").read_text())["time"], "load", dump)
        else:
            shutil.rmtree(dump, ignore_errors=True)
        self.stopping.wait(self.random.uniform(30, 90) if self.is_content() else 1)

    def is_content(self):
        return bool(self.saved)


class DumperBesideMigrations(Dumper):
    """A source's migration ends a dump, or keeps it from beginning. Migrations then wait while `overtaken` is set."""

    def __init__(self, *arguments, overtaken):
        super().__init__(*arguments)
        self.overtaken = overtaken

    def command(self, *arguments):
        self.is_excused = False
        output = super().command(*arguments)
        self.overtaken.set() if self.is_excused else self.overtaken.clear()
        return output

    def is_content(self):
        return super().is_content() and not self.is_excused

    def excuses(self, message):
        self.is_excused = bool(re.search("a table was created or dropped|can't be read together with|cannot dump shop", message))
        return self.is_excused


class Loader(Operator):
    """Kills a load, runs it again until it succeeds, and counts its rows. Then it deletes them."""

    def step(self):
        self.number += 1
        path = self.folder / "rows.csv"
        path.write_text("file,n\n" + "".join(f"{self.number},{n}\n" for n in range(LINES)))
        limits_s = itertools.chain([self.random.uniform(0.05, 0.5)], itertools.repeat(COMMAND_S))
        while self.command("load", path, "--table", "loaded", seconds=next(limits_s)) is None:
            if self.stopping.wait(0.3):
                return
            self.node = self.choose_node()
        sql = f"SELECT count(*), count(DISTINCT n) FROM loaded WHERE file = {self.number}"
        self.ask(sql, f"SELECT {LINES}, {LINES}")
        self.insist(f"DELETE FROM loaded WHERE file <= {self.number}")
        self.stopping.wait(self.random.uniform(1, 20))


def record_restored(record, nodes, node, time, questions):
    """Asks a node of a new cluster, which has been given what was saved at `time`."""
    with nodes.flight(node) as client:
        for sql, meaning in questions.items():
            # The new cluster has its own clock.
            if "{time}" in meaning:
                continue
            try:
                rows = rows_of(client.do_get(ticket(sql=sql), nodes.call(SERVICE_S)).read_all())
            except ArrowException as error:
                # A table that was behind stays so, since its source is paused.
                if not migrations.is_behind(sql, str(error)):
                    raise
            else:
                record.add("answer", "restored", start=record.now(), sql=sql, meaning=meaning, time=time, as_of=time, rows=rows)
        for producer in workload.PRODUCERS:
            (reply,) = client.do_action(flight.Action("producer", json.dumps({"producer": producer}).encode()))
            record.add("restored", "restored", time=time, producer=producer, seq=json.loads(reply.body.to_pybytes())["seq"])


def backups_have_what_was_acknowledged(history):
    """A backup or a dump is of a time after every write before it, and knows each producer's last batch at that time."""
    acks = history.of("ack")
    ends = [ack["end"] for ack in acks]
    latest = [0, *itertools.accumulate((ack["time"] for ack in acks), max)]
    for backup in history.of("backup"):
        if backup["time"] < (due := latest[bisect.bisect_left(ends, backup["start"])]):
            yield backup, f"a write at {due} had been acknowledged"
    times = history.batch_times()
    for event in history.of("restored"):
        saved = [seq for (name, seq), time in times.items() if name == event["producer"] and time <= event["time"]]
        if event["seq"] != max(saved, default=0):
            yield event, f"its last batch was number {max(saved, default=0)}"


CHECKS = [backups_have_what_was_acknowledged]
