"""What the answers should be: SQLite, given only what clients sent, runs each query from scratch."""

import collections
import sqlite3

from . import workload

REMEMBERED_BATCHES = 1024


class Reference:
    def __init__(self):
        self.db, self.answers = sqlite3.connect(":memory:", isolation_level=None), {}
        # A bag's row is stored once for each count, so that plain SQL has the right meaning.
        self.rowids = collections.defaultdict(list)
        for name, (columns, _) in workload.TABLES.items():
            self.db.execute(f"CREATE TABLE {name} ({'lot, n, total' if name == 'bulk' else columns})")
        self.run(workload.OPENING)

    def run(self, statements):
        self.answers.clear()
        for statement in statements:
            self.db.execute(statement)

    def apply(self, table, rows):
        self.answers.clear()
        if table == "prices":
            for account, price, diff in rows:
                self.db.execute("DELETE FROM prices WHERE account = ?", [account])
                if diff > 0:
                    self.db.execute("INSERT INTO prices VALUES (?, ?)", [account, price])
            return
        for *row, diff in sorted(rows, key=lambda row: -row[-1]):
            rowids = self.rowids[table, *row]
            if diff > 0:
                rowids.append(
                    self.db.execute(f"INSERT INTO {table} VALUES ({','.join('?' * len(row))})", row).lastrowid
                )
            elif rowids:
                self.db.execute(f"DELETE FROM {table} WHERE rowid = ?", [rowids.pop()])

    def answer(self, meaning):
        """From row to count."""
        if meaning not in self.answers:
            sql = "SELECT * FROM bulk" if meaning == workload.LOTS else meaning
            self.answers[meaning] = dict(collections.Counter(self.db.execute(sql)))
        return self.answers[meaning]


def stored_updates_allowed(events):
    """Three times all live records. Only `bulk` and the producers' numbers are counted, which is strict."""
    sent = [event for event in events if event["kind"] == "sent"]
    bulk = sum(rows * diff for event in sent if event["table"] == "bulk" for _, rows, _, diff in event["rows"])
    return 3 * (bulk + sum(event["seq"] <= REMEMBERED_BATCHES for event in sent))
