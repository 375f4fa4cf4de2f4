"""A load that can't match its file with what it has loaded."""

import subprocess

from harness import BINARY, deltrie, eventually
from harness.known import KnownIssue, known_issue


@known_issue
def test_a_load_that_was_killed_goes_on_once_its_column_has_another_type(cluster, db, tmp_path):
    """Cause: its batches are compared in the table's types, and nothing says how many rows they had."""
    db.execute("CREATE TABLE t (n INT)")
    (tmp_path / "a.csv").write_text("n\n" + "1\n" * 1_000_000)
    words = ["load", tmp_path / "a.csv", "--table", "t", "--at", cluster[0].address]
    with subprocess.Popen([BINARY, *words]) as first:
        eventually(lambda: db.execute("SELECT 1 FROM t LIMIT 1").fetchone())
        first.kill()
    db.execute("ALTER TABLE t ALTER n TYPE NUMERIC(12, 2)")
    done = deltrie(*words)
    if "went on differently" in done.stderr:
        raise KnownIssue(done.stderr)
    assert db.execute("SELECT count(*) FROM t").fetchone() == (1_000_000,)
