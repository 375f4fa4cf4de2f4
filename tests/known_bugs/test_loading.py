"""Versions of a file that a load can't match with what it has loaded."""

from harness import deltrie
from harness.known import KnownIssue, certain_known_issue, known_issue
from test_restore_runs import restoring, run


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


@known_issue
def test_a_restore_that_was_killed_at_once_is_not_ended_by_a_dump(start_cluster, tmp_path):
    old, new = (start_cluster(name, nodes=1, workers=1, flags=["--copies", 1])[0] for name in ("old", "new"))
    old.sql("CREATE TABLE countries AS SELECT 'NZ' AS code")
    run("dump", tmp_path / "dump", old)
    old.sql("DROP TABLE countries; CREATE TABLE orders AS SELECT n FROM generate_series(1, 1000000) n")
    run("backup", tmp_path / "backup", old)
    with restoring(tmp_path / "backup", new, until="orders") as process:
        process.kill()
    deltrie("load", tmp_path / "dump", "--at", new.address)
    done = deltrie("backup", tmp_path / "next", "--at", new.address)
    if done.returncode == 0:
        raise KnownIssue(done.stdout)
    assert "has not finished" in done.stderr
