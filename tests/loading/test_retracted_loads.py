"""An interrupted load goes on only if nothing else has retracted from its table."""

import contextlib
import os
import shlex
import subprocess

import pytest
from harness import BINARY, Producer, deltrie, eventually

ROWS = 70_000


def count(node):
    return node.sql("SELECT count(*) FROM t WHERE n >= 0")[0][0]


@contextlib.contextmanager
def full_pipe():
    """The end to write to, of a pipe that has no room until the block ends."""
    reader, writer = os.pipe()
    os.set_blocking(writer, False)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(writer, bytes(4096))
    os.set_blocking(writer, True)
    try:
        yield writer
    finally:
        os.close(reader)
        os.close(writer)


def interrupt(node, folder, table="(n INT)", first_lines=""):
    """Leaves a load unfinished, and gives the words that run it again.

    The command waits to report its first file, and meanwhile the table gets a check that the second file's last row fails.
    """
    node.sql(f"CREATE TABLE t {table}")
    (folder / "first.csv").write_text("n\n-9\n")
    (folder / "a.csv").write_text(f"n,_diff\n{first_lines}" + "".join(f"{n},1\n" for n in range(ROWS)))
    words = ["load", folder / "a.csv", "--table", "t", "--at", node.address]
    with full_pipe() as output:
        run = subprocess.Popen([BINARY, "load", folder / "first.csv", *words[1:]], stdout=output)
        eventually(lambda: node.sql("TABLE t"))
        node.sql(f"ALTER TABLE t ADD CONSTRAINT stop CHECK (n < {ROWS - 1})")
    assert run.wait() == 1 and 0 < count(node) < ROWS
    node.sql("ALTER TABLE t DROP CONSTRAINT stop")
    return words


def by_a_producer(node, _folder):
    with Producer(node, "t") as producer:
        producer.write(1, {"n": [1], "_diff": [-1]})


def by_another_load(node, folder):
    (folder / "undo.csv").write_text("n,_diff\n1,-1\n")
    deltrie("load", folder / "undo.csv", "--table", "t", "--at", node.address).check_returncode()


@pytest.mark.parametrize(
    ("table", "retraction"),
    [
        ("(n INT)", "DELETE FROM t WHERE n = 1"),
        ("(n INT)", "UPDATE t SET n = -1 WHERE n = 1"),
        ("(n INT)", "INSERT INTO t (n, _diff) VALUES (1, -1)"),
        ("(n INT)", "BEGIN; DELETE FROM t WHERE n = 1; CREATE VIEW v AS SELECT n FROM t; COMMIT"),
        ("(n INT)", "ALTER TABLE t ALTER n TYPE BIGINT; DELETE FROM t WHERE n = 1"),
        ("(n INT)", "DELETE FROM t WHERE n = 1; ALTER TABLE t ALTER n TYPE BIGINT"),
        ("(n INT)", by_a_producer),
        ("(n INT)", by_another_load),
        ("(n INT PRIMARY KEY)", "DELETE FROM t WHERE n = 1"),
    ],
)
def test_a_load_goes_on_after_a_retraction_only_if_it_is_told_to(cluster, tmp_path, table, retraction):
    words, node = interrupt(cluster[0], tmp_path, table), cluster[1]
    retraction(node, tmp_path) if callable(retraction) else node.sql(retraction)
    before = count(node)
    refused = deltrie(*words)
    assert (refused.returncode, count(node)) == (1, before) and "--keep-deletions" in refused.stderr
    deltrie(*words, "--keep-deletions").check_returncode()
    assert count(node) == ROWS - 1


def test_a_load_whose_rows_were_cleared_away_begins_again_with_the_label_that_is_advised(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    words = interrupt(cluster[0], tmp_path)
    cluster[1].sql("DELETE FROM t WHERE n >= 0")
    cluster.restart_all()
    refusal = deltrie(*words).stderr
    assert count(cluster[0]) == 0
    deltrie(*words, *shlex.split(refusal[refusal.rindex("--label") :])).check_returncode()
    assert count(cluster[0]) == ROWS


def test_a_retraction_that_is_staged_counts_only_if_it_commits(cluster, tmp_path):
    words, node = interrupt(cluster[0], tmp_path), cluster[1]
    node.sql("INSERT INTO t SELECT -n FROM generate_series(10, 1500000) n")
    node.sql("BEGIN; DELETE FROM t WHERE n <> -9; ROLLBACK")
    node.sql(f"ALTER TABLE t ADD CONSTRAINT stop CHECK (n < {ROWS - 1})")
    assert "stop" in deltrie(*words).stderr
    node.sql("DELETE FROM t WHERE n <> -9")
    assert "--keep-deletions" in deltrie(*words).stderr


def test_a_load_goes_on_after_its_own_retractions_and_others_insertions(cluster, tmp_path):
    words = interrupt(cluster[0], tmp_path, first_lines="-9,-1\n")
    cluster[1].sql("INSERT INTO t VALUES (-1); CREATE TABLE other AS SELECT 1 AS n")
    cluster[1].sql("DELETE FROM other")
    deltrie(*words).check_returncode()
    assert count(cluster[0]) == ROWS


def test_a_load_goes_on_after_rows_have_expired(cluster, tmp_path):
    table = "(n INT, until TIMESTAMPTZ DEFAULT '2999-01-01') WITH (expires_at = 'until')"
    words = interrupt(cluster[0], tmp_path, table)
    cluster[1].sql("INSERT INTO t VALUES (-1, '2001-01-01')")
    eventually(lambda: not cluster[1].sql("SELECT 1 FROM signed_rows('t') WHERE n = -1"))
    deltrie(*words).check_returncode()
    assert count(cluster[0]) == ROWS


@pytest.mark.parametrize("options", [[], ["--keep-deletions"]])
def test_a_load_of_changes_does_not_go_on_once_its_table_is_truncated(cluster, tmp_path, options):
    words = interrupt(cluster[0], tmp_path, first_lines="-1,1\n-1,-1\n")
    cluster[1].sql("TRUNCATE t")
    assert "has been emptied since" in deltrie(*words, *options).stderr
    assert count(cluster[0]) == 0


def test_a_load_stops_if_its_file_is_written_anew_with_the_same_length_and_time(cluster, db, tmp_path):
    db.execute("CREATE TABLE t (n INT)")
    for name, n in [("a.csv", -1), ("b.csv", 1)]:
        (tmp_path / name).write_text(f"n\n{n}\n")
    path, first = tmp_path / "b.csv", (tmp_path / "b.csv").stat()
    with full_pipe() as output:
        run = subprocess.Popen([BINARY, "load", tmp_path, "--table", "t", "--at", cluster[0].address], stdout=output)
        eventually(lambda: cluster[0].sql("TABLE t"))
        path.write_text("n\n2\n")
        os.utime(path, ns=(first.st_atime_ns, first.st_mtime_ns))
    assert (run.wait(), count(cluster[0])) == (1, 0)
