"""Loads beside a column that was dropped, or one that the file lacks."""

import contextlib
import random

import psycopg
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


@pytest.mark.parametrize("way", ["load", "copy"])
@pytest.mark.parametrize("key", [pytest.param("parcel, seen", marks=certain_known_issue), "parcel"])
def test_no_time_in_a_primary_key_is_made_up_for_a_retraction(cluster, db, tmp_path, key, way):
    """A confirmed retraction is lost. Cause: `require_whole_retractions` minds `now()` only in an added column.

    In the control the time is no part of the key.
    """
    db.execute(f"CREATE TABLE t (parcel INT, seen TIMESTAMPTZ DEFAULT now(), PRIMARY KEY ({key}))")
    db.execute("INSERT INTO t (parcel) VALUES (7)")
    db.execute("INSERT INTO t (parcel) VALUES (8)")
    path, is_confirmed = tmp_path / "gone.csv", False
    path.write_text("parcel,_diff\n7,-1\n")
    if way == "load":
        is_confirmed = deltrie("load", path, "--table", "t", "--at", cluster[0].address).returncode == 0
    else:
        with contextlib.suppress(psycopg.Error):
            with db.cursor().copy("COPY t (parcel, _diff) FROM STDIN (FORMAT csv, HEADER)") as copy:
                copy.write(path.read_text())
            is_confirmed = True
    counts = db.execute("SELECT _diff FROM signed_rows('t') WHERE parcel = 7").fetchall()
    if is_confirmed and (1,) in counts:
        raise KnownIssue(f"the retraction was confirmed, and its row is still there: {counts}")
    assert counts == ([] if is_confirmed else [(1,)])
