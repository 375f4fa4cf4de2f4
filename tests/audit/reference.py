"""What the answers should be: SQLite, given only what clients sent, runs each query from scratch."""

import collections
import sqlite3

from . import event_time, parcels, routes, workload

REMEMBERED_BATCHES = 1024
UPSERTED_BY = {"prices": "account", "parcels": "id", "tariffs": "id"}
RANDOM_BYTES, EMPTY_NODE_MIB = 4 * 53 / 8, 60


class Reference:
    def __init__(self):
        self.db, self.answers = sqlite3.connect(":memory:", isolation_level=None), {}
        # A bag's row is stored once for each count, so that plain SQL has the right meaning.
        self.rowids = collections.defaultdict(list)
        self.notes = collections.Counter()
        for name, (columns, _) in workload.TABLES.items():
            self.db.execute(f"CREATE TABLE {name} ({workload.LOT_COLUMNS if name in workload.LOT_TABLES else columns})")
        for name in parcels.TABLES:
            self.db.execute(f"CREATE TABLE {name} ({parcels.COLUMNS})")
        for name, columns in (routes.TABLES | {"events": f"{event_time.COLUMNS}, at"}).items():
            self.db.execute(f"CREATE TABLE {name} ({columns})")
        self.db.execute("ALTER TABLE notes ADD COLUMN n")
        self.run(workload.OPENING)

    def run(self, statements):
        self.answers.clear()
        for statement in statements:
            self.db.execute(statement)

    def apply(self, table, rows):
        self.answers.clear()
        if key := UPSERTED_BY.get(table):
            for *row, diff in rows:
                self.db.execute(f"DELETE FROM {table} WHERE {key} = ?", row[:1])
                if diff > 0:
                    self.insert(table, row)
            return
        if table == "notes":
            self.notes.update({(label, amount): diff for label, amount, diff in rows})
            self.db.execute("DELETE FROM notes")
            self.db.executemany("INSERT INTO notes VALUES (?, ?, ?)", [(*row, n) for row, n in self.notes.items()])
            return
        for *row, diff in sorted(rows, key=lambda row: -row[-1]):
            rowids = self.rowids[table, *row]
            if diff > 0:
                rowids.append(self.insert(table, row))
            elif rowids:
                self.db.execute(f"DELETE FROM {table} WHERE rowid = ?", [rowids.pop()])

    def insert(self, table, row):
        return self.db.execute(f"INSERT INTO {table} VALUES ({','.join('?' * len(row))})", row).lastrowid

    def answer(self, meaning):
        """From row to count."""
        if meaning not in self.answers:
            sql = workload.IN_OTHER_WORDS.get(meaning, meaning)
            self.answers[meaning] = dict(collections.Counter(self.db.execute(sql)))
        return self.answers[meaning]


def live_rows(sent):
    return sum(n * diff for _, n, *_, diff in sent["rows"]) if sent["table"] in workload.LOT_TABLES else 0


def bytes_allowed(events, status):
    """For one node's resident memory and for its disk: three times its share of the live size, and the allowances.

    Only the random bits of the lots are counted, which no format can shrink, so this is stricter than the promise.
    """
    live = sum(live_rows(event) for event in events if event["kind"] == "sent") * RANDOM_BYTES / len(status["up"])
    return {
        "resident_bytes": int(3 * live) + ((EMPTY_NODE_MIB + 128) << 20),
        "disk_bytes": int(3 * live * status["copies"]) + (32 << 20),
    }


def stored_updates_allowed(events, workers):
    """Three times one worker's live records: its even share, and the rows of the hot key, which it may hold alone.

    Only `bulk`, `piles` and the producers' numbers are counted, so this is stricter than the promise.
    """
    sent = [event for event in events if event["kind"] == "sent"]
    lots = [lot for event in sent if event["table"] in workload.LOT_TABLES for lot in event["rows"]]
    shared = sum(n * diff for _, n, *_, diff in lots) + sum(event["seq"] <= REMEMBERED_BATCHES for event in sent)
    return 3 * (shared // max(1, workers) + sum(hot_rows * diff for *_, hot_rows, diff in lots))
