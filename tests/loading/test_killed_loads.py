"""A load that was killed goes on after its table has been altered."""

import json
import signal
import subprocess

import pytest
from harness import BINARY, deltrie, eventually

RETYPE, DROP = ("ALTER n TYPE NUMERIC(12, 2)", []), ("DROP m", ["--ignore", "m"])


def count(db):
    return db.execute("SELECT count(*) FROM t").fetchone()[0]


def kill_and_alter(db, words, change):
    """Runs a load until it has added a row."""
    before = count(db)
    with subprocess.Popen([BINARY, *words]) as run:
        eventually(lambda: run.poll() is not None or count(db) > before)
        run.kill()
    assert run.returncode <= 0
    db.execute(f"ALTER TABLE t {change}")


def finish(cluster, db, path, changes, rows):
    words = ["load", path, "--table", "t", "--at", cluster[0].address]
    for change, options in changes:
        kill_and_alter(db, words, change)
        words += options
    done = deltrie(*words)
    assert done.returncode == 0, done.stderr
    assert db.execute("SELECT count(*), sum(n) FROM t").fetchone() == (rows, sum(range(rows)))


@pytest.mark.parametrize("changes", [[RETYPE], [DROP], [RETYPE, DROP]], ids=["type", "drop", "killed twice"])
def test_a_load_that_was_killed_goes_on_once_a_column_has_another_type_or_is_gone(cluster, db, tmp_path, changes):
    db.execute("CREATE TABLE t (n INT, m INT)")
    (tmp_path / "a.csv").write_text("n,m\n" + "".join(f"{n},2\n" for n in range(1_000_000)))
    finish(cluster, db, tmp_path / "a.csv", changes, 1_000_000)


def test_a_load_of_long_texts_goes_on_though_its_batches_now_have_other_sizes(cluster, db, tmp_path):
    db.execute("CREATE TABLE t (n INT, m TEXT)")
    (tmp_path / "a.jsonl").write_text("".join(json.dumps({"n": n, "m": "x" * 300}) + "\n" for n in range(400_000)))
    finish(cluster, db, tmp_path / "a.jsonl", [("ADD note TEXT", []), DROP], 400_000)


def test_another_file_does_not_go_on_with_a_killed_load(cluster, db, tmp_path):
    db.execute("CREATE TABLE t (n INT, m INT)")
    words = ["load", tmp_path / "a.csv", "--table", "t", "--at", cluster[0].address]
    (tmp_path / "a.csv").write_text("n\n" + "1\n" * 1_000_000)
    kill_and_alter(db, words, "DROP m")
    (tmp_path / "a.csv").write_text("n\n1\n" + "2\n" * 1_000_000)
    assert "--label" in deltrie(*words).stderr
    assert db.execute("SELECT DISTINCT n FROM t").fetchall() == [(1,)]


def test_a_file_that_was_partly_in_a_dump_is_refused_after_its_restore(cluster, db, tmp_path):
    db.execute("CREATE TABLE t (n INT)")
    words = ["load", tmp_path / "a.csv", "--table", "t", "--at", cluster[0].address]
    (tmp_path / "a.csv").write_text("n\n" + "1\n" * 20_000_000)
    kill_and_alter(db, words, "ADD m INT")
    deltrie("dump", tmp_path / "dump", "--at", cluster[0].address).check_returncode()
    db.execute("DROP TABLE t")
    deltrie("load", tmp_path / "dump", "--at", cluster[0].address).check_returncode()
    restored = count(db)
    assert "came in with a restore" in deltrie(*words).stderr
    assert count(db) == restored


@pytest.mark.parametrize(("first", "then"), [("a.csv --label may", "a.csv"), ("a.csv", "link.csv"), ("link.csv", "a.csv")])
def test_a_killed_load_is_not_begun_again_by_another_label_or_name(cluster, db, tmp_path, first, then):
    def words(typed):
        name, *options = typed.split()
        return ["load", tmp_path / name, *options, "--table", "t", "--at", cluster[0].address]

    db.execute("CREATE TABLE t (n INT)")
    (tmp_path / "a.csv").write_text("n\n" + "1\n" * 5_000_000)
    (tmp_path / "link.csv").symlink_to("a.csv")
    kill_and_alter(db, words(first), "ADD m INT")
    deltrie(*words(then))
    for typed in (first, then):
        deltrie(*words(typed)).check_returncode()
    assert count(db) == 5_000_000


def test_a_killed_load_does_not_go_on_without_its_first_rows_once_its_table_is_filled_again(cluster, db, tmp_path):
    db.execute("CREATE TABLE t (n INT)")
    words = ["load", tmp_path, "--table", "t", "--at", cluster[0].address]
    (tmp_path / "b.csv").write_text("n\n" + "1\n" * 20_000_000)
    kill_and_alter(db, words, "ADD m INT")
    db.execute("TRUNCATE t")
    (tmp_path / "a.csv").write_text("n\n2\n")
    for _ in range(2):
        assert "has been emptied since" in deltrie(*words).stderr
    assert db.execute("SELECT DISTINCT n FROM t").fetchall() == [(2,)]


@pytest.mark.parametrize(
    "emptying",
    [
        "TRUNCATE t; INSERT INTO t VALUES (2)",
        "DELETE FROM t; INSERT INTO t VALUES (2)",
        "BEGIN ISOLATION LEVEL REPEATABLE READ; TRUNCATE t; INSERT INTO t VALUES (2); ALTER TABLE t RENAME m TO k; COMMIT",
    ],
)
def test_a_killed_load_does_not_go_on_once_a_statement_has_emptied_its_table(cluster, db, tmp_path, emptying):
    db.execute("CREATE TABLE t (n INT)")
    words = ["load", tmp_path / "a.csv", "--table", "t", "--at", cluster[1].address]
    (tmp_path / "a.csv").write_text("n\n" + "1\n" * 20_000_000)
    kill_and_alter(db, words, "ADD m INT")
    db.execute(emptying)
    assert "has been emptied since" in deltrie(*words).stderr
    assert db.execute("SELECT DISTINCT n FROM t").fetchall() == [(2,)]


def test_a_killed_load_goes_on_after_a_truncation_that_came_before_it_or_was_rolled_back(cluster, db, tmp_path):
    db.execute("CREATE TABLE t (n INT)")
    words = ["load", tmp_path, "--table", "t", "--at", cluster[0].address]
    (tmp_path / "a.csv").write_text("n\n3\n")
    deltrie(*words).check_returncode()
    db.execute("TRUNCATE t; INSERT INTO t VALUES (2)")
    (tmp_path / "a.csv").unlink()
    (tmp_path / "b.csv").write_text("n\n" + "1\n" * 5_000_000)
    kill_and_alter(db, words, "ADD m INT")
    db.execute("BEGIN; TRUNCATE t; ROLLBACK")
    db.execute("BEGIN; SAVEPOINT s; TRUNCATE t; ROLLBACK TO s; INSERT INTO t VALUES (2); COMMIT")
    deltrie(*words).check_returncode()
    assert db.execute("SELECT n, count(*) FROM t GROUP BY n ORDER BY n").fetchall() == [(1, 5_000_000), (2, 2)]


def test_a_killed_load_does_not_go_on_if_its_table_was_emptied_while_it_ran(cluster, db, tmp_path):
    db.execute("CREATE TABLE t (n INT)")
    words = ["load", tmp_path / "a.csv", "--table", "t", "--at", cluster[0].address]
    (tmp_path / "a.csv").write_text("n\n" + "1\n" * 20_000_000)
    with subprocess.Popen([BINARY, *words]) as run:
        eventually(lambda: run.poll() is not None or count(db) > 0)
        run.send_signal(signal.SIGSTOP)
        db.execute("TRUNCATE t")
        run.send_signal(signal.SIGCONT)
        eventually(lambda: run.poll() is not None or count(db) > 0)
        run.kill()
    assert "was emptied while that ran" in deltrie(*words).stderr


@pytest.mark.parametrize("way", ["in place", "by a rename"])
def test_no_row_is_loaded_from_a_file_that_was_written_anew_during_its_load(cluster, db, tmp_path, way):
    db.execute("CREATE TABLE t (n INT)")
    path, rows = tmp_path / "a.csv", 20_000_000
    words = ["load", path, "--table", "t", "--at", cluster[0].address]
    path.write_text("n\n" + "1\n" * rows)
    (other := tmp_path / "other.csv").write_text("n\n" + "2\n" * rows)
    with subprocess.Popen([BINARY, *words]) as run:
        eventually(lambda: run.poll() is not None or count(db) > 0)
        run.send_signal(signal.SIGSTOP)
        if way == "in place":
            path.write_bytes(other.read_bytes())
        else:
            other.replace(path)
        run.send_signal(signal.SIGCONT)
    assert (run.returncode == 0) == (count(db) == rows)
    path.write_text("n\n" + "1\n" * rows)
    deltrie(*words).check_returncode()
    assert db.execute("SELECT n, count(*) FROM t GROUP BY n").fetchall() == [(1, rows)]
