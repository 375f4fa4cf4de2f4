"""Subscribers go on through changes of their relations after an enum has got a label."""

import contextlib

import deltrie
import pytest


@pytest.mark.parametrize("has_new_label", [True, False])
@pytest.mark.parametrize("condition", ["true", "stage = 'new'", "stage >= 'new'"])
@pytest.mark.parametrize(
    ("relation", "change"),
    [
        ("t", "ALTER TABLE t ADD COLUMN note TEXT"),
        ("v", "ALTER TABLE t ADD COLUMN note TEXT"),
        ("v", "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, stage FROM t WHERE id > 0"),
    ],
)
def test_a_subscriber_goes_on_through_a_new_label_and_then_an_alter(cluster, db, relation, change, condition, has_new_label):
    db.execute("CREATE TYPE stage AS ENUM ('draft', 'new'); CREATE TABLE t (id INT, stage stage)")
    db.execute("CREATE MATERIALIZED VIEW v AS SELECT id, stage FROM t")
    client = deltrie.connect(cluster[0].address)
    with contextlib.closing(client.subscribe(f"SELECT id, stage FROM {relation} WHERE {condition}")) as times:
        next(times)
        if has_new_label:
            db.execute("ALTER TYPE stage ADD VALUE 'lost' BEFORE 'draft'")
        db.execute("INSERT INTO t VALUES (1, 'new')")
        assert next(times).rows["id"].to_pylist() == [1]
        db.execute(change)
        db.execute("INSERT INTO t VALUES (2, 'new'), (3, 'draft')")
        assert sorted(next(times).rows["id"].to_pylist()) == ([2, 3] if condition == "true" else [2])


@pytest.mark.parametrize("columns", ["*", "id, stage"])
def test_a_subscriber_gets_the_new_label_and_is_still_ended_by_a_swap(cluster, db, columns):
    db.execute("CREATE TYPE stage AS ENUM ('new'); CREATE TABLE t (id INT, stage stage, was stage)")
    client = deltrie.connect(cluster[0].address)
    with contextlib.closing(client.subscribe(f"SELECT {columns} FROM t")) as times:
        next(times)
        db.execute("ALTER TYPE stage ADD VALUE 'lost'")
        db.execute("ALTER TABLE t ADD COLUMN note TEXT")
        db.execute("INSERT INTO t VALUES (1, 'lost', 'new')")
        assert next(times).rows["stage"].to_pylist() == ["lost"]
        db.execute("ALTER TABLE t RENAME TO old; CREATE TABLE t (id INT, stage stage, was stage)")
        db.execute("INSERT INTO old VALUES (2, 'lost', 'new')")
        with pytest.raises(deltrie.Error, match="stand for another"):
            next(times)
