"""What tables, views and times mean."""

from decimal import Decimal

import psycopg
import pyarrow as pa
import pytest
from harness import Producer, Subscriber, eventually, expect_status, read
from psycopg import errors


def rows(db, query):
    return sorted(db.execute(query).fetchall())


def tick(node):
    return node.sql("SELECT current_tick()")[0][0]


def test_a_table_is_a_bag_whose_key_need_not_be_unique(db):
    db.execute("CREATE TABLE t (k INTEGER, v TEXT) WITH (key = 'k')")
    db.execute("INSERT INTO t VALUES (1, 'a'), (1, 'a'), (1, 'b')")
    with db.cursor().copy("COPY t (k, v, _diff) FROM STDIN") as copy:
        copy.write("1\tb\t-1\n2\tc\t3\n")
    assert rows(db, "SELECT * FROM t") == [(1, "a")] * 2 + [(2, "c")] * 3


def test_a_retraction_may_come_before_its_insertion(cluster, db):
    db.execute("CREATE TABLE t (g INTEGER, a INTEGER)")
    db.execute(
        "CREATE MATERIALIZED VIEW v AS SELECT g, count(*) AS n, sum(a) AS total, min(a) AS least FROM t GROUP BY g"
    )
    db.execute("INSERT INTO t (g, a, _diff) VALUES (1, 5, 2), (1, 1, -1), (2, 7, -1)")
    assert rows(db, "SELECT * FROM t") == [(1, 5), (1, 5)]
    assert rows(db, "SELECT * FROM v") == [(1, 1, 9, 5)]
    with Subscriber(cluster[1], "SELECT * FROM t") as subscriber:
        assert subscriber.next() == {(1, 5): 2, (1, 1): -1, (2, 7): -1}

    def negative_rows():
        lines = [line for node in cluster.nodes for line in node.http("/metrics").splitlines()]
        mine = [line for line in lines if line.startswith("deltrie_negative_rows") and 'relation="t"' in line]
        return sum(float(line.split()[-1]) for line in mine)

    eventually(lambda: negative_rows() == 2)
    db.execute("INSERT INTO t VALUES (1, 1), (2, 7)")
    assert rows(db, "SELECT * FROM v") == [(1, 2, 10, 5)]


def test_a_primary_key_makes_rows_replace_and_a_negative_count_delete(cluster, db):
    db.execute("CREATE TABLE t (k INTEGER PRIMARY KEY, v TEXT)")
    db.execute("INSERT INTO t VALUES (2, 'b'), (1, 'c'), (3, 'd')")
    with Producer(cluster[1], "t") as producer:
        producer.send(1, {"k": [2, 3, 3], "v": ["other", "e", "f"], "_diff": [-1, 1, 1]})
        producer.send(2, {"k": [3, 9], "v": ["g", "absent"], "_diff": [1, -1]})
        producer.ack(), producer.ack()
    assert rows(db, "SELECT * FROM t") == [(1, "c"), (3, "g")]


def test_aggregates_have_their_documented_types(cluster, db):
    db.execute("CREATE TABLE t (s SMALLINT, i INTEGER, l BIGINT, d DECIMAL(10, 2))")
    query = (
        "SELECT count(*) AS n, sum(s) AS s, sum(i) AS i, sum(l) AS l, sum(d) AS d, avg(i) AS ai, avg(d) AS ad FROM t"
    )
    db.execute(f"CREATE MATERIALIZED VIEW v AS {query}")
    db.execute(f"INSERT INTO t VALUES (1, 1, {2**63 - 1}, 0.01), (2, 2, {2**63 - 1}, 0.02)")
    for source in (query, "SELECT * FROM v"):
        types = read(cluster[0], source)[1].schema.types
        assert types[:5] == [pa.int64()] * 3 + [pa.decimal128(38, 0), pa.decimal128(38, 2)]
        assert types[5].scale >= 6 and types[6].scale >= 8
        assert rows(db, source) == [(2, 3, 3, 2**64 - 2, Decimal("0.03"), Decimal("1.5"), Decimal("0.015"))]


def test_text_sorts_by_bytes(db):
    db.execute("CREATE TABLE t (a TEXT); INSERT INTO t VALUES ('a'), ('B'), ('é'), ('z')")
    assert db.execute("SELECT a FROM t ORDER BY a").fetchall() == [("B",), ("a",), ("z",), ("é",)]


def test_a_failing_row_fails_only_its_view_and_only_until_it_is_retracted(cluster, db):
    db.execute("CREATE TABLE t (a INTEGER); INSERT INTO t VALUES (5)")
    db.execute("CREATE MATERIALIZED VIEW shares AS SELECT 10 / a AS share FROM t")
    db.execute("CREATE MATERIALIZED VIEW totals AS SELECT count(*) AS n FROM t")
    with Subscriber(cluster[1], "SELECT * FROM shares") as subscriber:
        subscriber.next()
        db.execute("INSERT INTO t VALUES (0)")
        with expect_status("INVALID_ARGUMENT", "division by zero"):
            subscriber.through(tick(cluster[0]))
    with pytest.raises(errors.DivisionByZero):
        db.execute("SELECT * FROM shares")
    db.execute("INSERT INTO t VALUES (2)")
    assert rows(db, "SELECT * FROM totals") == [(3,)]
    db.execute("DELETE FROM t WHERE a = 0")
    assert rows(db, "SELECT * FROM shares") == [(2,), (5,)]


def test_sql_that_cannot_be_maintained_is_refused_by_name(db):
    db.execute("CREATE TABLE t (a INTEGER)")
    with pytest.raises(errors.FeatureNotSupported, match="(?i)random"):
        db.execute("CREATE MATERIALIZED VIEW v AS SELECT a, random() AS r FROM t")
    with pytest.raises(errors.UndefinedTable):
        db.execute("SELECT * FROM v")


def test_a_view_or_an_index_on_existing_rows_can_be_read_at_once_on_any_node(cluster, db):
    db.execute("CREATE TABLE t (a BIGINT, b BIGINT) WITH (key = 'a')")
    db.execute("INSERT INTO t SELECT a, a % 10 FROM generate_series(1, 100000) AS s (a)")
    db.execute("CREATE MATERIALIZED VIEW v AS SELECT b, count(*) AS n FROM t GROUP BY b")
    assert cluster[1].sql("SELECT n FROM v WHERE b = 3") == [(10_000,)]
    db.execute("CREATE INDEX by_b ON t (b)")
    assert cluster[2].sql("SELECT count(*) FROM t WHERE b = 3") == [(10_000,)]
    assert "by_b" in str(db.execute("EXPLAIN SELECT * FROM t WHERE b = 3").fetchall())
    with pytest.raises(errors.DependentObjectsStillExist):
        db.execute("DROP TABLE t")
    db.execute("DROP INDEX by_b; DROP MATERIALIZED VIEW v; DROP TABLE t")
    with pytest.raises(errors.UndefinedTable):
        cluster[1].sql("SELECT * FROM t")


def test_what_one_node_acknowledges_or_shows_every_node_then_sees(cluster, db):
    db.execute("CREATE TABLE t (a INTEGER); CREATE MATERIALIZED VIEW v AS SELECT count(*) AS n FROM t")
    connections, latest = [node.connect() for node in cluster.nodes], 0
    for count in range(1, 61):
        connections[count % 3].execute("INSERT INTO t VALUES (%s)", [count])
        time, n = connections[(count + 1) % 3].execute("SELECT current_tick(), n FROM v").fetchone()
        assert n == count and time > latest
        latest = time


def test_as_of_reads_retained_times_and_refuses_the_rest(cluster, db):
    db.execute("CREATE TABLE kept (a INTEGER) WITH (retain = '1 hour'); CREATE TABLE brief (a INTEGER)")
    with Producer(cluster[1], "kept") as producer:
        first, second = (producer.write(seq, {"a": [seq]})["time"] for seq in (1, 2))

    def is_forgotten():
        try:
            db.execute(f"SELECT * FROM brief AS OF {second}")
        except psycopg.DatabaseError as error:
            return error.sqlstate == "72000"
        return False

    eventually(is_forgotten)
    assert rows(db, f"SELECT * FROM kept AS OF {first - 1}") == []
    assert rows(db, f"SELECT * FROM kept AS OF {second - 1}") == [(1,)]
    assert sorted(db.execute("SELECT * FROM kept AS OF %s", [second])) == [(1,), (2,)]
    time, table = read(cluster[2], "SELECT * FROM kept", as_of=first)
    assert (time, table["a"].to_pylist()) == (first, [1])
    with pytest.raises(psycopg.DatabaseError, match="complete"):
        db.execute(f"SELECT * FROM kept AS OF {second + 3_600_000}")
    with expect_status("OUT_OF_RANGE"):
        read(cluster[2], "SELECT * FROM brief", as_of=first)
    with expect_status("OUT_OF_RANGE"), Subscriber(cluster[2], "SELECT * FROM brief", after=first) as subscriber:
        subscriber.next()


def test_as_of_a_time_between_two_ticks_reads_the_earlier_one_even_in_a_rebuilt_view(start_cluster):
    cluster = start_cluster(nodes=1, flags=["--copies", 1])
    (node,) = cluster.nodes
    node.sql("CREATE TABLE alarms (due BIGINT NOT NULL)")
    rung = "SELECT max(due) AS last FROM alarms WHERE due <= current_tick()"
    node.sql(f"CREATE MATERIALIZED VIEW rung WITH (retain = '1 hour') AS {rung}")
    with Producer(node, "alarms") as producer:
        start = tick(node)
        first = producer.write(1, {"due": range(start, start + 300_000)})["time"]
    eventually(lambda: tick(node) > first + 1000)

    def answers():
        return [read(node, "SELECT last FROM rung", as_of=time) for time in range(first, first + 1000, 50)]

    before = answers()
    assert all(table["last"].to_pylist() == [time] for time, table in before)
    assert len({time for time, _ in before}) < len(before), "no time fell between two ticks"
    cluster.restart_all()
    assert answers() == before
