"""A load that can't match its file with what it has loaded."""

import subprocess

import pytest
from harness import BINARY, deltrie, eventually
from harness.known import KnownIssue, known_issue


@known_issue
@pytest.mark.parametrize(("change", "options"), [("ALTER n TYPE NUMERIC(12, 2)", []), ("DROP m", ["--ignore", "m"])])
def test_a_load_that_was_killed_goes_on_once_a_column_has_another_type_or_is_gone(cluster, db, tmp_path, change, options):
    """Cause: its batches are compared as the table takes them, and nothing says how many rows they had."""
    db.execute("CREATE TABLE t (n INT, m INT)")
    (tmp_path / "a.csv").write_text("n,m\n" + "1,2\n" * 1_000_000)
    words = ["load", tmp_path / "a.csv", "--table", "t", "--at", cluster[0].address]
    with subprocess.Popen([BINARY, *words]) as first:
        eventually(lambda: db.execute("SELECT 1 FROM t LIMIT 1").fetchone())
        first.kill()
    db.execute(f"ALTER TABLE t {change}")
    done = deltrie(*words, *options)
    if "Delete its rows" in done.stderr:
        raise KnownIssue(done.stderr)
    assert db.execute("SELECT count(*) FROM t").fetchone() == (1_000_000,)
