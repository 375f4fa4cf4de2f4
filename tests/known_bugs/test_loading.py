"""Versions of a file that a load can't match with what it has loaded."""

from harness import deltrie
from harness.known import KnownIssue, certain_known_issue


def load(cluster, path, rows):
    path.write_text("".join(f"{row}\n" for row in ["n", *rows]))
    return deltrie("load", path, "--table", "t", "--at", cluster[0].address)


@certain_known_issue
def test_a_file_that_was_sorted_anew_needs_a_label(cluster, db, tmp_path):
    """Cause: only runs of rows are compared, since unrelated files share single ones."""
    db.execute("CREATE TABLE t (n INT)")
    load(cluster, tmp_path / "a.csv", range(99)).check_returncode()
    done = load(cluster, tmp_path / "a.csv", reversed(range(99)))
    if db.execute("SELECT count(*) FROM t").fetchone() == (198,):
        raise KnownIssue(done.stdout)
    assert "--label" in done.stderr


@certain_known_issue
def test_a_stopped_load_goes_on_after_its_file_and_its_type_have_both_changed(cluster, db, tmp_path):
    """Cause: its first row and its batches are compared in the table's types."""
    db.execute("CREATE TABLE t (n INT)")
    assert "rows are in" in load(cluster, tmp_path / "a.csv", [*range(100_000), "oops"]).stderr
    db.execute("ALTER TABLE t ALTER n TYPE NUMERIC(12, 2)")
    done = load(cluster, tmp_path / "a.csv", [*range(100_000), 0.5])
    if "stopped half way" in done.stderr:
        raise KnownIssue(done.stderr)
    assert db.execute("SELECT count(*) FROM t").fetchone() == (100_001,)
