"""The tables, the views and what is written to them. A seed fixes every batch.

Each part is there to make one kind of mistake visible:

- `entries`: every batch sums to zero, so part of one shows. Account 0 is hot. Some accounts are NULL.
- `accounts`: the other side of the joins, which changes at the same times.
- `prices`: upserts by two producers to the same few keys, so a wrong order shows.
- `checking`, `savings`, `receipts`: SQL transactions move money between two tables and leave a receipt in a third.
- `bulk`: random bytes, mostly retracted soon, so that logs are trimmed and the rest survives only in snapshots.
  Half of its updates are on one account, which changes every few seconds, and are joined row by row.
- `piles`: the same, but the account is the table's own key, and the same three accounts are hot in turn.
- `notes`: text, and retractions that come before their insertions.
- `tally`: every batch is the same as the last, so one that is taken for a duplicate by its content shows.
- `stuffing`: empty, but for when it grows through a long run, or is filled until memory is full.
- `counters`, `claims`: empty, but for the clients of `keys.py`, which race for the same primary keys.

Every batch of a bag also replaces its producer's counter row, so a batch that is lost or applied twice shows for ever.
"""

import itertools

import pyarrow as pa
import pyarrow.compute as pc

RETAIN_MS = 20_000
RETAIN = f"retain = '{RETAIN_MS // 1000} seconds'"
ACCOUNTS, OWNERS, COUNTER = 30, 6, -1

BULK_COLUMNS = "lot INTEGER NOT NULL, account INTEGER, a BIGINT, b BIGINT, c BIGINT, d BIGINT"
HOT_PILES = 3

# Name: columns, options.
TABLES = {
    "entries": ("producer INTEGER NOT NULL, seq INTEGER, account INTEGER, amount INTEGER", f"key='account', {RETAIN}"),
    "accounts": ("account INTEGER NOT NULL, branch INTEGER", "key = 'account'"),
    "prices": ("account INTEGER PRIMARY KEY, price INTEGER", None),
    "checking": ("owner INTEGER NOT NULL, balance INTEGER", "key = 'owner'"),
    "savings": ("owner INTEGER PRIMARY KEY, balance INTEGER", None),
    "receipts": ("receipt INTEGER NOT NULL", None),
    "bulk": (BULK_COLUMNS, "key = 'a'"),
    "piles": (BULK_COLUMNS, "key = 'account'"),
    "notes": ("label TEXT, amount INTEGER", "key = 'label'"),
    "tally": ("mark INTEGER", None),
    "stuffing": (BULK_COLUMNS, "key = 'a'"),
    "counters": ("id INTEGER PRIMARY KEY, n BIGINT", None),
    "claims": ("id INTEGER PRIMARY KEY, token BIGINT", None),
}

LOTS = "SELECT lot, count(*) AS n, sum(a % 1000 + b % 1000 + c % 1000 + d % 1000) AS total FROM bulk GROUP BY lot"
HOT = "SELECT b.lot, a.branch, {} AS n FROM bulk b JOIN accounts a ON b.account = a.account GROUP BY b.lot, a.branch"
PILE = "SELECT lot, count(*) AS n FROM piles WHERE account = {} GROUP BY lot"
VIEWS = {
    "balances": "SELECT account, count(*) AS n, sum(amount) AS total FROM entries GROUP BY account",
    "grand_total": "SELECT count(*) AS n, sum(amount) AS total FROM entries",
    "extremes": "SELECT producer, min(amount) AS low, max(amount) AS high FROM entries GROUP BY producer",
    "postings": "SELECT a.branch, e.account, e.amount FROM entries e JOIN accounts a ON e.account = a.account",
    "branches": "SELECT a.branch, count(*) AS n, sum(e.amount) AS total"
    " FROM entries e LEFT JOIN accounts a ON e.account = a.account GROUP BY a.branch",
    "priced": "SELECT a.account, a.branch, p.price FROM accounts a JOIN prices p ON a.account = p.account",
    "largest": "SELECT amount, producer, seq FROM entries ORDER BY amount DESC, producer, seq LIMIT 5",
    "bank": "SELECT 1 AS part, owner AS id, balance FROM checking UNION ALL SELECT 2, owner, balance FROM savings"
    " UNION ALL SELECT 3, receipt, 0 FROM receipts",
    "lots": LOTS,
    "hot": HOT.format("count(*)"),
    "piled": LOTS.replace("bulk", "piles"),
    "hot_piles": HOT.format("count(*)").replace("bulk", "piles"),
    "pile_ends": f"SELECT account, min(lot) AS low, max(lot) AS high FROM piles WHERE account < {HOT_PILES} GROUP BY 1",
    "note_totals": "SELECT label, count(*) AS n, sum(amount) AS total FROM notes GROUP BY label",
    "note_kinds": "SELECT DISTINCT label, amount FROM notes",
    "tallied": "SELECT count(*) AS n FROM tally",
    "weighed": LOTS.replace("bulk", "stuffing"),
}
# This view can't be read about half of the time. An answer of one row of NULLs stands for its error.
RATIOS, RATIOS_ERROR = "SELECT account, 1000 / (price % 16) AS ratio FROM prices", "division by zero"
DIVIDES_BY_ZERO = "EXISTS (SELECT * FROM prices WHERE price % 16 = 0)"
# The reference holds one row for each lot, and notes with their signed counts, so it is asked in other words.
LOT_TABLES, LOT_COLUMNS = ("bulk", "piles", "stuffing"), "lot, n, total, account, hot_rows"
IN_OTHER_WORDS = {
    LOTS: "SELECT lot, n, total FROM bulk",
    RATIOS: f"{RATIOS} WHERE NOT {DIVIDES_BY_ZERO} UNION ALL SELECT NULL, NULL WHERE {DIVIDES_BY_ZERO}",
    VIEWS["hot"]: HOT.format("sum(b.hot_rows)"),
    VIEWS["piled"]: "SELECT lot, n, total FROM piles",
    VIEWS["weighed"]: "SELECT lot, n, total FROM stuffing",
    VIEWS["hot_piles"]: HOT.format("sum(b.hot_rows)").replace("bulk", "piles"),
    VIEWS["note_totals"]: "SELECT label, sum(n), sum(n * amount) FROM notes GROUP BY label HAVING sum(n) > 0",
    VIEWS["note_kinds"]: "SELECT label, amount FROM notes WHERE n > 0",
    **{PILE.format(hot): f"SELECT lot, hot_rows FROM piles WHERE account = {hot}" for hot in range(HOT_PILES)},
}
RECEIPT_PART = 3
RETAINED = ("entries", "balances")

# A question is the SQL that is sent, and its meaning in terms of tables alone.
QUESTIONS = {f"SELECT * FROM {name}": meaning for name, meaning in VIEWS.items()}
QUESTIONS |= {sql: sql for sql in [f"SELECT * FROM {name}" for name in ("entries", "accounts", "prices")]}
QUESTIONS |= {sql: sql for sql in (VIEWS["bank"], VIEWS["branches"], "SELECT * FROM entries WHERE account = 0")}
QUESTIONS["SELECT n FROM grand_total UNION ALL SELECT n FROM branches"] = (
    f"SELECT count(*) FROM entries UNION ALL SELECT n FROM ({VIEWS['branches']})"
)
QUESTIONS |= {sql: sql for sql in map(PILE.format, range(HOT_PILES))}
# Rows of different workers become equal in the first of these, so they must be added up before they are sent.
FILTERS = {
    "signs": "SELECT producer FROM entries WHERE amount > 0",
    "one-account": "SELECT * FROM entries WHERE account = 0",
}
# A counter row lives only until its producer's next batch.
SOME_KEYS = f"SELECT * FROM entries WHERE account IN ({COUNTER}, 3, 17)"
# From a meaning to the table whose every batch changes it.
CHANGED_BY_EVERY_BATCH = {
    "SELECT * FROM entries": "entries",
    SOME_KEYS: "entries",
    VIEWS["tallied"]: "tally",
    VIEWS["lots"]: "bulk",
    VIEWS["piled"]: "piles",
}
# Too heavy to ask all the time.
SCANS = (VIEWS["lots"], VIEWS["piled"])
# Each would hold a terabyte: in a sort, in one value, and in a hash table.
LONG_TEXTS = "(SELECT repeat((a + g)::text, 100) AS s FROM bulk, generate_series(1, 100000) g) texts"
GREEDY = [
    f"SELECT s FROM {LONG_TEXTS} ORDER BY s",
    f"SELECT array_agg(s) FROM {LONG_TEXTS}",
    f"SELECT count(DISTINCT s) FROM {LONG_TEXTS}",
]
SUBSCRIBED = {name: f"SELECT * FROM {name}" for name in (*VIEWS, "entries", "prices")} | FILTERS
QUESTIONS |= {sql: sql for sql in FILTERS.values()}

OPENING = [
    f"INSERT INTO {table} VALUES " + ", ".join(f"({owner}, 1000)" for owner in range(OWNERS))
    for table in ("checking", "savings")
]


def definitions():
    for name, (columns, options) in TABLES.items():
        yield f"CREATE TABLE {name} ({columns})" + (f" WITH ({options})" if options else "")
    for name, query in VIEWS.items():
        yield f"CREATE MATERIALIZED VIEW {name}{f' WITH ({RETAIN})' if name in RETAINED else ''} AS {query}"
    yield f"CREATE MATERIALIZED VIEW ratios WITH ({RETAIN}) AS {RATIOS}"


def is_foreign(relation):
    """Whether somebody other than the recorder made it, so that the record does not say what it should hold."""
    return relation not in (None, "ratios", *TABLES, *VIEWS) and not relation.startswith("new_")


def new_view(number):
    """A query that shares no result with an earlier one, so it has to be built while its tables change."""
    return (
        f"SELECT a.branch, count(*) AS n, max(e.amount) AS high FROM entries e JOIN accounts a"
        f" ON e.account = a.account WHERE e.amount <> {number} GROUP BY a.branch"
    )


def new_large_view(number):
    """A query, and its meaning. No lot is negative, so the condition only keeps it from sharing an earlier result."""
    meaning = VIEWS[("weighed", "hot_piles", "weighed", "hot", "weighed", "piled")[number % 6]]
    return meaning.replace(" GROUP BY", f" WHERE lot <> -{number} GROUP BY"), meaning


def new_index(number):
    """An index changes no answer, but gives questions and new views another way to theirs."""
    return ("entries (amount)", "bulk (account)", "entries (producer, seq)", "piles (lot)")[number % 4]


def transfer(random, receipt):
    amount = random.randrange(-50, 50)
    return [
        f"UPDATE checking SET balance = balance - ({amount}) WHERE owner = {random.randrange(OWNERS)}",
        f"UPDATE savings SET balance = balance + ({amount}) WHERE owner = {random.randrange(OWNERS)}",
        f"INSERT INTO receipts VALUES ({receipt})",
    ]


def arrow(table, rows):
    """Rows that each end in their signed count."""
    names, types = zip(*(column.split()[:2] for column in TABLES[table][0].split(",")))
    types = [pa.string() if name == "TEXT" else pa.int32() for name in types] + [pa.int64()]
    return pa.record_batch([pa.array(*column) for column in zip(zip(*rows), types)], [*names, "_diff"])


# Each generator gives a producer's batches in order: what to record, and what to send.


def entries(random, producer):
    def account():
        return 0 if random.random() < 0.3 else random.choice([None, *range(1, ACCOUNTS)])

    live = []
    for seq in itertools.count(1):
        rows = [(producer, seq, COUNTER, 0, 1)] + [(producer, seq - 1, COUNTER, 0, -1)] * (seq > 1)
        while len(live) > 40:
            rows += [(*row, -1) for row in live.pop(random.randrange(len(live)))]
        for amount in random.choices(range(20 if seq % 2 else 10_000), k=random.randrange(1, 12)):
            live.append([(producer, seq, account(), amount), (producer, seq, account(), -amount)])
            rows += [(*row, 1) for row in live[-1]]
        random.shuffle(rows)
        yield rows, arrow("entries", rows)


def accounts(random, _producer):
    branches = {}
    for seq in itertools.count(1):
        rows = [(COUNTER - 1, seq, 1)] + [(COUNTER - 1, seq - 1, -1)] * (seq > 1)
        for account in {0, *random.sample(range(ACCOUNTS), 4)}:
            if account in branches:
                rows.append((account, branches.pop(account), -1))
            if random.random() < 0.8:
                branches[account] = random.choice([None, 1, 2, 3, 4])
                rows.append((account, branches[account], 1))
        yield rows, arrow("accounts", rows)


def prices(random, _producer):
    while True:
        rows = [(random.randrange(12), random.randrange(10**6), random.choice([1, 1, 1, -1])) for _ in range(8)]
        yield rows, arrow("prices", rows)


def notes(random, _producer):
    """Counts wander between -2 and 2. The labels are alike for longer than a key's prefix."""
    labels = [None, "", *(f"a note about parcels, {ending}" for ending in ("", " ", "a", "b", "é", "ü" * 40))]
    counts = dict.fromkeys(itertools.product(labels, (-1, 0, 1, 7)), 0)
    while True:
        rows = [(*row, random.randrange(-2, 3) - counts[row]) for row in random.sample(list(counts), 5)]
        for *row, diff in rows:
            counts[tuple(row)] += diff
        if rows := [row for row in rows if row[-1]]:
            yield rows, arrow("notes", rows)


def tally(_random, _producer):
    return itertools.repeat(([(1, 1)], arrow("tally", [(1, 1)])))


def piles(random, producer):
    return bulk(random, producer, 6_000, 8, lambda number: number // 20 % HOT_PILES, cold=range(100, 300))


def bulk(random, _producer, lot_rows=8_000, life=4, hot=lambda number: number // 40 % ACCOUNTS, cold=(None,)):
    """Lot n arrives in batch n and leaves `life` batches later, but one in eight stays, and so do the first few."""
    seed = random.getrandbits(40)

    def stays(number):
        return number <= life or number % 8 == 0

    def change(number, diff):
        return lot(seed, number, lot_rows, diff, None if stays(number) else hot(number), cold)

    for seq in itertools.count(1):
        rows, batches = zip(change(seq, 1), *([] if stays(seq - life) else [change(seq - life, -1)]))
        yield list(rows), pa.concat_batches(batches)


def stuffing(diff, lot_rows=100_000, first=1):
    for number in itertools.count(first):
        row, batch = lot(0, number, lot_rows, diff)
        yield [row], batch


def lot(seed, number, lot_rows, diff, account=None, cold=(None,)):
    """Random rows, half of them on `account` if there is one. They are recorded as one row of `LOT_COLUMNS`."""
    draws = [pc.random(lot_rows, initializer=seed + 4 * number + index) for index in range(4)]
    noise = [pc.multiply(draw, 2.0**53).cast(pa.int64(), safe=False) for draw in draws]
    total = sum(pc.sum(pc.subtract(n, pc.multiply(pc.divide(n, 1000), 1000))).as_py() for n in noise)
    hot_rows = 0 if account is None else lot_rows // 2
    others = itertools.islice(itertools.cycle(cold), lot_rows - hot_rows)
    keys = [[number] * lot_rows, [*[account] * hot_rows, *others]]
    columns = [*(pa.array(key, pa.int32()) for key in keys), *noise, pa.repeat(diff, lot_rows)]
    batch = pa.record_batch(columns, ["lot", "account", *"abcd", "_diff"])
    return (number, lot_rows, total, account, hot_rows, diff), batch


# Name: table, generator, seconds between batches.
PRODUCERS = {
    "entries-a": ("entries", entries, 0.08),
    "entries-b": ("entries", entries, 0.08),
    "entries-c": ("entries", entries, 0.08),
    "accounts": ("accounts", accounts, 0.08),
    "prices-a": ("prices", prices, 0.08),
    "prices-b": ("prices", prices, 0.08),
    "bulk": ("bulk", bulk, 0.2),
    "piles": ("piles", piles, 0.4),
    "notes": ("notes", notes, 0.15),
    "tally": ("tally", tally, 0.3),
}
