"""Sequences, `SERIAL`, identity and generated columns. No value is given twice."""

import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import Producer, deltrie, eventually
from harness.interleaving import Sent
from psycopg import errors


def one(db, query):
    return db.execute(query).fetchone()[0]


def test_each_row_gets_one_value_however_it_is_written(cluster, db):
    db.execute("CREATE TABLE t (id SERIAL PRIMARY KEY, name TEXT)")
    assert db.execute("INSERT INTO t (name) VALUES ('a'), ('b') RETURNING id, abs(id)").fetchall() == [(1, 1), (2, 2)]
    assert db.execute("INSERT INTO t VALUES (DEFAULT, 'c'), (DEFAULT, 'd') RETURNING id").fetchall() == [(3,), (4,)]
    db.execute("INSERT INTO t (name) SELECT name FROM t")
    with db.cursor().copy("COPY t (name) FROM STDIN") as copy:
        copy.write_row(["e"])
    assert one(db, "INSERT INTO t (name) VALUES ('f') ON CONFLICT (id) DO NOTHING RETURNING id") == 10
    assert db.execute("SELECT id FROM t ORDER BY id").fetchall() == [(id,) for id in range(1, 11)]
    assert db.execute("SELECT currval('t_id_seq'::regclass), lastval()").fetchone() == (10, 10)
    assert cluster[1].sql("SELECT setval(pg_get_serial_sequence('t', 'id'), max(id) + 90) FROM t") == [(100,)]
    assert db.execute("SELECT nextval(%s)", ["t_id_seq"]).fetchone() == (101,)
    with pytest.raises(errors.FeatureNotSupported):
        db.execute("WITH n AS (SELECT nextval('t_id_seq') AS x) SELECT * FROM n a, n b")
    db.execute("DROP TABLE t")
    assert one(db, "SELECT count(*) FROM pg_definitions") == 0


def test_a_generated_key_never_replaces_a_row(db):
    db.execute("CREATE TABLE t (id SERIAL PRIMARY KEY, name TEXT) WITH (on_conflict = 'replace')")
    db.execute("INSERT INTO t VALUES (1, 'given'), (2, 'given'), (3, 'given')")
    for statement in ["INSERT INTO t (name) VALUES ('x')", "INSERT INTO t (id, name, _diff) VALUES (DEFAULT, 'x', 1)"]:
        with pytest.raises(errors.UniqueViolation):
            db.execute(statement)
    with pytest.raises(errors.UniqueViolation), db.cursor().copy("COPY t (name) FROM STDIN") as copy:
        copy.write_row(["x"])
    assert db.execute("SELECT DISTINCT name FROM t").fetchall() == [("given",)]


def test_truncate_restarts_the_sequences_of_all_its_tables_if_it_commits(db):
    db.execute("CREATE TABLE a (id SERIAL); CREATE TABLE b (id SERIAL)")
    insert = "INSERT INTO a DEFAULT VALUES; INSERT INTO b DEFAULT VALUES"
    db.execute(f"{insert}; {insert}")
    db.execute(f"BEGIN; TRUNCATE a, b RESTART IDENTITY; {insert}; ROLLBACK")
    db.execute("TRUNCATE a, b")
    db.execute(insert)
    assert db.execute("SELECT * FROM a, b").fetchall() == [(3, 3)]
    db.execute("TRUNCATE a, b RESTART IDENTITY")
    db.execute(insert)
    assert db.execute("SELECT * FROM a, b").fetchall() == [(1, 1)]


def test_options_and_ends(db):
    db.execute(
        "CREATE SEQUENCE down AS smallint INCREMENT -2 MINVALUE 1 MAXVALUE 5 CYCLE; CREATE SEQUENCE s MAXVALUE 2"
    )
    assert [one(db, "SELECT nextval('down')") for _ in range(4)] == [5, 3, 1, 5]
    assert db.execute("SELECT nextval('s') FROM generate_series(1, 2)").fetchall() == [(1,), (2,)]
    with pytest.raises(errors.SequenceGeneratorLimitExceeded):
        db.execute("SELECT nextval('s')")
    db.execute("BEGIN; ALTER SEQUENCE s NO MAXVALUE RESTART WITH 7")
    assert one(db, "SELECT nextval('s')") == 7
    db.execute("COMMIT")
    assert one(db, "SELECT nextval('s')") == 8


def test_a_sequence_that_an_open_transaction_has_altered_is_still_shared(cluster, db):
    db.execute("CREATE SEQUENCE s")
    db.execute("BEGIN; ALTER SEQUENCE s MAXVALUE 100")
    values = [one(db, "SELECT nextval('s')"), *(cluster[1].sql("SELECT nextval('s')")[0][0] for _ in range(3))]
    db.execute("COMMIT")
    assert len({*values, one(db, "SELECT nextval('s')")}) == 5


def test_identity_and_generated_columns_take_no_values(cluster, db):
    db.execute("""CREATE TABLE t (id BIGINT GENERATED ALWAYS AS IDENTITY (START 10) PRIMARY KEY, n BIGINT,
                                  twice BIGINT GENERATED ALWAYS AS (2 * n) STORED)""")
    assert db.execute("INSERT INTO t (n) VALUES (1) RETURNING *").fetchall() == [(10, 1, 2)]
    for statement in ["INSERT INTO t (id) VALUES (1)", "UPDATE t SET twice = 1"]:
        with pytest.raises(errors.GeneratedAlways):
            db.execute(statement)
    db.execute("INSERT INTO t (id, n) OVERRIDING SYSTEM VALUE VALUES (1, 2)")
    db.execute("UPDATE t SET n = 5 WHERE id = 10")
    with Producer(cluster[1], "t") as producer:
        producer.write(1, {"id": [2], "n": [3]})
    db.execute("ALTER TABLE t ADD COLUMN more BIGINT GENERATED ALWAYS AS (n + 1) STORED")
    assert db.execute("SELECT * FROM t ORDER BY id").fetchall() == [(1, 2, 4, 3), (2, 3, 6, 4), (10, 5, 10, 6)]


def test_no_value_repeats_through_failures_a_dump_and_a_backup(start_cluster, tmp_path):
    cluster = start_cluster()
    cluster[0].sql("CREATE SCHEMA s; CREATE TABLE s.t (id BIGSERIAL, n INT GENERATED BY DEFAULT AS IDENTITY)")
    cluster[0].sql("ALTER SEQUENCE s.t_id_seq RENAME TO ids")
    given = []

    def insert_everywhere():
        def insert(node):
            with node.connect() as db:
                given.extend(one(db, "INSERT INTO s.t DEFAULT VALUES RETURNING id") for _ in range(20))

        threads = [threading.Thread(target=insert, args=[node]) for node in cluster.nodes]
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]

    insert_everywhere()
    cluster.restart_all()
    for save, restore in [("dump", "load"), ("backup", "restore")]:
        insert_everywhere()
        done = deltrie(save, tmp_path / save, "--at", cluster[0].address)
        assert done.returncode == 0, done.stderr
        cluster[0].sql("DROP SCHEMA s CASCADE")
        done = deltrie(restore, tmp_path / save, "--at", cluster[0].address)
        assert done.returncode == 0, done.stderr
    insert_everywhere()
    assert len(set(given)) == 240
    assert cluster[0].sql("SELECT count(DISTINCT id), count(DISTINCT n) FROM s.t") == [(240, 240)]
    cluster[0].sql("DROP TABLE s.t; DROP SCHEMA s")


@pytest.mark.parametrize(
    "then",
    [
        "ALTER SEQUENCE t_id_seq AS BIGINT",
        "SAVEPOINT s; TRUNCATE t RESTART IDENTITY; INSERT INTO t DEFAULT VALUES; ROLLBACK TO s",
    ],
)
@pytest.mark.parametrize("kind", ["", "TEMPORARY"])
def test_a_transactions_own_sequence_keeps_its_place(db, kind, then):
    db.execute(f"BEGIN; CREATE {kind} TABLE t (id SERIAL, name TEXT); INSERT INTO t (name) VALUES ('a'), ('b')")
    db.execute(f"{then}; COMMIT")
    assert one(db, "INSERT INTO t (name) VALUES ('c') RETURNING id") == 3
    db.execute("DROP TABLE t")


def test_a_new_sequence_does_not_go_on_from_one_that_was_rolled_back(db):
    db.execute("BEGIN; SAVEPOINT s; CREATE SEQUENCE first; SELECT nextval('first'); ROLLBACK TO s")
    db.execute("CREATE SEQUENCE invoices START 1000")
    assert one(db, "SELECT nextval('invoices')") == 1000


def test_a_transaction_draws_from_a_sequence_as_it_has_altered_it(db):
    db.execute("CREATE SEQUENCE s")
    db.execute("BEGIN; ALTER SEQUENCE s INCREMENT BY 50")
    assert [one(db, "SELECT nextval('s')") for _ in range(2)] == [1, 51]
    db.execute("COMMIT")
    assert one(db, "SELECT nextval('s')") == 101


def test_a_value_from_before_a_restart_is_not_committed_after_it(cluster, db):
    db.execute("CREATE TABLE t (id SERIAL)")
    db.execute("BEGIN; INSERT INTO t DEFAULT VALUES")
    cluster[1].sql("TRUNCATE t RESTART IDENTITY")
    with pytest.raises(errors.SerializationFailure):
        db.execute("COMMIT")


def test_statements_that_need_one_sequence_wait_for_a_failure_together(start_cluster):
    cluster = start_cluster()
    cluster[0].sql("CREATE TABLE t (id BIGSERIAL, n INT)")
    sessions = [cluster[0].connect() for _ in range(5)]
    for db in sessions:
        db.execute("BEGIN; INSERT INTO t VALUES (-1, 0)")
    sessions[-1].execute("SET statement_timeout = '1s'")
    cluster[1].kill()
    cluster[2].kill()
    *patient, hurried = [Sent(db, "INSERT INTO t (n) VALUES (1)") for db in sessions]
    assert (hurried.outcome(), patient[0].outcome()) == ("57014", "57P03")
    assert all(insert.ends_within(10) for insert in patient)


@pytest.mark.parametrize(
    "script",
    [
        "SELECT CASE WHEN count(*) = 0 THEN setval('s', 1, false) END FROM t",
        "SELECT coalesce(setval('s', max(id) + 5), setval('s', 1, false)) FROM t",
        "SELECT CASE WHEN EXISTS (SELECT FROM t) THEN 0 ELSE (SELECT setval('s', 1)) END",
        "SELECT count(*) > 0 OR setval('s', 1) > 0 FROM t",
        "SELECT setval('s', nextval('s') + 10)",
        "SELECT n, CASE WHEN n > 10 THEN nextval('s') END FROM t ORDER BY n",
        "SELECT n, nextval('s') FROM t ORDER BY n DESC LIMIT 2",
        "SELECT nextval('s'), lastval(), abs(nextval('s')), currval('s') FROM generate_series(1, 3)",
        "INSERT INTO t (n) SELECT n + 1 FROM t ORDER BY n",
        "INSERT INTO t (n) SELECT * FROM (SELECT n FROM t ORDER BY n DESC) AS sorted",
        "WITH sorted AS (SELECT n FROM t ORDER BY n DESC) INSERT INTO t (n) SELECT * FROM sorted",
        "INSERT INTO t (n) SELECT g FROM generate_series(1, 20000) g ORDER BY md5(g::text)",
        "INSERT INTO t VALUES (nextval('s'), currval('s')), (nextval('s'), currval('s'))",
        "INSERT INTO t VALUES (DEFAULT, 1), (100, 2), (DEFAULT, 3), (nextval('s'), 4), (DEFAULT, 5)",
        "INSERT INTO t (n) VALUES (currval('s'))",
        "INSERT INTO t (n) VALUES (currval('s')), (currval('s'))",
        "INSERT INTO t (n) VALUES (1), (2) RETURNING id, currval('s')",
        "UPDATE t SET n = coalesce(nullif(n, 10), nextval('s'))",
        "ALTER SEQUENCE s INCREMENT BY 50",
        "SELECT setval('s', 100, false); ALTER SEQUENCE s INCREMENT BY 50",
        "BEGIN; ALTER SEQUENCE s INCREMENT BY 50; SELECT nextval('s'); COMMIT",
        "BEGIN; ALTER SEQUENCE s RESTART; SELECT nextval('s'); ALTER SEQUENCE s INCREMENT BY 50; COMMIT",
    ],
)
def test_sequences_give_the_values_that_they_give_in_postgresql(db, postgres, script):
    def answers(connection):
        connection.execute("CREATE TEMP SEQUENCE s; CREATE TEMP TABLE t (id INT DEFAULT nextval('s'), n INT)")
        connection.execute("INSERT INTO t VALUES (1, 30), (2, 10), (3, 20); SELECT setval('s', 3)")
        statements = [*script.split(";"), "SELECT * FROM t ORDER BY id, n", "SELECT nextval('s')"]
        return [cursor.fetchall() for cursor in map(connection.execute, statements) if cursor.description]

    with psycopg.connect(postgres, autocommit=True) as reference:
        assert answers(db) == answers(reference)


@pytest.mark.parametrize("given, lines", [("a INT DEFAULT 1,", b"1\n"), ("", b"\n")])
def test_copy_of_a_whole_table_leaves_out_its_generated_columns(db, given, lines):
    db.execute(f"CREATE TABLE t ({given} b INT GENERATED ALWAYS AS (2) STORED, gone INT)")
    db.execute("ALTER TABLE t DROP gone")
    db.execute("INSERT INTO t DEFAULT VALUES")
    with db.cursor().copy("COPY t TO STDOUT") as copy:
        assert b"".join(copy) == lines
    with db.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write(lines)
    assert db.execute("SELECT b FROM t").fetchall() == [(2,), (2,)]


@pytest.mark.parametrize("rest", ["", "FROM (VALUES (1)) one"])
def test_rows_that_come_one_by_one_are_charged_for_their_size(db, rest):
    db.execute(f"CREATE TABLE t (a INT, {', '.join(f'b{n} BOOLEAN' for n in range(100))})")
    assert db.execute(f"INSERT INTO t (a) SELECT generate_series(1, 45000) {rest}").rowcount == 45000
    assert db.execute("SELECT count(DISTINCT a) FROM t").fetchall() == [(45000,)]


def test_a_row_with_a_count_must_give_its_own_key(db):
    db.execute("CREATE TABLE t (id SERIAL PRIMARY KEY, n INT)")
    with pytest.raises(errors.FeatureNotSupported, match="_diff"):
        db.execute("INSERT INTO t (n, _diff) VALUES (7, 2)")
    with pytest.raises(errors.FeatureNotSupported, match="_diff"), db.cursor().copy("COPY t (n, _diff) FROM STDIN") as copy:
        copy.write_row([7, -1])
    db.execute("INSERT INTO t (id, n, _diff) VALUES (1, 7, 2)")
    assert db.execute("SELECT * FROM t").fetchall() == [(1, 7)]


def test_a_scripts_last_write_is_not_run_again_with_a_value_from_before_a_restart(cluster, db):
    db.execute("CREATE TABLE t (id SERIAL); CREATE SEQUENCE reached")
    db.execute("BEGIN; TRUNCATE t RESTART IDENTITY")
    script = "SELECT nextval('t_id_seq'); SELECT nextval('reached'); INSERT INTO t VALUES (currval('t_id_seq'))"
    with ThreadPoolExecutor() as pool:
        writing = pool.submit(cluster[1].sql, script)
        eventually(lambda: cluster[0].sql("SELECT 1 FROM reached WHERE is_called"))
        db.execute("COMMIT")
        with pytest.raises(errors.SerializationFailure):
            writing.result()
