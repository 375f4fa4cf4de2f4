"""`INSERT` and `COPY` never replace a row, unless their table or their `_diff` asks for that."""

import contextlib
import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Producer
from psycopg import errors


@pytest.fixture(autouse=True)
def tables(db):
    db.execute("CREATE TABLE t (n INTEGER DEFAULT 0, k INTEGER PRIMARY KEY); CREATE TABLE log (a INTEGER)")
    db.execute("CREATE TABLE u (k INTEGER PRIMARY KEY); INSERT INTO t VALUES (10, 1)")


def rows(db, query):
    return sorted(db.execute(query).fetchall())


def copy(db, target, keys):
    with db.cursor().copy(f"COPY {target} FROM STDIN") as stream:
        stream.write("".join(f"{key}\n" for key in keys))


@pytest.mark.parametrize(
    "script",
    [
        "{}",
        "{} RETURNING k",
        "BEGIN; {}; COMMIT",
        "BEGIN ISOLATION LEVEL SERIALIZABLE; {}; COMMIT",
        "INSERT INTO log VALUES (1); {}",
        "INSERT INTO u VALUES (1); {}",
        "UPDATE t SET n = 11 WHERE k = 1; {}",
        "CREATE TABLE new (a INTEGER); {}",
        "{}; DELETE FROM t",
    ],
)
def test_an_insert_of_a_key_that_exists_fails_and_takes_its_transaction_along(db, script):
    for source in ["VALUES (1)", "VALUES (2), (1), (3)", "VALUES (2), (2)", "SELECT generate_series(1, 30000)"]:
        with pytest.raises(errors.UniqueViolation, match=r"t_pkey\"\s+DETAIL: +Key \(k\)=\([12]\) already exists"):
            db.execute(script.format(f"INSERT INTO t (k) {source}"))
        db.execute("ROLLBACK")
        assert rows(db, "SELECT n FROM t UNION ALL SELECT * FROM log UNION ALL SELECT * FROM u") == [(10,)]


@pytest.mark.parametrize("keys", [[1], [2, 2], [*range(2, 90_000), 1], [*range(2, 90_000), 2]], ids=len)
def test_so_does_a_copy_a_long_insert_and_a_batch(db, keys):
    for write in [
        lambda: copy(db, "t (k)", keys),
        lambda: db.execute("INSERT INTO t VALUES " + ", ".join(map(str, enumerate(keys)))),
        lambda: db.cursor().executemany("INSERT INTO t (k) VALUES (%s)", [[key] for key in keys[:300] + keys[-1:]]),
    ]:
        for begin in ["", "BEGIN"]:
            db.execute(begin)
            with pytest.raises(errors.UniqueViolation):
                write()
            db.execute("COMMIT")
            assert rows(db, "SELECT * FROM t") == [(10, 1)]


def test_a_transaction_goes_by_its_own_writes_and_can_go_on_after_a_duplicate(db):
    with db.transaction():
        db.execute("DELETE FROM t WHERE k = 1; INSERT INTO t VALUES (11, 1), (20, 2)")
        db.execute("CREATE TABLE new (k TEXT PRIMARY KEY); INSERT INTO new VALUES ('a')")
        for duplicate in ["t VALUES (0, 3), (0, 1)", "t VALUES (0, 2)", "new VALUES ('a')"]:
            with pytest.raises(errors.UniqueViolation), db.transaction():
                db.execute(f"INSERT INTO {duplicate}")
        db.execute("INSERT INTO t VALUES (30, 3)")
    assert rows(db, "SELECT * FROM t") == [(11, 1), (20, 2), (30, 3)]
    with pytest.raises(errors.UniqueViolation):
        db.execute("CREATE TABLE newer (k INTEGER PRIMARY KEY); INSERT INTO newer VALUES (1), (1)")


@pytest.mark.parametrize("more", ["", "INSERT INTO log VALUES (1)", "UPDATE t SET n = 0 WHERE k = 1", "DROP TABLE log"])
def test_of_two_transactions_that_insert_one_key_the_first_to_commit_wins(cluster, db, more):
    db.execute(f"BEGIN; INSERT INTO t VALUES (0, 2), (0, 3); {more}")
    cluster[1].sql("INSERT INTO t VALUES (20, 2)")
    with pytest.raises(errors.UniqueViolation):
        db.execute("COMMIT")
    assert rows(db, "SELECT n FROM t UNION ALL SELECT * FROM log") == [(10,), (20,)]


@pytest.mark.parametrize(
    ("key", "first", "same"),
    [
        ("a DOUBLE PRECISION PRIMARY KEY", "0", "'-0'"),
        ("a DOUBLE PRECISION PRIMARY KEY", "'NaN'", "'nan'"),
        ("a DECIMAL(5, 2) PRIMARY KEY", "1.5", "1.501"),
        ("a NUMERIC PRIMARY KEY", "1.5", "1.50"),
        ("a TEXT, b DATE, PRIMARY KEY (b, a)", "repeat('x', 99), '2020-01-02'", "repeat('x', 99), '1/2/2020'"),
    ],
)
def test_equal_keys_are_duplicates_however_they_are_written(db, key, first, same):
    db.execute(f"CREATE TABLE keyed ({key}); INSERT INTO keyed VALUES ({first})")
    for begin in ["", "BEGIN;"]:
        with pytest.raises(errors.UniqueViolation):
            db.execute(f"{begin} INSERT INTO keyed VALUES ({same})")


def test_concurrent_inserts_that_overlap_each_get_all_their_keys_or_none(cluster, db):
    db.execute("DELETE FROM t; CREATE MATERIALIZED VIEW taken AS SELECT n, count(*) FROM t GROUP BY n")
    wanted = [random.Random(n).sample(range(n, n + 40), 3) for n in range(960)]

    def insert(client):
        won = []
        with contextlib.closing(cluster[client % 3].connect()) as connection:
            for n in range(client, len(wanted), 24):
                with contextlib.suppress(errors.UniqueViolation):
                    connection.execute(f"INSERT INTO t VALUES ({n}, %s), ({n}, %s), ({n}, %s)", wanted[n])
                    won.append(n)
        return won

    with ThreadPoolExecutor(24) as pool:
        winners = sorted(n for won in pool.map(insert, range(24)) for n in won)
    stored = rows(db, "SELECT * FROM t")
    assert stored == sorted((n, k) for n in winners for k in wanted[n])
    assert rows(db, "SELECT * FROM taken") == [(n, 3) for n in winners]
    assert all({k for _, k in stored} & set(keys) for keys in wanted), "an insert was refused keys that are free"


def test_streams_of_updates_replace_by_key(cluster, db):
    db.execute("INSERT INTO t (n, k, _diff) VALUES (11, 1, 1), (20, 2, 1), (30, 3, 1)")
    copy(db, "t (n, k, _diff)", ["21\t2\t1"])
    with Producer(cluster[1], "t") as producer:
        producer.write(1, {"n": [31], "k": [3]})
    assert rows(db, "SELECT * FROM t") == [(11, 1), (21, 2), (31, 3)]


def test_a_table_can_ask_that_every_write_replaces(db):
    db.execute("CREATE TABLE latest (k INTEGER PRIMARY KEY, n INTEGER) WITH (on_conflict = 'replace')")
    db.execute("INSERT INTO latest VALUES (1, 1), (2, 1), (2, 2)")
    copy(db, "latest (k)", [1])
    assert rows(db, "SELECT * FROM latest") == [(1, None), (2, 2)]
    for wrong in [
        "TABLE w (k INTEGER) WITH (on_conflict = 'replace')",
        "TABLE w (k INTEGER PRIMARY KEY) WITH (on_conflict = 'ignore')",
        "MATERIALIZED VIEW w WITH (on_conflict = 'replace') AS SELECT * FROM t",
    ]:
        with pytest.raises(errors.DatabaseError, match="on_conflict"):
            db.execute(f"CREATE {wrong}")
