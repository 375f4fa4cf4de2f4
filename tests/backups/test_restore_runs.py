"""A restore can be run again after any step, and neither half of one nor another cluster gives the latest backup."""

import contextlib
import re
import signal
import subprocess

import psycopg
import pytest
from harness import BINARY, Producer, deltrie, eventually
from harness.commands import run
from harness.faults import preload
from harness.memory import texts
from harness.upstream import Upstream
from samples import BACKUPS, SCHEMA, unpack


@pytest.fixture
def lone(start_cluster):
    return lambda name: start_cluster(name, nodes=1, workers=1, flags=["--copies", 1])[0]


def refusal(command, place, node):
    done = deltrie(command, place, "--at", node.address)
    assert done.returncode == 1, done.stdout
    return done.stderr


@contextlib.contextmanager
def restoring(place, node, until):
    """Gives the command's process, paused, once it has said that it is creating `until`."""
    with subprocess.Popen([BINARY, "restore", place, "--at", node.address], stdout=subprocess.PIPE, text=True) as it:
        try:
            assert f"Creating {until}\n" in it.stdout
            it.send_signal(signal.SIGSTOP)
            yield it
        finally:
            it.kill()


def fails_when_resumed(process):
    process.send_signal(signal.SIGCONT)
    process.communicate()
    return process.returncode == 1


def add_many(node, statement):
    """They keep a restore busy until it is paused."""
    with node.connect() as db:
        for n in range(100):
            db.execute(statement.format(n))


def read_as(node, user, query):
    with node.connect(user=user, password="word") as connection:
        return connection.execute(query).fetchall()


def test_half_a_restore_is_not_backed_up_and_its_next_run_brings_everything(lone, tmp_path):
    old, new, place = lone("old"), lone("new"), tmp_path / "backup"
    old.sql("CREATE TABLE scans AS SELECT 0 AS id")
    for n in range(60):
        old.sql(f"CREATE MATERIALIZED VIEW view_{n} AS SELECT id + {n} AS id FROM scans")
    old.sql("CREATE USER ann PASSWORD 'word'; GRANT SELECT ON view_59 TO ann")
    run("backup", place, old)
    with subprocess.Popen([BINARY, "restore", place, "--at", new.address], stdout=subprocess.PIPE, text=True) as first:
        next(line for line in first.stdout if "view_0" in line)
        new.kill()
        first.kill()
    new.start()
    eventually(lambda: new.status()["ready"])
    assert "has not finished" in refusal("backup", place, new)
    assert "has not finished" in refusal("dump", tmp_path / "dump", new)

    new.sql("CREATE USER ann PASSWORD 'word'")
    run("restore", place, new)
    assert read_as(new, "ann", "SELECT * FROM view_59") == [(59,)]
    new.sql("REVOKE SELECT ON view_59 FROM ann; DROP MATERIALIZED VIEW view_0")
    run("restore", place, new)
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        read_as(new, "ann", "SELECT * FROM view_59")
    run("backup", place, new)
    assert "lacks the cluster's users and their rights" in run("dump", tmp_path / "dump", new)


@pytest.mark.parametrize("dropped", ["MATERIALIZED VIEW base", "TABLE scans"])
def test_an_interrupted_repeat_brings_back_rights_only_if_it_began_with_no_relation_left(lone, tmp_path, dropped):
    old, new, place = lone("old"), lone("new"), tmp_path / "backup"
    old.sql("CREATE TABLE scans AS SELECT 0 AS id; CREATE MATERIALIZED VIEW base AS SELECT id FROM scans")
    for n in range(60):
        old.sql(f"CREATE VIEW view_{n} AS SELECT id FROM base")
    old.sql("CREATE USER ann PASSWORD 'word'; CREATE USER bob PASSWORD 'word'; GRANT SELECT ON scans TO ann")
    run("backup", place, old)
    run("restore", place, new)
    new.sql(f"DROP USER bob; REVOKE SELECT ON scans FROM ann; DROP {dropped} CASCADE")
    with subprocess.Popen([BINARY, "restore", place, "--at", new.address], stdout=subprocess.PIPE, text=True) as second:
        next(line for line in second.stdout if "base" in line)
        second.kill()
    assert "has not finished" in refusal("backup", place, new)
    run("restore", place, new)
    rights = "SELECT has_table_privilege('ann', 'scans', 'SELECT'), 'bob' IN (SELECT rolname FROM pg_roles)"
    assert new.sql(rights) == [(dropped == "TABLE scans",) * 2]
    new.sql("DROP USER IF EXISTS bob; REVOKE SELECT ON scans FROM ann")
    run("restore", place, new)
    assert new.sql(rights) == [(False, False)]


def test_a_sources_table_is_filled_though_the_backup_was_out_of_reach_for_a_while(lone, tmp_path):
    old, new, place = lone("old"), lone("new"), tmp_path / "backup"
    add_many(old, "CREATE SEQUENCE numbers_{}")
    with Upstream() as upstream:
        upstream.sql("CREATE TABLE orders (id INTEGER PRIMARY KEY); INSERT INTO orders VALUES (1)")
        upstream.sql("CREATE PUBLICATION everything FOR TABLE orders")
        old.sql(f"CREATE SOURCE shop FROM POSTGRES (connection = '{upstream.url}', publication = 'everything')")
        run("backup", place, old)
    with restoring(place, new, until="numbers_0") as first:
        place.rename(tmp_path / "away")
        assert fails_when_resumed(first)
    (tmp_path / "away").rename(place)
    run("restore", place, new)
    assert new.sql("SELECT id FROM shop.orders") + new.sql("SELECT name FROM system.sources") == [(1,), ("shop",)]


def test_what_a_later_run_creates_gets_no_default_privileges(lone, tmp_path):
    old, new, place = lone("old"), lone("new"), tmp_path / "backup"
    add_many(old, "CREATE SEQUENCE numbers_{}")
    old.sql("CREATE USER ann PASSWORD 'word'; ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO ann")
    old.sql("CREATE VIEW salaries AS SELECT 1 AS pay")
    old.sql("REVOKE SELECT ON salaries FROM ann")
    run("backup", place, old)
    with restoring(place, new, until="numbers_0") as first:
        new.sql("CREATE SEQUENCE salaries")
        assert fails_when_resumed(first)
    new.sql("DROP SEQUENCE salaries")
    run("restore", place, new)
    new.sql("CREATE VIEW later AS SELECT 1 AS id; ALTER USER ann PASSWORD 'word'")
    assert read_as(new, "ann", "SELECT * FROM later") == [(1,)]
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        read_as(new, "ann", "SELECT * FROM salaries")


def test_a_restore_is_finished_though_a_tables_rows_have_expired_and_no_other_restore_ends_it(lone, tmp_path):
    old, new, place = lone("old"), lone("new"), tmp_path / "backup"
    run("dump", tmp_path / "empty", old)
    old.sql("CREATE TABLE scans AS SELECT 0 AS id; CREATE TABLE visits (ends TIMESTAMPTZ) WITH (expires_at = 'ends')")
    old.sql("INSERT INTO visits VALUES (now() + INTERVAL '30 minutes')")
    add_many(old, "CREATE VIEW view_{} AS SELECT id FROM scans")
    run("backup", place, old)
    with restoring(place, new, until="view_0"):
        new.sql("INSERT INTO scans VALUES (1)")
    preload(new, "early_clock.c")
    new.restart()
    eventually(lambda: new.status()["ready"] and not new.sql("SELECT 1 FROM visits"))
    assert "has not finished" in refusal("load", tmp_path / "empty", new)
    assert "has not finished" in refusal("backup", place, new)
    assert "written to after it was restored" in refusal("restore", place, new)
    assert sorted(new.sql("SELECT id FROM view_99")) == [(0,), (1,)]
    run("backup", place, new)


def test_a_restore_that_has_brought_a_source_can_be_run_again(lone, tmp_path):
    old, new = lone("old"), lone("new")
    with Upstream() as upstream:
        upstream.sql("CREATE TABLE orders (id INTEGER PRIMARY KEY); INSERT INTO orders VALUES (1)")
        upstream.sql("CREATE PUBLICATION everything FOR TABLE orders")
        old.sql(f"CREATE SOURCE shop FROM POSTGRES (connection = '{upstream.url}', publication = 'everything')")
        run("backup", tmp_path / "backup", old)
    for _ in range(2):
        run("restore", tmp_path / "backup", new)
        assert new.sql("SELECT * FROM shop.orders") == [(1,)]


def test_the_backup_of_a_restored_cluster_is_the_latest_though_the_originals_time_was_ahead(lone, tmp_path):
    first, second, third, place = lone("first"), lone("second"), lone("third"), tmp_path / "backup"
    preload(first, "early_clock.c")
    first.restart()
    eventually(lambda: first.status()["ready"])
    first.sql("CREATE TABLE scans AS SELECT 1 AS id")
    assert first.status()["time"] > second.status()["time"] + 3_600_000
    run("backup", place, first)
    run("restore", place, second)
    second.sql("INSERT INTO scans VALUES (2)")
    run("backup", place, second)
    assert "of another cluster" in refusal("backup", place, third)
    run("restore", place, third)
    assert third.sql("SELECT * FROM scans ORDER BY id") == [(1,), (2,)]


def test_a_new_cluster_does_not_hide_a_backup_that_names_no_cluster(lone, tmp_path):
    unpack(BACKUPS[0], tmp_path)
    new = lone("new")
    for step in ["SELECT 1", SCHEMA, "INSERT INTO latest VALUES (1, 'new')", "DROP TABLE kinds, latest CASCADE"]:
        new.sql(step)
        assert "of another cluster" in refusal("backup", tmp_path / "backup", new)
    run("restore", tmp_path / "backup", new)
    new.sql("DROP TABLE kinds, latest CASCADE")
    run("backup", tmp_path / "backup", new)


def test_a_backup_that_names_no_cluster_is_followed_on_the_users_word_for_that_very_backup(lone, tmp_path):
    unpack(BACKUPS[0], tmp_path)
    one, other, place = lone("one"), lone("other"), tmp_path / "backup"
    one.sql(SCHEMA)
    time = int(re.search(r"--follows (\d+)", refusal("backup", place, one))[1])
    for node, follows, status in [(one, time - 1, 1), (one, time, 0), (one, time, 0), (other, time, 1)]:
        assert deltrie("backup", place, "--at", node.address, "--follows", str(follows)).returncode == status
    run("backup", place, one)


def test_a_restore_that_was_killed_before_its_first_table_is_not_ended_by_a_dump(lone, tmp_path):
    old, new = lone("old"), lone("new")
    old.sql("CREATE TABLE countries AS SELECT 'NZ' AS code")
    run("dump", tmp_path / "dump", old)
    old.sql("DROP TABLE countries; CREATE TABLE orders AS SELECT 1 AS id")
    add_many(old, "CREATE SEQUENCE numbers_{}")
    run("backup", tmp_path / "backup", old)
    with restoring(tmp_path / "backup", new, until="numbers_0") as process:
        process.kill()
    assert "has not finished" in refusal("load", tmp_path / "dump", new)
    assert "has not finished" in refusal("backup", tmp_path / "next", new)
    run("restore", tmp_path / "backup", new)
    run("backup", tmp_path / "next", new)


@pytest.mark.parametrize("command", ["backup", "dump"])
def test_half_a_restore_by_the_third_format_is_not_saved_until_it_is_given_up(lone, tmp_path, command):
    node = lone("node")
    node.sql("CREATE TABLE t (id INT)")
    [(oid,)] = node.sql("SELECT 't'::regclass::oid")

    def leave(load):
        """These producers are all that a4d8d79 leaves of a restore: one for each table, and then a receipt."""
        with Producer(node, "t", f"deltrie load: {load} 0") as producer:
            producer.write(1, {"id": [1]})

    leave(f"restore {oid} {5:032x} 0")
    leave(f"restored {6:032x}")
    run(command, tmp_path / "whole", node)
    leave(f"restore {oid} {7:032x} 0")
    assert "has not finished" in refusal(command, tmp_path / "half", node)
    node.sql('DROP PRODUCER "deltrie load: restore"')
    run(command, tmp_path / "given up", node)


def test_a_grant_comes_back_on_its_own_object_though_another_is_spelled_alike(lone, tmp_path):
    old, new = lone("old"), lone("new")
    old.sql("CREATE SCHEMA a; CREATE SEQUENCE a.b; CREATE SEQUENCE \"a.b\" START 50; CREATE USER ann PASSWORD 'word'")
    old.sql('GRANT USAGE ON SEQUENCE "a.b" TO ann')
    run("backup", tmp_path / "backup", old)
    for _ in range(2):
        run("restore", tmp_path / "backup", new)
    new.sql("ALTER USER ann PASSWORD 'word'")
    assert read_as(new, "ann", """SELECT nextval('"a.b"')""") == [(50,)]
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        read_as(new, "ann", "SELECT nextval('a.b')")


def test_a_restore_does_not_take_a_table_of_another_edition_for_its_own(lone, tmp_path):
    node, create = lone("node"), "CREATE TABLE parcels (id INTEGER PRIMARY KEY)"
    node.sql(f"EDITION 1 {create}")
    run("backup", tmp_path / "backup", node)
    node.sql(f"DROP TABLE parcels; {create}")
    assert 'has another "parcels"' in refusal("restore", tmp_path / "backup", node)


def test_a_table_of_rows_too_large_to_read_back_keeps_nothing_else_from_being_restored(start_cluster, tmp_path):
    old, new = (start_cluster(name, nodes=1, flags=["--copies", 1, "--memory", "1GiB"])[0] for name in ("old", "new"))
    old.sql("CREATE TABLE t (id BIGINT PRIMARY KEY, body TEXT); CREATE TABLE later AS SELECT 7 AS n")
    old.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
    with Producer(old, "t") as producer:
        for row in range(5):
            producer.write(row + 1, {"id": [row], "body": texts(1, 60_000_000)})
    run("backup", tmp_path / "backup", old)
    old.wipe()
    done = deltrie("restore", tmp_path / "backup", "--at", new.address)
    assert done.returncode == 0 or "could not be checked" in done.stderr, done.stderr
    assert new.sql("SELECT * FROM v, later") == [(5, 7)]
    run("backup", tmp_path / "backup", new)
