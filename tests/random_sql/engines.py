"""Connections that give answers as the text on the wire, and a PostgreSQL server of the tester's own."""

import contextlib
import glob
import os
import re
import select
import shutil
import signal
import subprocess
import tempfile
import time
from dataclasses import dataclass, field
from decimal import Decimal
from pathlib import Path

from harness import eventually
from psycopg import OperationalError, pq

PATIENCE_SECONDS = 60
NUMERIC, REAL, DOUBLE, TEXT, VARCHAR, INTERVAL = 1700, 700, 701, 25, 1043, 1186
# Clients are told of one type of text, also in arrays and for enums.
FIRST_USER_OID = 16384
AS_TEXT = {VARCHAR: TEXT, 1015: 1009}


class Lost(Exception):
    """The engine hung, or the connection broke."""


@dataclass
class Answer:
    rows: list = field(default_factory=list)
    types: tuple = ()
    code: str | None = None
    message: str = ""


def _seconds(interval):
    """How long a printed interval is, if a month has 30 days."""
    days = sum(int(n) * {"y": 360, "m": 30, "d": 1}[unit] for n, unit in re.findall(r"(-?\d+) ([ymd])", interval))
    sign, hours, minutes, seconds = (re.findall(r"(-?)(\d+):(\d+):(.+)", interval) or [("", 0, 0, 0)])[0]
    return days * 86400 + (-1 if sign else 1) * (int(hours) * 3600 + int(minutes) * 60 + Decimal(seconds))


def _text(value, type):
    """Equal numbers, and equal intervals, have equal texts."""
    if value is None:
        return "NULL"
    text = value.decode()
    if type == INTERVAL:
        return f"{_seconds(text):.6f} seconds"
    if type == NUMERIC and "." in text:
        return text.rstrip("0").rstrip(".")
    return repr(float(text) + 0).removesuffix(".0") if type in (REAL, DOUBLE) else text or "(empty)"


class Connection:
    def __init__(self, address):
        self.address, self.wire = address, pq.PGconn.connect(address.encode())
        if self.wire.status != pq.ConnStatus.OK:
            raise OperationalError(self.wire.get_error_message())

    def send(self, statement, parameters=()):
        """A parameter is the number of its type, and its text."""
        if parameters:
            texts = [None if text is None else text.encode() for _, text in parameters]
            self.wire.send_query_params(statement.encode(), texts, [type for type, _ in parameters])
        else:
            self.wire.send_query(statement.encode())

    def receive(self):
        """The next result, or `None` after the last."""
        deadline = time.monotonic() + PATIENCE_SECONDS
        try:
            while self.wire.is_busy():
                if not select.select([self.wire.socket], [], [], max(deadline - time.monotonic(), 0))[0]:
                    raise Lost(f"no answer in {PATIENCE_SECONDS} s")
                self.wire.consume_input()
        except OperationalError as error:
            raise Lost("the connection broke") from error
        if (result := self.wire.get_result()) is None:
            return None
        if result.status == pq.ExecStatus.FATAL_ERROR:
            code, message = map(result.error_field, (pq.DiagnosticField.SQLSTATE, pq.DiagnosticField.MESSAGE_PRIMARY))
            if not code:
                raise Lost("the connection broke")
            return Answer(code=code.decode(), message=message.decode())
        types = [result.ftype(column) for column in range(result.nfields)]
        rows = [
            tuple(_text(result.get_value(row, column), type) for column, type in enumerate(types))
            for row in range(result.ntuples)
        ]
        return Answer(rows, tuple(TEXT if type >= FIRST_USER_OID else AS_TEXT.get(type, type) for type in types))

    def run(self, statement, parameters=()):
        self.send(statement, parameters)
        return list(iter(self.receive, None))[-1]

    def must(self, statement):
        answer = self.run(statement)
        assert not answer.code, f"{statement}: {answer.message}"
        return answer.rows

    def close(self):
        self.wire.finish()


def connect(node):
    return Connection(f"host={node.host} port={node.port} user=deltrie dbname=deltrie")


def postgres_programs():
    """The folder of PostgreSQL's server, if it is installed. Debian keeps it off the path."""
    found = shutil.which("initdb") or max(glob.glob("/usr/lib/postgresql/*/bin/initdb"), default=None)
    return found and Path(found).resolve().parent


@contextlib.contextmanager
def postgres():
    """The address of a new server, which sorts text by bytes and keeps time in UTC."""
    # It refuses to run as root.
    user = "nobody" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory(prefix="postgres-") as folder:
        if user:
            shutil.chown(folder, user)
        programs, quiet = postgres_programs(), {"user": user, "cwd": folder, "stdout": subprocess.DEVNULL}
        setup = ["--no-sync", "--auth=trust", "--username=postgres", "--encoding=UTF8", "--locale=C"]
        subprocess.run([programs / "initdb", *setup, "--lc-ctype=C.UTF-8", "data"], check=True, **quiet)
        settings = ["listen_addresses=", f"unix_socket_directories={folder}", "fsync=off", "jit=off", "timezone=UTC"]
        settings.append("max_wal_size=64MB")
        command = [programs / "postgres", "-D", "data", *(f"--{setting}" for setting in settings)]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL, **quiet) as server:
            try:
                address = f"host={folder} user=postgres dbname=postgres"
                eventually(lambda: Connection(address), what="PostgreSQL").close()
                yield address
            finally:
                server.send_signal(signal.SIGQUIT)
