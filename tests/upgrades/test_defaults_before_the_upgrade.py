"""The first version does not record that a default has been altered, so the rows of earlier tables are looked at once."""

import contextlib

import psycopg
import pytest
from harness import deltrie, eventually
from samples import ARCHIVES, altered_default, two_versions, unpack
from samples.first_version import running


def retract(node, table):
    """Says whether it was taken, once the node can tell."""

    def outcome():
        with contextlib.suppress(psycopg.errors.CannotConnectNow):
            try:
                node.sql(f"INSERT INTO {table} (a, _diff) VALUES (1, -1)")
            except psycopg.errors.UndefinedColumn:
                return "refused"
            return "taken"

    return eventually(outcome) == "taken"


@pytest.fixture
def lone(start_cluster):
    return start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]


def test_a_retraction_does_not_miss_a_row_of_the_first_versions_dump(lone, tmp_path):
    dump = unpack(altered_default.ARCHIVE, tmp_path)[1]
    for _ in range(2):
        deltrie("load", dump, "--at", lone.address).check_returncode()
    assert not retract(lone, "altered")
    lone.sql("INSERT INTO altered (a, c, _diff) VALUES (1, 5, -1)")
    assert lone.sql("SELECT * FROM signed_rows('altered')") == []


@pytest.mark.parametrize(("command", "name"), [("restore", "backup"), ("load", "dump")])
def test_a_retraction_does_not_miss_a_row_that_the_second_version_passed_on(lone, tmp_path, command, name):
    unpack(two_versions.ARCHIVE, tmp_path)
    deltrie(command, tmp_path / name, "--at", lone.address).check_returncode()
    assert [retract(lone, table) for table in ("altered", "unaltered")] == [False, True]
    assert lone.sql("SELECT * FROM signed_rows('altered') UNION ALL SELECT * FROM signed_rows('unaltered')") == [(1, 5, 1)]


def test_an_owner_can_say_that_a_default_was_never_altered(tmp_path):
    with running(unpack(two_versions.ARCHIVE, tmp_path)[0]) as node:
        assert not retract(node, "recorded")
        with pytest.raises(psycopg.errors.UndefinedColumn) as refused:
            node.sql("INSERT INTO recorded (a, _diff) VALUES (1, -1)")
        node.sql(refused.value.diag.message_hint.split(", ")[1].rstrip("."))
        node.restart()
        assert retract(node, "recorded")
        assert node.sql("SELECT * FROM signed_rows('recorded')") == [(2, 7, 1)]
        node.sql("ALTER TABLE recorded ALTER c SET DEFAULT 7")
        assert not retract(node, "recorded")


def test_an_upgrade_refuses_only_the_retractions_that_could_miss(lone, tmp_path):
    with running(unpack(two_versions.ARCHIVE, tmp_path)[0]) as node:
        assert [retract(node, table) for table in ("altered", "unaltered")] == [False, True]
        assert node.sql("SELECT * FROM signed_rows('unaltered')") == []
        # What was found is kept.
        node.sql("INSERT INTO unaltered VALUES (1, 6), (2, 7); DELETE FROM altered")
        node.restart()
        eventually(lambda: node.status()["ready"])
        deltrie("dump", tmp_path / "later", "--at", node.address).check_returncode()
        deltrie("load", tmp_path / "later", "--at", lone.address).check_returncode()
        for each in (node, lone):
            assert [retract(each, table) for table in ("altered", "unaltered")] == [False, True]


def test_a_key_from_a_sequence_is_not_taken_for_an_altered_default(lone, tmp_path):
    [archive] = [it for it in ARCHIVES if it.name == "format-3.tar.xz"]
    deltrie("load", unpack(archive, tmp_path)[1], "--at", lone.address).check_returncode()
    [orders] = [str(row) for row in lone.sql("SELECT * FROM pg_definitions") if "CREATE TABLE shop.orders" in str(row)]
    assert "PRIMARY KEY (id)" in orders and "HAD OTHER DEFAULT" not in orders
