"""Cursors that outlive an error."""

import contextlib
import socket
import struct
import time

import pytest

ROWS = 40_000


class Wire:
    """The simple protocol by hand, so that the client can be slow to read."""

    def __init__(self, node):
        self.socket = socket.create_connection((node.host, node.port))
        self.file = self.socket.makefile("rb")
        body = struct.pack("!i", 196608) + b"user\0deltrie\0database\0deltrie\0\0"
        self.socket.sendall(struct.pack("!i", len(body) + 4) + body)
        self.answer()

    def answer(self):
        """The number of rows, or the error. As in libpq, rows that came before an error are dropped."""
        rows, error = 0, None
        while True:
            tag, length = struct.unpack("!ci", self.file.read(5))
            body = self.file.read(length - 4)
            rows += tag == b"D"
            error = body if tag == b"E" else error
            if tag == b"Z":
                return error or rows

    def run(self, text, pause=0):
        self.socket.sendall(b"Q" + struct.pack("!i", len(text) + 5) + text.encode() + b"\0")
        time.sleep(pause)
        return self.answer()


@pytest.mark.parametrize("hold", [True, False], ids=["with_hold", "savepoint"])
def test_a_cursor_skips_no_rows_after_a_fetch_that_timed_out(cluster, hold):
    """Drivers drop the rows that came before an error, so the cursor can't go on."""
    node = cluster[0]
    node.sql("CREATE TABLE t (k INT PRIMARY KEY)")
    node.sql(f"INSERT INTO t SELECT generate_series(1, {ROWS})")
    wire = Wire(node)
    with contextlib.closing(wire.socket):
        query = "SELECT k, repeat(md5(k::text), 20) FROM t"
        opening = "DECLARE c CURSOR WITH HOLD FOR {}" if hold else "BEGIN; DECLARE c CURSOR FOR {}; SAVEPOINT s"
        assert wire.run(opening.format(query)) == 0
        wire.run("SET statement_timeout = '1s'")
        first = wire.run("FETCH ALL FROM c", pause=2)
        assert b"57014" in first
        assert wire.run("SET statement_timeout = 0" if hold else "ROLLBACK TO s") == 0
        assert isinstance(wire.run("FETCH ALL FROM c"), bytes)
