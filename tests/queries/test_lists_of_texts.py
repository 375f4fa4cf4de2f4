"""`IN` and `ANY` compare a `CHAR(n)` and a `CITEXT` in the type that PostgreSQL chooses. The answers are PostgreSQL 15's."""

import pytest


@pytest.mark.parametrize(
    ("condition", "holds"),
    [
        ("""padded = ANY ('{b,"a "}')""", True),
        ("padded = ANY (ARRAY['b', 'a '])", False),
        ("folded = ANY ('{b,A}')", True),
        ("folded = ANY (ARRAY['b', 'A'])", False),
        ("folded = ANY (ARRAY['b', 'A']::citext[])", True),
        ("folded IN ('b', 'A')", True),
        ("folded IN ('b'::text, 'A'::citext)", False),
    ],
)
def test_a_list_of_texts_has_the_type_that_postgresql_gives_it(db, condition, holds):
    db.execute("CREATE TABLE t (padded CHAR(3), folded CITEXT); INSERT INTO t VALUES ('a', 'a')")
    assert db.execute(f"SELECT {condition} FROM t").fetchall() == [(holds,)]
