"""Once its enum has got a label, a subscriber is ended by any later rewrite of its table or replacement of its view."""

import contextlib

import deltrie
import pytest
from harness.known import KnownIssue, certain_known_issue


@pytest.mark.parametrize("has_new_label", [pytest.param(True, marks=certain_known_issue), False])
@pytest.mark.parametrize(
    ("relation", "change"),
    [
        ("t", "ALTER TABLE t ADD COLUMN note TEXT"),
        ("v", "ALTER TABLE t ADD COLUMN note TEXT"),
        ("v", "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, stage FROM t WHERE id > 0"),
    ],
)
def test_a_subscriber_goes_on_through_a_new_label_and_then_an_alter(cluster, db, relation, change, has_new_label):
    """Broken promise. schemas.md: subscribers "go on", and one ends only if its column is dropped or changes its type.

    Cause: `Scan::of_version` asks `Relation::counterpart`, which compares the old scan's type with its list of labels.
    So `check_naming` ends it with OUT_OF_RANGE, or the read with INVALID_ARGUMENT, whichever comes first.
    """
    db.execute("CREATE TYPE stage AS ENUM ('new'); CREATE TABLE t (id INT, stage stage)")
    db.execute("CREATE MATERIALIZED VIEW v AS SELECT id, stage FROM t")
    client = deltrie.connect(cluster[0].address)
    with contextlib.closing(client.subscribe(f"SELECT id, stage FROM {relation}")) as times:
        next(times)
        if has_new_label:
            db.execute("ALTER TYPE stage ADD VALUE 'lost'")
        db.execute("INSERT INTO t VALUES (1, 'new')")
        assert next(times).rows["id"].to_pylist() == [1]
        db.execute(change)
        db.execute("INSERT INTO t VALUES (2, 'new')")
        try:
            assert next(times).rows["id"].to_pylist() == [2]
        except deltrie.Error as error:
            assert "dropped or changed" in error.message or "stand for another" in error.message
            raise KnownIssue(error) from None
