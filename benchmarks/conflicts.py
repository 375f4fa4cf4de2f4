"""What `INSERT ... ON CONFLICT` of many rows costs beside a plain `INSERT`, for new keys and existing ones. Sums are checked."""

import hashlib

from .rig import parser, print_heading, print_row, started

TABLE = "t (id BIGINT PRIMARY KEY, bidder BIGINT, price BIGINT, channel TEXT, url TEXT, seen TIMESTAMP, extra TEXT)"
UPDATE = " ON CONFLICT (id) DO UPDATE SET price = t.price + excluded.price"
# Each has its clause, and says whether its keys are those of the way before.
WAYS = {"Plain": ("", False), "New keys": (UPDATE, False), "Existing keys": (UPDATE, True)}


def row(key: int) -> tuple[int | str, ...]:
    digest = hashlib.md5(str(key).encode()).hexdigest()
    return (
        key,
        key * 7919 % 100_000,
        key % 1000,
        f"channel {key % 50}",
        f"https://example.com/{digest}",
        "2026-01-01 12:00:00",
        digest,
    )


def main() -> None:
    options = parser(__doc__)
    options.add_argument("--rows", type=int, default=1000, help="of each statement")
    options.add_argument("--statements", type=int, default=100)
    flags = options.parse_args()
    count = flags.rows * flags.statements
    places = ", ".join(["(%s, %s, %s, %s, %s, %s, %s)"] * flags.rows)
    print_heading("Values", *(f"{way}, CPU µs a row" for way in WAYS))
    with started(flags) as rig, rig.cluster[0].connect() as db:
        for values in ["Literals", "Parameters"] * 3:
            db.execute(f"CREATE TABLE {TABLE}")
            costs, first = [], -count
            for clause, exists in WAYS.values():
                first += 0 if exists else count
                lists = [
                    [row(key) for key in range(at, at + flags.rows)] for at in range(first, first + count, flags.rows)
                ]
                before = rig.cpu_seconds()
                for rows in lists:
                    if values == "Literals":
                        db.execute(f"INSERT INTO t VALUES {', '.join(map(str, rows))}{clause}")
                    else:
                        cells = [cell if isinstance(cell, str) else str(cell) for each in rows for cell in each]
                        db.execute(f"INSERT INTO t VALUES {places}{clause}", cells, prepare=True)
                costs.append(f"{(rig.cpu_seconds() - before) / count * 1e6:.1f}")
            prices = sum(key % 1000 * (1 + key // count) for key in range(2 * count))
            assert db.execute("SELECT count(*), sum(price) FROM t").fetchall() == [(2 * count, prices)]
            db.execute("DROP TABLE t")
            print_row(values, *costs)


if __name__ == "__main__":
    main()
