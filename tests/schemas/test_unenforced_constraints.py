"""No client comes to rely on a constraint that is not enforced, unless it has said that it knows."""

import psycopg
import pytest
from adbc_driver_flightsql import dbapi
from harness import deltrie
from harness.commands import dump_and_restore

CONSTRAINTS = [
    "UNIQUE (a)",
    "FOREIGN KEY (a) REFERENCES t ON DELETE CASCADE",
    "EXCLUDE USING gist (a WITH =)",
    "CHECK (a > 0) NOT VALID",
    "CHECK (is_fine(a))",
    "CHECK (a < extract(year FROM now()))",
]
OTHERS = [
    "CREATE TABLE u (a INT UNIQUE)",
    "CREATE TEMP TABLE u (a INT REFERENCES t)",
    "CREATE SCHEMA s CREATE TABLE u (a INT UNIQUE NOT ENFORCED, b INT UNIQUE)",
    "CREATE UNIQUE INDEX ON t (a)",
    'CREATE TABLE u (a TEXT COLLATE "en_US")',
    'ALTER TABLE t ALTER a TYPE TEXT COLLATE "en_US"',
    'CREATE DOMAIN word AS TEXT COLLATE "en_US"',
]


@pytest.fixture(autouse=True)
def table(db):
    db.execute("CREATE TABLE t (id INT PRIMARY KEY, a INT); INSERT INTO t VALUES (1, 1)")


def assert_refused(db, statement):
    with pytest.raises(psycopg.NotSupportedError, match="unenforced_constraints"):
        db.execute(statement)


@pytest.mark.parametrize("constraint", CONSTRAINTS)
def test_a_constraint_must_say_that_it_is_not_enforced(db, constraint):
    for statement in ["CREATE TABLE u (a INT, {})", "ALTER TABLE t ADD {}"]:
        assert_refused(db, statement.format(constraint))
        db.execute(statement.format(f"{constraint} NOT ENFORCED"))
    db.execute(f"CREATE TABLE IF NOT EXISTS u (a INT, {constraint})")
    db.execute("ALTER TABLE t ADD b INT CHECK (a > 0)")


@pytest.mark.parametrize("statement", OTHERS)
def test_a_session_may_accept_them_all(db, statement):
    assert_refused(db, statement)
    db.execute(f"BEGIN; SET LOCAL unenforced_constraints = accept; {statement}; COMMIT")
    # A temporary table outlasts its session for up to a second, in which the next test would meet it.
    db.execute("DROP TABLE IF EXISTS u")


def test_flight_sql_refuses_them_too(cluster):
    with (
        dbapi.connect(f"grpc://{cluster[0].host}:{cluster[0].port + 1}", autocommit=True) as connection,
        connection.cursor() as cursor,
        pytest.raises(dbapi.Error, match="UNIQUE constraint"),
    ):
        cursor.execute("CREATE TABLE u (a INT UNIQUE)")


@pytest.mark.parametrize("key", ["ALTER TABLE t ADD UNIQUE (a)", "CREATE UNIQUE INDEX ON t (a)"])
def test_an_insert_does_not_count_on_such_a_key_to_skip_duplicates(db, key):
    db.execute(f"SET unenforced_constraints = accept; {key}")
    assert_refused(db, "INSERT INTO t VALUES (2, 1) ON CONFLICT DO NOTHING")
    assert db.execute("INSERT INTO t VALUES (1, 2) ON CONFLICT (id) DO NOTHING").rowcount == 0
    db.execute("SET unenforced_constraints = ignore")
    assert db.execute("INSERT INTO t VALUES (2, 1) ON CONFLICT DO NOTHING").rowcount == 1


def test_a_truncate_does_not_count_on_a_foreign_key_to_cascade(db):
    db.execute("CREATE TABLE child (id INT REFERENCES t NOT ENFORCED); CREATE TABLE other (id INT)")
    assert_refused(db, "TRUNCATE t CASCADE")
    assert_refused(db, "TRUNCATE other, t RESTART IDENTITY CASCADE")
    assert db.execute("SELECT id FROM t").fetchall() == [(1,)]
    db.execute("TRUNCATE child CASCADE; TRUNCATE t, child CASCADE")
    assert db.execute("SELECT id FROM t").fetchall() == []


def test_a_dump_that_has_them_is_restored_with_no_setting(cluster, db, tmp_path):
    db.execute("SET unenforced_constraints = accept")
    db.execute(f'CREATE TABLE u (a INT, b TEXT COLLATE "en_US", {", ".join(CONSTRAINTS)})')
    db.execute("CREATE UNIQUE INDEX by_a ON u (a); INSERT INTO u VALUES (1, 'x')")
    dump_and_restore(cluster, tmp_path / "dump", "DROP TABLE t, u")
    assert db.execute("SELECT * FROM u").fetchall() == [(1, "x")]
    assert_refused(db, "INSERT INTO u VALUES (1) ON CONFLICT DO NOTHING")


def test_a_sources_table_is_held_to_the_same(start_cluster, broker, tmp_path):
    node, restored = (start_cluster(name, nodes=1, workers=1, flags=["--copies", 1])[0] for name in ("a", "b"))
    create = f"CREATE SOURCE s (a INT UNIQUE) FROM KAFKA ({broker.topic().options})"
    with node.connect() as connection:
        assert_refused(connection, create)
        connection.execute("SET unenforced_constraints = accept")
        connection.execute(create)
    for command, at in [("backup", node), ("restore", restored)]:
        done = deltrie(command, tmp_path / "backup", "--at", at.address)
        assert done.returncode == 0, done.stderr
    assert restored.sql("SELECT name FROM system.sources") == [("s",)]
