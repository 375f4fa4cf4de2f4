"""A sequence's functions are called as often as in PostgreSQL, and in its order. Expectations are PostgreSQL's."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from psycopg import errors


@pytest.mark.parametrize(
    "query, count",
    [
        ("SELECT n FROM orders, LATERAL (SELECT nextval('s') AS n FROM generate_series(1, parcels)) AS x", 6),
        ("SELECT n FROM orders LEFT JOIN LATERAL (SELECT nextval('s') AS n WHERE parcels > 0) AS x ON true", 3),
        ("SELECT (SELECT nextval('s') WHERE parcels > 0) FROM orders", 3),
        ("SELECT (SELECT gen_random_uuid() WHERE parcels > 0) FROM orders", 3),
        ("SELECT (SELECT max(random()) FROM orders o WHERE o.parcels = orders.parcels) FROM orders", 3),
        ("SELECT (SELECT (SELECT random() WHERE n > 0) FROM (SELECT parcels AS n) x) FROM orders", 3),
    ],
)
def test_a_correlated_subquery_draws_anew_for_each_row(db, query, count):
    db.execute("CREATE SEQUENCE s; CREATE TABLE orders (id INT, parcels INT)")
    db.execute("INSERT INTO orders VALUES (1, 2), (2, 2), (2, 2)")
    drawn = db.execute(query).fetchall()
    assert len(drawn) == len(set(drawn) - {(None,)}) == count


def test_a_random_test_in_a_subquery_does_not_treat_equal_rows_alike(db):
    db.execute("CREATE TABLE t AS SELECT 1 AS a FROM generate_series(1, 200)")
    (count,) = db.execute("SELECT count(*) FROM t WHERE EXISTS (SELECT 1 WHERE a = 1 AND random() < 0.5)").fetchone()
    assert 0 < count < 200


@pytest.mark.parametrize(
    "query",
    [
        "SELECT count(*) FROM (SELECT setval('s', 100)) AS x",
        "WITH x AS (SELECT setval('s', 100)) SELECT 1 FROM x",
        "SELECT count(*) FROM (SELECT nextval('s') FROM generate_series(1, 100)) AS x",
    ],
)
def test_a_call_whose_value_is_not_used_has_its_effect(db, query):
    db.execute("CREATE SEQUENCE s")
    db.execute(query)
    assert db.execute("SELECT nextval('s')").fetchall() == [(101,)]


@pytest.mark.parametrize("rows_come_first", [True, False])
def test_alter_and_copy_fill_columns_row_by_row(db, rows_come_first):
    alter = "ALTER TABLE t ADD id INT DEFAULT nextval('s'), ADD code TEXT DEFAULT 'X' || currval('s')"
    db.execute("CREATE SEQUENCE s; CREATE TABLE t (n INT)")
    if not rows_come_first:
        db.execute(alter)
    with db.cursor().copy("COPY t (n) FROM STDIN") as copy:
        copy.write("1\n2\n3\n")
    if rows_come_first:
        db.execute(alter)
    assert db.execute("SELECT id, code FROM t ORDER BY 1").fetchall() == [(1, "X1"), (2, "X2"), (3, "X3")]


def test_a_transaction_reads_the_position_of_its_own_sequence(db):
    with db.transaction():
        db.execute("CREATE SEQUENCE s")
        for value in (50, 60):
            db.execute(f"SELECT setval('s', {value})")
            assert db.execute("SELECT last_value, is_called FROM s", prepare=True).fetchall() == [(value, True)]


def test_lastval_follows_a_setval_of_its_own_sequence(db):
    db.execute("CREATE SEQUENCE s; CREATE SEQUENCE other")
    db.execute("SELECT nextval('s'); SELECT setval('s', 100); SELECT setval('other', 7)")
    assert db.execute("SELECT lastval()").fetchall() == [(100,)]


def test_an_update_calls_in_the_order_of_its_tables_columns(db):
    db.execute("CREATE SEQUENCE s; CREATE TABLE t (a INT, b INT)")
    db.execute("INSERT INTO t VALUES (nextval('s'), 0)")
    assert db.execute("UPDATE t SET b = currval('s'), a = nextval('s') RETURNING a, b").fetchall() == [(2, 2)]


def test_two_that_create_one_sequence_do_not_both_keep_its_first_value(cluster, db):
    db.execute("BEGIN; CREATE SEQUENCE IF NOT EXISTS invoices")
    assert db.execute("SELECT nextval('invoices')").fetchall() == [(1,)]
    cluster[1].sql("CREATE SEQUENCE IF NOT EXISTS invoices")
    assert cluster[1].sql("SELECT nextval('invoices')") == [(1,)]
    with pytest.raises(errors.SerializationFailure):
        db.execute("COMMIT")


@pytest.mark.parametrize("call", ["lastval()", "currval('s')"])
def test_discard_all_forgets_the_last_values(db, call):
    db.execute("CREATE SEQUENCE s")
    db.execute("SELECT nextval('s')")
    db.execute("DISCARD ALL")
    with pytest.raises(errors.ObjectNotInPrerequisiteState):
        db.execute(f"SELECT {call}")


@pytest.mark.parametrize("pick", ["nextval('s') + id", "u.id FROM t u WHERE u.id <> t.id ORDER BY random() LIMIT 1"])
def test_many_correlated_subqueries_may_draw(db, pick):
    db.execute("CREATE SEQUENCE s; CREATE TABLE t (id INT); INSERT INTO t VALUES (1), (2)")
    rows = db.execute(f"SELECT {', '.join([f'(SELECT {pick})'] * 8)} FROM t").fetchall()
    assert len(rows) == 2 and all(all(row) for row in rows)


def test_a_timeout_stops_a_statement_that_sets_a_sequence_for_each_row(db):
    db.execute("CREATE SEQUENCE s")
    with pytest.raises(errors.QueryCanceled), db.transaction():
        db.execute("SET LOCAL statement_timeout = 200")
        db.execute("SELECT setval('s', n) FROM generate_series(1, 4000) n")
    assert db.execute("SELECT last_value < 4000 FROM s").fetchall() == [(True,)]


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT 1 FROM (SELECT setval('s', 50)) q WHERE EXISTS (SELECT FROM empty)",
        "SELECT * FROM (SELECT setval('s', 50)) q WHERE now() < '2000-01-01'",
        "SELECT count(*) FROM (SELECT setval('s', 50)) q HAVING false",
        "SELECT (SELECT setval('s', 50)) FROM empty",
        "SELECT * FROM empty LEFT JOIN (SELECT setval('s', 50)) q ON true",
        "UPDATE empty SET id = (SELECT setval('s', 50))",
        "SELECT * FROM (SELECT setval('s', n) FROM generate_series(1, 3) n) q LIMIT 1",
        "SELECT CASE WHEN random() > 2 THEN (SELECT setval('s', 50)) END",
    ],
)
def test_a_setval_that_postgresql_would_skip_is_refused(db, statement):
    db.execute("CREATE SEQUENCE s; CREATE TABLE empty (id INT)")
    with pytest.raises(errors.FeatureNotSupported, match="setval"):
        db.execute(statement)
    assert db.execute("SELECT nextval('s')").fetchall() == [(1,)]


@pytest.mark.parametrize(
    ("first", "then"),
    [
        ("EXISTS (SELECT FROM t) OR", 1),
        ("NOT EXISTS (SELECT FROM t) AND", 1),
        ("(SELECT max(id) FROM t) > 0 OR", 1),
        ("EXISTS (SELECT FROM t) AND", 51),
        ("(SELECT max(id) FROM t) > 8 OR", 51),
    ],
)
def test_a_subquery_sets_a_sequence_only_if_an_earlier_operand_leaves_the_answer_open(db, first, then):
    db.execute("CREATE SEQUENCE s; CREATE TABLE t (id INT); INSERT INTO t VALUES (7), (8)")
    db.execute(f"SELECT {first} (SELECT setval('s', 50)) > 0")
    assert db.execute("SELECT nextval('s')").fetchall() == [(then,)]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT setval('s', (SELECT max(id) FROM t)), setval('r', (SELECT max(id) FROM t))",
        "SELECT (SELECT setval('s', max(id)) FROM t), (SELECT setval('r', max(id)) FROM t)",
        "WITH a AS (SELECT setval('s', 50)), b AS (SELECT setval('r', max(id)) FROM t) SELECT * FROM a, b",
        "SELECT setval('s', id) FROM t UNION ALL SELECT setval('r', 50) WHERE EXISTS (SELECT FROM t)",
        "SELECT setval('s', id) FROM t WHERE setval('r', id) > 0",
        "SELECT setval('s', n), setval('r', n) FROM generate_series(1, 50) n ORDER BY n DESC LIMIT 1",
        "SELECT * FROM (SELECT setval('s', max(id)), setval('r', 50) FROM t) q LIMIT 100",
        "SELECT coalesce((SELECT setval('s', max(id)) FROM t), setval('s', 1, false)), setval('r', 50)",
    ],
)
def test_one_query_sets_several_sequences(db, query):
    db.execute("CREATE SEQUENCE s; CREATE SEQUENCE r; CREATE TABLE t AS SELECT 50 AS id")
    db.execute(query)
    assert db.execute("SELECT nextval('s'), nextval('r')").fetchall() == [(51, 51)]


def test_currval_outlasts_the_transaction_that_created_its_sequence(db):
    db.execute("BEGIN; CREATE TABLE t (id SERIAL); INSERT INTO t VALUES (DEFAULT), (DEFAULT); COMMIT")
    assert db.execute("SELECT currval('t_id_seq'), lastval()").fetchall() == [(2, 2)]


def test_lastval_is_not_moved_by_a_later_transactions_new_sequence(db):
    db.execute("BEGIN; CREATE SEQUENCE s; SELECT nextval('s'); COMMIT")
    db.execute("BEGIN; CREATE SEQUENCE r; SELECT setval('r', 50); COMMIT")
    assert db.execute("SELECT lastval()").fetchall() == [(1,)]


@pytest.mark.parametrize("start", [7, 100, 1_000_000])
def test_a_restart_ahead_does_not_commit_once_others_have_drawn_past_it(cluster, db, start):
    db.execute("CREATE SEQUENCE s; SELECT setval('s', 6)")
    with cluster[1].connect(autocommit=False) as migration:
        migration.execute(f"ALTER SEQUENCE s RESTART WITH {start}")
        db.execute("SELECT nextval('s') FROM generate_series(1, 200)")
        if start <= 100:
            with pytest.raises(errors.SerializationFailure):
                migration.commit()
    assert db.execute("SELECT nextval('s')").fetchone()[0] >= max(start, 201)


@pytest.mark.parametrize("draws", [0, 1, 6000])
@pytest.mark.parametrize("change", ["RESTART WITH 601", "START WITH 601 RESTART"])
def test_a_restart_among_a_nodes_unused_values_commits_only_if_none_is_drawn(cluster, db, change, draws):
    db.execute("CREATE SEQUENCE s")
    assert [db.execute("SELECT nextval('s')").fetchone()[0] for _ in range(600)] == list(range(1, 601))
    with cluster[1].connect(autocommit=False) as migration:
        migration.execute(f"ALTER SEQUENCE s {change}")
        given = [value for (value,) in db.execute(f"SELECT nextval('s') FROM generate_series(1, {draws})")]
        with pytest.raises(errors.SerializationFailure) if draws else contextlib.nullcontext():
            migration.commit()
    (following,) = db.execute("SELECT nextval('s')").fetchone()
    assert following > max(given) if draws else following == 601


def test_a_restart_at_the_beginning_commits_whatever_others_have_drawn(cluster, db):
    db.execute("CREATE SEQUENCE s; SELECT nextval('s')")
    with cluster[1].connect(autocommit=False) as migration:
        migration.execute("ALTER SEQUENCE s RESTART")
        db.execute("SELECT nextval('s') FROM generate_series(1, 200)")
    assert db.execute("SELECT nextval('s')").fetchone() == (1,)


DRAWS = "SELECT nextval('s') FROM generate_series(1, 1000)"


def test_a_restart_that_goes_back_commits_after_draws_since_its_snapshot(cluster, db):
    db.execute("CREATE SEQUENCE s; CREATE TABLE t (n INT DEFAULT nextval('s')); SELECT setval('s', 10)")
    with cluster[1].connect() as migration:
        migration.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM t")
        db.execute(f"{DRAWS}; INSERT INTO t VALUES (1)")
        migration.execute("ALTER SEQUENCE s RESTART WITH 5")
        migration.execute("SELECT * FROM t; COMMIT")
    assert db.execute("SELECT nextval('s')").fetchone() == (5,)


@pytest.mark.parametrize("end", ["COMMIT", "ROLLBACK"])
@pytest.mark.parametrize("start", [3, 4, 50], ids=["behind the mark", "at it", "ahead"])
def test_draws_wait_for_a_restart_under_a_lock(cluster, db, start, end):
    db.execute("CREATE SEQUENCE s; CREATE TABLE t (n INT DEFAULT nextval('s'))")
    # The second call takes a block of two values.
    assert [db.execute("SELECT nextval('s')").fetchone()[0] for _ in range(2)] == [1, 2]
    with cluster[1].connect() as migration, ThreadPoolExecutor() as pool:
        migration.execute(f"BEGIN; LOCK TABLE t; ALTER SEQUENCE s RESTART WITH {start}")
        db.execute("SET statement_timeout = 300")
        with pytest.raises(errors.QueryCanceled):
            db.execute("SELECT nextval('s')")
        db.execute("RESET statement_timeout")
        statements = ["SELECT nextval('s')", "INSERT INTO t DEFAULT VALUES RETURNING n"]
        waiting = [pool.submit(node.sql, statement) for node in (cluster[0], cluster[1]) for statement in statements]
        assert not wait(waiting, timeout=0.5).done
        migration.execute(end)
        given = [draw.result()[0][0] for draw in waiting] + [value for (value,) in db.execute(DRAWS)]
    assert len(set(given)) == len(given)
    assert min(given) == (start if end == "COMMIT" else 4)


def test_a_transaction_does_not_wait_for_a_restart_that_it_has_taken_back(db):
    db.execute("CREATE TABLE t (n SERIAL); SET statement_timeout = '10s'")
    db.execute("BEGIN; LOCK TABLE t; SAVEPOINT a; ALTER SEQUENCE t_n_seq RESTART WITH 9; ROLLBACK TO a")
    assert db.execute("INSERT INTO t DEFAULT VALUES RETURNING n").fetchone() == (1,)
    db.execute("ALTER SEQUENCE t_n_seq RESTART WITH 9; ROLLBACK")
    assert db.execute("BEGIN; LOCK TABLE t").execute("INSERT INTO t DEFAULT VALUES RETURNING n").fetchone() == (2,)
    db.execute("COMMIT")


def test_a_restart_after_the_last_id_commits_beside_writers(cluster, db):
    db.execute("CREATE TABLE t (id SERIAL PRIMARY KEY); INSERT INTO t DEFAULT VALUES")

    def write(node):
        with node.connect() as writer:
            while not done.is_set():
                with contextlib.suppress(errors.SerializationFailure):
                    writer.execute("INSERT INTO t DEFAULT VALUES")

    with ThreadPoolExecutor() as pool, contextlib.ExitStack() as ending:
        ending.callback((done := threading.Event()).set)
        writers = [pool.submit(write, cluster[number % 2]) for number in range(4)]
        for _ in range(15):
            with db.transaction():
                db.execute("LOCK TABLE t")
                (last,) = db.execute("SELECT max(id) FROM t").fetchone()
                db.execute(f"ALTER SEQUENCE t_id_seq RESTART WITH {last + 1}")
    assert [writer.exception() for writer in writers] == [None] * 4


@pytest.mark.parametrize("lock", ["UPDATE other SET n = 1", "UPDATE t SET n = 1 WHERE id = 1"])
def test_a_lock_that_lets_inserts_in_does_not_let_a_restart_repeat_their_values(cluster, db, lock):
    db.execute("CREATE TABLE other (n INT); CREATE TABLE t (id SERIAL PRIMARY KEY, n INT)")
    for _ in range(20):
        db.execute("INSERT INTO t (n) VALUES (0)")
    with cluster[1].connect(autocommit=False) as migration:
        migration.execute(lock)
        migration.execute("ALTER SEQUENCE t_id_seq RESTART WITH 21")
        db.execute("INSERT INTO t (n) VALUES (0)")
        with pytest.raises(errors.SerializationFailure):
            migration.commit()
