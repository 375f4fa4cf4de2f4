"""No definition that fails keeps any table's rows from being restored."""

import json

import psycopg
import pytest
from harness import deltrie
from samples import flawed, unpack


@pytest.fixture
def node(start_cluster):
    return start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]


def test_a_backup_that_its_own_release_could_not_restore_gives_back_all_its_rows(node, tmp_path):
    unpack(flawed.ARCHIVE, tmp_path)
    restore = ["restore", tmp_path / "backup", "--at", node.address]
    done = deltrie(*restore)
    assert done.returncode == 1 and "all is restored but for" in done.stderr, done.stderr
    assert {query: node.sql(query) for query in flawed.ROWS} == {query: [row] for query, row in flawed.ROWS.items()}
    for name in ("shop.casts", "shop.expiring", "disowned", "days"):
        assert f"cannot create {name} " in done.stderr
    # Only the parts that fail are left out, and no sequence starts again.
    with pytest.raises(psycopg.errors.CheckViolation):
        node.sql("INSERT INTO shop.casts VALUES (3, 0)")
    with pytest.raises(psycopg.errors.NotNullViolation):
        node.sql("INSERT INTO disowned DEFAULT VALUES")

    node.sql("INSERT INTO boxes VALUES (2, 30); INSERT INTO orders DEFAULT VALUES")
    node.sql("ALTER TABLE shop.casts ALTER id SET DEFAULT nextval('shop.numbers')")
    assert "all is restored but for" in deltrie(*restore).stderr
    node.sql("ALTER USER ann PASSWORD 'word'")
    with node.connect(user="ann", password="word") as ann:
        assert ann.execute("SELECT count(*) FROM heights").fetchall() == [(2,)]
    again = deltrie("backup", *restore[1:])
    assert again.returncode == 0, again.stderr


def test_a_type_that_the_last_release_mistook_keeps_no_rows_out(node, tmp_path):
    unpack(flawed.RETYPED, tmp_path)
    done = deltrie("restore", tmp_path / "backup", "--at", node.address)
    assert done.returncode == 1 and 'without the type of column "status"' in done.stderr, done.stderr
    assert node.sql("SELECT id, status FROM orders") == [(1, "open")]


def test_a_definition_that_was_not_proved_is_not_run_and_its_table_gets_its_rows(node, tmp_path):
    why = "its statement would give it other checks"
    table = {"name": "t", "is_table": True, "sql": "CREATE TABLE t (n BIGINT CHECK (n > 0))", "files": ["t.csv"]}
    relations = [
        table | {"unproved": {"why": why, "bare": 'CREATE TABLE "t" ("n" BIGINT)'}},
        {"name": "wrong", "is_table": False, "sql": "CREATE VIEW wrong AS SELECT 1", "unproved": {"why": why}},
        {"name": "sound", "is_table": False, "sql": "CREATE VIEW sound AS SELECT n FROM t"},
    ]
    (tmp_path / "t.csv").write_text("n\n1\n")
    (tmp_path / "dump.json").write_text(json.dumps({"format": 3, "time": 1, "relations": relations}))
    done = deltrie("load", tmp_path, "--at", node.address)
    assert done.returncode == 1 and why in done.stderr and "of t, wrong." in done.stderr, done.stderr
    assert node.sql("SELECT name FROM pg_definitions ORDER BY name") == [("sound",), ("t",)]
    assert node.sql("SELECT * FROM sound") == [(1,)]
