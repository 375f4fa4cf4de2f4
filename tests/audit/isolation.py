"""Transactions whose writes depend on what they read, so that they are right only if they are isolated."""

import contextlib

from . import workload
from .client import DISCONNECTED, Client

# Far above the receipts of all other transactions, so that a filter tells the two apart.
FIRST_TICKET = 1_000_000_000


class Isolated(Client):
    """Runs `read_and_write` at one of `levels`. That gives the fields of the transaction's event."""

    pause_s = 0.4

    def __init__(self, name, record, nodes, seed, receipts):
        super().__init__(name, record, nodes, seed)
        self.receipts = receipts

    def step(self):
        receipt = next(self.receipts)
        level = self.random.choice(self.levels)
        event = {"start": self.record.now(), "receipt": receipt, "level": level, "statements": [], "outcome": "refused"}
        with self.attempt("transaction"), contextlib.closing(self.nodes.postgres(self.node)) as connection:
            self.execute(connection, f"BEGIN ISOLATION LEVEL {level}")
            event |= self.read_and_write(connection)
            event["statements"].append(f"INSERT INTO receipts VALUES ({receipt})")
            self.execute(connection, event["statements"][-1])
            event["outcome"] = "in doubt"
            self.execute(connection, "COMMIT")
            event["outcome"] = "committed"
        if self.failure not in (None, DISCONNECTED, "40003"):
            event["outcome"] = "refused"
        self.record.add("transaction", self.name, **event)


class Transferrer(Isolated):
    """Works out new balances itself. The record has the amounts that it moved, so a lost update shows."""

    levels = ("REPEATABLE READ", "SERIALIZABLE")

    def read_and_write(self, connection):
        amount = self.random.randrange(1, 50)
        statements = []
        for table, change in (("checking", -amount), ("savings", amount)):
            where = f"WHERE owner = {self.random.randrange(workload.OWNERS)}"
            ((balance,),) = self.execute(connection, f"SELECT balance FROM {table} {where}")
            self.execute(connection, f"UPDATE {table} SET balance = {balance + change} {where}")
            statements.append(f"UPDATE {table} SET balance = balance + ({change}) {where}")
        return {"statements": statements}


class TicketTaker(Isolated):
    """Counts the tickets and adds one. Two of these change no row in common, so only serializability orders them."""

    levels = ("SERIALIZABLE",)

    def read_and_write(self, connection):
        ((counted,),) = self.execute(connection, f"SELECT count(*) FROM receipts WHERE receipt >= {FIRST_TICKET}")
        self.stopping.wait(self.random.choice([0, 0.3]))
        return {"counted": counted}
