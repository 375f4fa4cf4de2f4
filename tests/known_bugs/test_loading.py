"""What a4d8d79 recorded is too little to know a file, or a backup's cluster, in every case."""

import json

import pytest
from harness import deltrie
from harness.known import KnownIssue, certain_known_issue
from samples import BACKUPS, SCHEMA, unpack

TRIGGER = [pytest.param(True, marks=certain_known_issue), False]


@pytest.fixture
def node(start_cluster):
    return start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]


def load(node, path, text):
    path.write_text(text)
    return deltrie("load", path, "--table", "t", "--at", node.address)


def numbers(node):
    return [n for (n,) in node.sql("SELECT n::int FROM t ORDER BY 1")]


@pytest.mark.parametrize(
    "change",
    [*(pytest.param(it, marks=certain_known_issue) for it in ["DROP note", "ALTER n TYPE DEC(9, 2)"]), "ADD more INT"],
)
def test_a_file_that_the_last_release_loaded_is_not_doubled_after_an_alter(node, tmp_path, change):
    """Applied twice, with exit status 0, after an upgrade in place as after this restore.

    Cause: `earlier_load_of` hashes the first row as the table holds it now. It tries no column that was dropped and
    that the file lacks, and no former type.
    """
    sql = "CREATE TABLE t (n INT, note TEXT)"
    # The identity is from a dump of that release.
    table = {"name": "t", "is_table": True, "sql": sql, "edition": 2, "files": ["t.csv"]}
    table["loaded"] = ["d0c08110bfb00252119fa426c06cf735.0"]
    (tmp_path / "t.csv").write_text("n,note\n1,\n2,\n")
    (tmp_path / "dump.json").write_text(json.dumps({"format": 3, "time": 1, "relations": [table]}))
    deltrie("load", tmp_path, "--at", node.address).check_returncode()
    node.sql(f"ALTER TABLE t {change}")
    done = load(node, tmp_path / "monday.csv", "n\n1\n2\n")
    if numbers(node) == [1, 1, 2, 2]:
        raise KnownIssue(done.stdout)
    assert numbers(node) == [1, 2]


@pytest.mark.parametrize("has_tables", TRIGGER)
def test_a_new_cluster_with_the_same_empty_tables_does_not_hide_an_older_releases_backup(node, tmp_path, has_tables):
    """The empty cluster's backup becomes the latest, so a restore succeeds with no rows.

    Cause: without a cluster's id, `descent::follows` goes by a relation's id and name, which the same script gives in
    every cluster.
    """
    unpack(BACKUPS[0], tmp_path)
    if has_tables:
        node.sql(SCHEMA)
    done = deltrie("backup", tmp_path / "backup", "--at", node.address)
    if done.returncode == 0:
        raise KnownIssue(done.stdout)
    assert "of another cluster" in done.stderr
