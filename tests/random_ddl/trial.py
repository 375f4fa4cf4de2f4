"""Runs a history on a node, copies that in each way, and says how the copies differ from it."""

import contextlib
import re
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import psycopg
from harness import Cluster, deltrie, require
from harness.upstream import programs

from .state import State

WAYS = ("backup", "dump", "pg_dump")
DEFINITIONS = "SELECT name, kind, definition FROM pg_definitions"


class Failure(NamedTuple):
    way: str
    kind: str
    detail: str


def postgres_program(name, node, *arguments):
    require("PostgreSQL 18", programs(18) is not None)
    command = [programs(18) / name, *arguments, f"postgresql://deltrie@{node.address}/deltrie"]
    return subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)


def copy(way, original, target, folder):
    """Gives the last command that it has run."""
    files = folder / f"{way}-files"
    if way == "pg_dump":
        made = postgres_program("pg_dump", original, "--no-owner", "--file", files)
        restore = ["-X", "--echo-errors", "--set", "ON_ERROR_STOP=1", "--file", files]
        # It writes a CHECK that is not enforced as NOT VALID.
        accept = ("-c", "SET unenforced_constraints = accept")
        return made if made.returncode else postgres_program("psql", target, *accept, *restore)
    made = deltrie(way, files, "--at", original.address)
    return made if made.returncode else deltrie("load" if way == "dump" else "restore", files, "--at", target.address)


def differences(way, expected, found):
    for fact in expected | found:
        if expected.get(fact) != found.get(fact):
            return [Failure(way, fact.split(" of ")[0], f"{fact}: {found.get(fact)}, and not {expected.get(fact)}")]
    return []


def as_it_stands(node):
    with node.connect() as db:
        return State(db).contents() | {f"definition of {name}": sql for *name, sql in db.execute(DEFINITIONS)}


def behaviour(node):
    """Its rights, and all its other facts. It writes to the node."""
    with node.connect() as db:
        state = State(db)
        return state.rights(), state.contents() | state.after_writes()


class Trial:
    """`statements` are those that the original has accepted."""

    def __init__(self, ways=WAYS):
        self.ways, self.statements, self.refused, self.failures = ways, [], [], []

    def run(self, history):
        """`history` is given a function that runs a statement, and says whether it was accepted."""
        with tempfile.TemporaryDirectory(prefix="random-ddl-") as folder, contextlib.ExitStack() as started:
            clusters = {}
            for name in ("original", *self.ways):
                clusters[name] = Cluster(Path(folder) / name, nodes=1, workers=1, flags=["--copies", 1])
                started.callback(clusters[name].stop)
            original = clusters["original"].wait_ready()
            with original[0].connect() as db:
                history(lambda statement: self.attempt(db, statement))
            before = as_it_stands(original[0])
            original[0].expect = None
            original[0].restart()
            self.failures += differences("restart", before, as_it_stands(original.wait_ready()[0]))
            has_watermark = any("WATERMARK" in statement for statement in self.statements)
            ways = [way for way in self.ways if way != "pg_dump" or not has_watermark]
            self.compare(original[0], {way: clusters[way].wait_ready()[0] for way in ways}, Path(folder))
        return self

    def replay(self, statements):
        return self.run(lambda attempt: list(map(attempt, statements)))

    def attempt(self, db, statement):
        try:
            db.execute(statement)
        except psycopg.Error as error:
            if not (db.broken or error.sqlstate.startswith("XX")):
                self.refused.append((statement, str(error)))
                return False
            self.failures.append(Failure("history", "internal error", f"{statement}: {error}"))
        self.statements.append(statement)
        return True

    def compare(self, original, copies, folder):
        def through(way):
            done = copy(way, original, copies[way], folder)
            return done, None if done.returncode else behaviour(copies[way])

        with ThreadPoolExecutor() as pool:
            outcomes = dict(zip(copies, pool.map(through, copies), strict=True))
        rights, facts = behaviour(original)
        for way, (done, found) in outcomes.items():
            if done.returncode:
                self.failures.append(Failure(way, "failed", re.sub(r".*WARNING: .*\n", "", done.stderr).strip()))
                continue
            self.failures += differences(way, facts, found[1])
            # Only a backup has users.
            self.failures += differences(way, rights, found[0]) if way == "backup" else []


def shrink(statements, failure):
    """Fewer statements that fail in the same way."""
    ways, size = [way for way in WAYS if way == failure.way], len(statements) // 2
    while size:
        for start in reversed(range(0, len(statements), size)):
            trial = Trial(ways).replay(statements[:start] + statements[start + size :])
            if any(other[:2] == failure[:2] for other in trial.failures):
                statements = trial.statements
        size //= 2
    return statements
