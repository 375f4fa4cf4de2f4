"""A slice has every row that equals a view's value, whatever the type and however the value is spelled."""

import pytest

# For each type, two spellings of a value, in which N is a digit.
SPELLINGS = {
    "SMALLINT": ("N", "0N"),
    "BIGINT": ("N", "0N"),
    "DECIMAL(9, 2)": ("N.5", "N.50"),
    "DECIMAL(60, 2)": ("N.5", "N.50"),
    "NUMERIC": ("N.5", "N.500"),
    "DOUBLE PRECISION": ("0eN", "-0"),
    "TEXT": ("aN", "aN"),
    "CHAR(4)": ("aN", "aN "),
    "CITEXT": ("aN", "AN"),
    "BYTEA": ("N", r"\x3N"),
    "UUID": ("a000000N" + "0" * 24, "A000000N" + "0" * 24),
    "DATE": ("202N-01-01", "202N-1-1"),
    "TIME": ("0N:00", "N:00:00"),
    "TIMESTAMPTZ": ("202N-01-01 00:00+00", "202N-01-01 01:00+01"),
    "INTERVAL": ("1 day N seconds", "24 hours N seconds"),
    "JSONB": ('{"a": N.0}', '{"a":N}'),
    "INET": ("10.0.0.N", "10.0.0.N/32"),
    "INT[]": ("{N,NULL}", "{0N, NULL}"),
    "NUMERIC[]": ("{N.0}", "{N.00}"),
    "DOUBLE PRECISION[]": ("{N,0}", "{N,-0}"),
    "CITEXT[]": ("{aN}", "{AN}"),
}


@pytest.mark.parametrize("kind", SPELLINGS)
def test_views_that_each_fix_a_value_get_all_its_spellings_and_no_null(db, kind):
    def value(n, spelling):
        return f"'{SPELLINGS[kind][spelling].replace('N', str(n)).replace(f'{n}ULL', 'NULL')}'"

    db.execute(f"CREATE TABLE t (id INT PRIMARY KEY, x {kind})")
    conditions = [f"x = {value(n, n % 2)}" for n in range(9)]
    conditions += [
        f"x IN ({value(1, 0)}, {value(2, 1)})",
        f"x IN ({value(3, 0)}, NULL)",
    ]
    queries = {
        f"v{n}": f"SELECT id FROM t WHERE {condition}"
        for n, condition in enumerate(conditions)
    }
    db.execute(
        "; ".join(
            f"CREATE MATERIALIZED VIEW {name} AS {query}"
            for name, query in queries.items()
        )
    )
    rows = ", ".join(f"({id}, {value(id // 2, id % 2)})" for id in range(20))
    db.execute(f"INSERT INTO t VALUES {rows}, (20, NULL)")
    db.execute(
        f"UPDATE t SET x = CASE id WHEN 20 THEN {value(4, 1)}::{kind} END WHERE id IN (2, 20)"
    )
    for name, query in queries.items():
        assert sorted(db.execute(f"TABLE {name}")) == sorted(db.execute(query)) != [], (
            query
        )
