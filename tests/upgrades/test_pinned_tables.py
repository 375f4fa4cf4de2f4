"""A table keeps the rules by which its rows were checked, computed and kept: through upgrades, changes and copies."""

import psycopg
import pytest
from harness import deltrie, eventually
from random_ddl.trial import WAYS, copy
from samples import mid_upgrade, namesakes, unpack
from samples.first_version import ARCHIVE, running

PINNED = ["checked", "computed", "held", "typed"]


@pytest.fixture
def lone(start_cluster):
    return lambda name: start_cluster(name, nodes=1, workers=1, flags=["--copies", 1])[0]


def require_first_rules(node):
    eventually(lambda: sorted(node.status()["pinned"]) == PINNED)
    node.sql("INSERT INTO held VALUES ('Hold', '2020-01-01'), ('done', '2020-01-01')")
    eventually(lambda: not node.sql("SELECT 1 FROM held WHERE state = 'done'"))
    for table in ("checked", "computed", "typed"):
        node.sql(f"INSERT INTO {table} (state) VALUES ('Hold')")
    assert node.sql("SELECT DISTINCT is_held FROM computed") == [(True,)]
    for table in PINNED:
        assert node.sql(f"SELECT DISTINCT state::text FROM {table} ORDER BY 1") == [("HOLD",), ("Hold",)]
    assert node.sql("SELECT * FROM matches") == []


def test_an_upgraded_cluster_and_its_copies_keep_the_rules(lone, tmp_path):
    with running(unpack(ARCHIVE, tmp_path)[0]) as node:
        require_first_rules(node)
        for table in [*PINNED, "plain"]:
            node.sql(f"ALTER TABLE {table} ADD note TEXT")
            node.sql(f"ALTER TABLE {table} RENAME state TO other; ALTER TABLE {table} RENAME other TO state")
        node.restart()
        eventually(lambda: node.status()["ready"])
        require_first_rules(node)
        # That release's backup names no cluster, and all its tables have been rewritten.
        [time] = [manifest.name.split("-")[0] for manifest in (tmp_path / "backup/manifests").iterdir()]
        deltrie("backup", tmp_path / "backup", "--at", node.address, "--follows", time).check_returncode()
        for way in WAYS:
            done = copy(way, node, target := lone(f"from-{way}"), tmp_path)
            assert done.returncode == 0, done.stderr
            require_first_rules(target)


@pytest.mark.parametrize("archive", [ARCHIVE, mid_upgrade.ARCHIVE], ids=["at the first version", "in an upgrade"])
def test_a_stopped_cluster_has_the_newest_version_from_its_first_statement(lone, tmp_path, archive):
    newest = lone("new").status()["version"]
    with running(unpack(archive, tmp_path)[0]) as node:
        node.sql("CREATE TABLE later (state CITEXT CHECK (state <> 'hold'::text)); INSERT INTO later VALUES ('HOLD')")
        assert node.status()["version"] == newest
        require_first_rules(node)


@pytest.mark.parametrize(("command", "name"), [("restore", "backup"), ("load", "dump")])
def test_what_the_first_version_saved_comes_back_with_its_rules(lone, tmp_path, command, name):
    unpack(ARCHIVE, tmp_path)
    node = lone("new")
    for _ in range(2):
        done = deltrie(command, tmp_path / name, "--at", node.address)
        assert done.returncode == 0, done.stderr
    require_first_rules(node)


def test_a_pinned_table_takes_no_further_outdated_expression_and_is_freed_with_its_last(cluster, db):
    db.execute("CREATE TABLE t (name CITEXT CONSTRAINT old CHECK (name <> 'ada'::text)) WITH (version = '1')")
    with pytest.raises(psycopg.errors.CheckViolation):
        db.execute("INSERT INTO t VALUES ('Ada')")
    db.execute("ALTER TABLE t ADD CHECK (name <> 'cy')")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="rules of version 1"):
        db.execute("ALTER TABLE t ADD CHECK (name <> 'bo'::text)")
    for refused in ["ALTER TABLE t SET (version = '2')", "CREATE TABLE u (id INT) WITH (version = '99')"]:
        with pytest.raises(psycopg.Error, match="version"):
            db.execute(refused)
    db.execute("ALTER TABLE t DROP CONSTRAINT old, ADD CHECK (name <> 'bo'::text)")
    db.execute("INSERT INTO t VALUES ('Bo')")
    eventually(lambda: cluster[0].status()["pinned"] == [])


def test_a_column_keeps_the_type_that_the_first_version_stored_it_as(tmp_path):
    folder = unpack(namesakes.ARCHIVE, tmp_path)[0]
    for _ in range(2):
        with running(folder, namesakes.PORT) as node:
            eventually(lambda: node.status()["version"] > 2)
            assert node.sql("SELECT * FROM shop.a, shop.b") == [("7", 7)]
