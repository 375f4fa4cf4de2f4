"""A new file and a past time that are refused needlessly."""

import json

import psycopg
import pytest
from harness import deltrie
from harness.known import KnownIssue, certain_known_issue


@pytest.fixture
def node(start_cluster):
    return start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]


@pytest.mark.parametrize("kind", [pytest.param("JSON", marks=certain_known_issue), "TEXT"])
def test_a_file_of_only_new_rows_follows_one_that_the_last_release_loaded(node, tmp_path, kind):
    """Other promise ("Any other file is new"). The error says that the table has its first rows, but it has none.

    Cause: `condition_for` leaves out JSON, arrays, stored-only types and NULLs. The control has another type.
    """
    table = {"name": "t", "is_table": True, "sql": f"CREATE TABLE t (depot INT, doc {kind})", "edition": 2}
    table |= {"files": ["t.csv"], "loaded": ["d0c08110bfb00252119fa426c06cf735.0"]}
    (tmp_path / "t.csv").write_text("depot,doc\n1,[0]\n")
    (tmp_path / "dump.json").write_text(json.dumps({"format": 3, "time": 1, "relations": [table]}))
    deltrie("load", tmp_path, "--at", node.address).check_returncode()
    (tmp_path / "new.csv").write_text("depot,doc\n" + "".join(f"1,[{n}]\n" for n in range(1, 200)))
    done = deltrie("load", tmp_path / "new.csv", "--table", "t", "--at", node.address)
    if "has its first rows" in done.stderr:
        raise KnownIssue(done.stderr)
    assert node.sql("SELECT count(*) FROM t") == [(200,)]


@pytest.mark.parametrize("name", [pytest.param("t", marks=certain_known_issue), "other"])
def test_a_past_time_of_an_untouched_table_outlasts_many_drops_of_another_name(node, name):
    """Other promise (`AS OF` reads all that `retain` covers), in any session with a temporary table or a longer path.

    Cause: all drops of namesakes share one log of 100, even those of one name. Once it overflows, `was_dropped` holds
    for every name. In the control the dropped view has no namesake.
    """
    with node.connect() as db:
        db.execute("CREATE SCHEMA staging; CREATE TABLE t (n INT); CREATE TABLE kept (n INT) WITH (retain = '1 hour')")
        [(time,)] = db.execute("SELECT current_tick()")
        for _ in range(101):
            db.execute(f"CREATE VIEW staging.{name} AS SELECT 1")
            db.execute(f"DROP VIEW staging.{name}")
        db.execute("CREATE TEMP TABLE scratch (n INT)")
        try:
            db.execute(f"SELECT * FROM kept AS OF {time}")
        except psycopg.errors.SnapshotTooOld as error:
            raise KnownIssue from error
