"""Clients that try what a cluster must refuse, whatever state a failure has left a node in."""

import contextlib
import copy
import json

import pyarrow.flight as flight

from . import workload
from .client import FAILURES, HASTY_S, Client, ticket
from .writers import Administrator

GUEST, GUEST_PASSWORD = "guest", "may only read, and once could write"
OPENING = [
    f"CREATE USER {GUEST} PASSWORD '{GUEST_PASSWORD}'",
    f"GRANT READ TO {GUEST}",
    f"GRANT WRITE TO {GUEST}",
    f"REVOKE WRITE FROM {GUEST}",
]


class Intruder(Client):
    """Only what gets through is recorded. The guest's reads show that it is refused for the right reason."""

    pause_s = 0.5

    def step(self):
        stranger, guest = self.nodes.signed_in_as("deltrie", "wrong"), self.nodes.signed_in_as(GUEST, GUEST_PASSWORD)
        in_the_clear = copy.copy(self.nodes)
        in_the_clear.authority = None
        attempts = [(self.insert, guest, "a user who may only read"), (self.put, guest, "a user who may only read")]
        for action in (self.select, self.get, self.look):
            attempts += [(action, stranger, "a wrong password"), (action, in_the_clear, "no TLS")]
        action, nodes, who = self.random.choice(attempts)
        self.begin()
        with contextlib.suppress(*FAILURES):
            if action(nodes):
                self.note("accepted", expected=f"a refusal of {action.__name__} with {who}")
        with contextlib.suppress(*FAILURES):
            self.note("guest", read=bool(self.select(guest)))

    def select(self, nodes):
        with contextlib.closing(nodes.postgres(self.node)) as connection:
            return self.execute(connection, "SELECT * FROM grand_total", HASTY_S)

    def insert(self, nodes):
        with contextlib.closing(nodes.postgres(self.node)) as connection:
            self.execute(connection, "INSERT INTO entries VALUES (99, 0, 1, 1)", HASTY_S)
            return True

    def get(self, nodes):
        with nodes.flight(self.node) as client:
            return client.do_get(ticket(sql="SELECT * FROM grand_total"), nodes.call(HASTY_S)).read_all().num_rows

    def put(self, nodes):
        command = flight.FlightDescriptor.for_command(json.dumps({"table": "entries", "producer": self.name}))
        batch = workload.arrow("entries", [(99, 0, 1, 1, 1)])
        with nodes.flight(self.node) as client:
            writer, acks = client.do_put(command, batch.schema, nodes.call(HASTY_S))
            with writer:
                writer.write_with_metadata(batch, b'{"seq": 1}')
                return acks.read() is not None

    def look(self, nodes):
        return nodes.get(self.node, "/status")


class Revoker(Administrator):
    """Takes a right away while its user has a connection open on any node, which must refuse the next write."""

    pause_s = 3
    definitions = ("CREATE TABLE guarded (n INTEGER)", "CREATE USER clerk PASSWORD 'clerk'")

    def step(self):
        if not self.insist("GRANT WRITE TO clerk"):
            return
        node = self.node = self.choose_node()
        clerk = self.nodes.signed_in_as("clerk", "clerk")
        with self.attempt("transaction"), contextlib.closing(clerk.postgres(node)) as connection:
            self.execute(connection, "INSERT INTO guarded VALUES (1)")
            self.note("guest")
            if self.insist("REVOKE WRITE FROM clerk"):
                self.node = node
                with self.attempt("transaction", expected="42501"):
                    self.execute(connection, "INSERT INTO guarded VALUES (2)")
                    self.note("accepted", expected="a refusal of a write after REVOKE")
