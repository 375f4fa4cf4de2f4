"""Loads beside a column that was dropped, or one that the file lacks."""

import random

import pytest
from harness import deltrie
from harness.known import KnownIssue, certain_known_issue


@pytest.mark.parametrize("dropped", [pytest.param("first", marks=certain_known_issue), "last"])
@pytest.mark.parametrize("count", [10, 2000])
def test_a_file_that_was_sorted_anew_is_known_after_a_column_was_dropped(cluster, db, tmp_path, dropped, count):
    """Doubled rows. operations.md: a file with most of an earlier one's rows, in any order, is refused.

    Cause: `row_hashes` seeds each value with its column's id. But the command makes its table anew from the
    definition, so that id is only a position. In the control the dropped column is the last.
    """
    db.execute("CREATE TABLE t (first INT, parcel INT, depot TEXT, last INT)")
    rows = [f"{parcel},d{parcel * 7}\n" for parcel in range(count)]

    def load(name):
        (tmp_path / name).write_text("parcel,depot\n" + "".join(rows))
        return deltrie("load", tmp_path / name, "--table", "t", "--at", cluster[0].address)

    load("monday.csv").check_returncode()
    db.execute(f"ALTER TABLE t DROP COLUMN {dropped}")
    random.Random(1).shuffle(rows)
    again = load("sorted.csv")
    (stored,) = db.execute("SELECT count(*) FROM t").fetchone()
    if stored == 2 * count:
        raise KnownIssue("every row is doubled")
    assert stored == count and "--label" in again.stderr
