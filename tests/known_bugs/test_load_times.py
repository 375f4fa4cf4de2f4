"""A file that retracts its own rows, in a table with a `DEFAULT now()`."""

import concurrent.futures

import pytest
from harness import deltrie
from harness.known import KnownIssue, certain_known_issue, known_issue

ROWS = 500_000


@pytest.mark.parametrize("at_once", [pytest.param(2, marks=known_issue), 1])
def test_two_runs_of_one_load_give_its_rows_one_time(cluster, db, tmp_path, at_once):
    """Wrong rows. operations.md: "Running a load again finishes it, and doubles nothing", whoever loads it.

    Cause: `send::now` gives each run that starts before the first batch is saved a time of its own. Each batch is
    that of the faster run, so retractions miss their rows. In the control the runs follow each other.
    """
    path = tmp_path / "changes.csv"
    path.write_text("parcel,_diff\n" + "".join(f"{parcel},{diff}\n" for diff in (1, -1) for parcel in range(ROWS)))
    for table in [f"t{n}" for n in range(3)]:
        db.execute(f"CREATE TABLE {table} (parcel INT, loaded TIMESTAMPTZ DEFAULT now())")
        load = ["load", path, "--table", table, "--at", cluster[0].address]
        with concurrent.futures.ThreadPoolExecutor(at_once) as pool:
            runs = [pool.submit(deltrie, *load) for _ in range(2)]
        codes = [run.result().returncode for run in runs]
        assert 0 in codes
        left = db.execute(f"SELECT _diff, count(*) FROM signed_rows('{table}') GROUP BY 1 ORDER BY 1").fetchall()
        if [diff for diff, _ in left] == [-1, 1]:
            raise KnownIssue(f"in {table} the runs ended with {codes}, and left {left}")
        assert left == []
        db.execute(f"DROP TABLE {table}")


@pytest.mark.parametrize("is_added", [pytest.param(True, marks=certain_known_issue), False])
def test_a_file_may_retract_its_own_row_though_the_column_was_added(cluster, db, tmp_path, is_added):
    """Needless refusal. Cause: `require_whole_retractions` refuses it, though all of a load's rows get one time."""
    column = "loaded TIMESTAMPTZ DEFAULT now()"
    db.execute("CREATE TABLE t (parcel INT" + (f"); ALTER TABLE t ADD {column}" if is_added else f", {column})"))
    path = tmp_path / "changes.csv"
    path.write_text("parcel,_diff\n7,1\n8,1\n7,-1\n")
    done = deltrie("load", path, "--table", "t", "--at", cluster[0].address)
    if "a retraction needs" in done.stderr:
        raise KnownIssue(done.stderr)
    assert db.execute("SELECT parcel, _diff FROM signed_rows('t')").fetchall() == [(8, 1)]
