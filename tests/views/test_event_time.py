"""Watermarks, late rows, and views that give each window once."""

import datetime
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pyarrow as pa
import pytest
import random_events
from harness import Cluster, Producer, deltrie, eventually, expect_status
from harness.cluster import require
from harness.upstream import programs
from harness.users import connect, make_credentials, run
from psycopg import errors

SCANS = """CREATE TABLE scans (id INT, at TIMESTAMPTZ, WATERMARK FOR at AS at - INTERVAL '10 minutes')
    WITH (append_only = true)"""
WINDOWS = "TUMBLE(scans, at, INTERVAL '5 minutes')"
HOPS = "HOP(scans, at, INTERVAL '5 minutes', INTERVAL '10 minutes')"
ONE_NODE = {"nodes": 1, "flags": ["--copies", 1]}


def closing(query, name="counts"):
    return f"CREATE MATERIALIZED VIEW {name} AS {query} EMIT ON WINDOW CLOSE"


COUNTS = closing(f"SELECT window_end, count(*) FROM {WINDOWS} GROUP BY 1")


def at(minutes):
    return datetime.datetime(2024, 1, 1, tzinfo=datetime.UTC) + datetime.timedelta(minutes=minutes)


def insert(db, *minutes):
    db.execute("INSERT INTO scans (id, at) VALUES " + ", ".join(f"({it}, '{at(it)}')" for it in minutes))


def rows(db, relation, columns="*"):
    return db.execute(f"SELECT {columns} FROM {relation} ORDER BY 1").fetchall()


def ids(db, table):
    return [id for (id,) in rows(db, table, "id")]


def wait_for_watermark(db, name, minutes):
    asked = "SELECT watermark FROM system.watermarks WHERE name = %s"
    eventually(lambda: db.execute(asked, [name]).fetchall() == [(at(minutes),)])


@pytest.fixture(scope="module")
def shared_node(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("event-time"), **ONE_NODE)
    try:
        yield cluster.wait_ready()[0]
    finally:
        cluster.stop()


@pytest.fixture
def db(shared_node):
    with shared_node.connect() as connection:
        connection.execute(SCANS)
        yield connection
    for (table,) in shared_node.sql("SELECT tablename FROM pg_tables WHERE schemaname = 'public' ORDER BY 1"):
        shared_node.sql(f'DROP TABLE IF EXISTS "{table}" CASCADE')
    assert shared_node.sql("SELECT name FROM system.watermarks") == []


@pytest.mark.slow
@pytest.mark.parametrize("seed", [0, 1])
def test_random_histories_equal_a_plain_model(tmp_path, seed):
    random_events.run(seed, tmp_path, steps=12)


def test_a_window_comes_once_and_outlives_its_events_and_a_late_row_is_kept(db):
    db.execute(COUNTS)
    insert(db, 0, 4, 5, 14)
    wait_for_watermark(db, "scans", 4)
    assert rows(db, "counts") == []
    insert(db, 3, 4, 15)
    eventually(lambda: ids(db, "scans") == [5, 14, 15])
    insert(db, 1, 5)
    assert (rows(db, "counts"), ids(db, "scans_late")) == ([(at(5), 3)], [1, 3])
    db.execute("DELETE FROM scans_late WHERE id = 1")
    assert ids(db, "scans_late") == [3]


def test_a_time_counts_only_once_the_clock_has_reached_it(db):
    db.execute(f"INSERT INTO scans VALUES (1, '9999-01-01'), (2, 'infinity'), (3, '-infinity'), (4, '{at(30)}')")
    db.execute(COUNTS)
    wait_for_watermark(db, "counts", 20)
    assert (ids(db, "scans"), ids(db, "scans_late")) == ([1, 2, 4], [3])
    db.execute("INSERT INTO scans VALUES (5, now() + INTERVAL '2 seconds')")
    eventually(lambda: rows(db, "counts") == [(at(35), 1)])


def test_a_timestamp_with_no_zone_meets_the_clock_in_its_creators_zone(db):
    db.execute("SET TIME ZONE 'Asia/Tokyo'")
    db.execute("CREATE TABLE t (at TIMESTAMP, WATERMARK FOR at AS at)")
    db.execute("INSERT INTO t VALUES (localtimestamp - INTERVAL '1 hour'), (localtimestamp - INTERVAL '2 hours')")
    db.execute(closing("SELECT count(*) FROM TUMBLE(t, at, INTERVAL '1 minute') GROUP BY window_start"))
    eventually(lambda: rows(db, "counts") == [(1,)])


def test_no_way_of_writing_retracts_a_row(shared_node, db):
    db.execute(f"{COUNTS}; CREATE TABLE log (id INT) WITH (append_only = true); INSERT INTO log VALUES (1)")
    for table in ["scans", "log", "counts_closed"]:
        for statement in ["DELETE FROM {}", "TRUNCATE {}", "TRUNCATE scans_late, {}"]:
            with pytest.raises(errors.WrongObjectType):
                db.execute(statement.format(table))
    for statement in ["UPDATE log SET id = 2", "INSERT INTO log (id, _diff) VALUES (1, -1)"]:
        with pytest.raises(errors.WrongObjectType, match="append-only"):
            db.execute(statement)
    with pytest.raises(errors.WrongObjectType), db.cursor().copy("COPY log (id, _diff) FROM STDIN") as copy:
        copy.write_row((1, -1))
    with Producer(shared_node, "log") as producer, expect_status("INVALID_ARGUMENT", "append-only"):
        producer.write(1, {"id": pa.array([1], "int32"), "_diff": [-1]})
    assert ids(db, "log") == [1]
    db.execute("ALTER TABLE log RESET (append_only)")
    assert db.execute("DELETE FROM log").rowcount == 1


@pytest.mark.parametrize(
    "statement",
    [
        *(f"CREATE TABLE t (id INT, at TIMESTAMPTZ, WATERMARK FOR {it})" for it in [
            "id AS id", "at AS id", "at AS now()", "at AS at + INTERVAL '1 s'", "at AS at - INTERVAL '-1 s'",
            "at AS at - INTERVAL '1 month'", "at AS at - id", "missing AS missing", "at AS at, PRIMARY KEY (id)",
            "at AS at, WATERMARK FOR at AS at",
        ]),
        "CREATE TABLE t (at TIMESTAMPTZ, WATERMARK FOR at AS at) WITH (append_only = false)",
        "CREATE TEMP TABLE t (at TIMESTAMPTZ, WATERMARK FOR at AS at)",
        "CREATE TABLE t_late (n INT); CREATE TABLE t (at TIMESTAMPTZ, WATERMARK FOR at AS at)",
        "CREATE TABLE t (at TIMESTAMPTZ NOT NULL); ALTER TABLE t SET (watermark = 'at')",
        "CREATE TABLE t (at TIMESTAMPTZ, WATERMARK FOR at AS at); INSERT INTO t_late VALUES (now())",
        "INSERT INTO scans VALUES (1, NULL)",
        *(f"ALTER TABLE scans {it}" for it in [
            "RESET (watermark)", "DROP COLUMN at", "ALTER at DROP NOT NULL", "ALTER id TYPE TEXT", "ADD PRIMARY KEY (id)",
            "ALTER at TYPE TIMESTAMPTZ USING at - INTERVAL '1 day'", "SET (append_only = false)",
        ]),
        *(f"ALTER TABLE scans_late {it}" for it in [
            "RENAME TO other", "RENAME id TO n", "DROP COLUMN id", "ALTER id SET NOT NULL", "ADD CHECK (id > 0)",
        ]),
        "DROP TABLE scans_late CASCADE",
        "CREATE TABLE t (n INT); ALTER TABLE scans ADD COLUMN n INT",
        f"CREATE VIEW v AS SELECT id FROM {WINDOWS} EMIT ON WINDOW CLOSE",
        f"{COUNTS} WITH NO DATA",
        *(f"{COUNTS}; {closing(it, 'other')}" for it in [
            f"SELECT id, count FROM {WINDOWS} LEFT JOIN counts USING (window_end)",
            "SELECT id FROM TUMBLE((SELECT id, at FROM scans, counts), at, INTERVAL '5 minutes')",
        ]),
        *map(closing, [
            "SELECT count(*) FROM scans",
            f"SELECT count(*) FROM {WINDOWS}",
            f"SELECT DISTINCT id FROM {WINDOWS}",
            f"SELECT id FROM {WINDOWS} ORDER BY id LIMIT 3",
            f"SELECT lag(id) OVER (ORDER BY window_end) FROM {WINDOWS}",
            f"SELECT id FROM {WINDOWS} WHERE at < now()",
            f"SELECT a.id FROM {WINDOWS} a JOIN {WINDOWS} b ON a.id = b.id",
            f"SELECT a.id FROM {WINDOWS} a JOIN {WINDOWS} b ON a.window_end = b.window_start",
            f"SELECT w.id FROM {WINDOWS} w JOIN scans s USING (id)",
            f"SELECT w.id FROM {WINDOWS} w RIGHT JOIN scans_late USING (id)",
            f"SELECT id FROM {WINDOWS} UNION ALL SELECT 1",
            f"SELECT count(*) FROM {WINDOWS} GROUP BY ROLLUP (window_end)",
            "SELECT id FROM TUMBLE(scans, at + INTERVAL '1 hour', INTERVAL '5 minutes')",
            "SELECT id FROM TUMBLE((SELECT * FROM scans LIMIT 9), at, INTERVAL '5 minutes')",
            f"SELECT id FROM {HOPS.replace('scans', f'(SELECT id, at FROM {HOPS})')}",
            f"SELECT a.id FROM {WINDOWS} a ASOF JOIN {WINDOWS} b ON a.at > b.at",
            f"SELECT w.id FROM scans_late l ASOF JOIN {WINDOWS} w ON l.at >= w.at",
            "SELECT id FROM SESSION(scans, at, INTERVAL '5 minutes')",
        ]),
    ],
)  # fmt: skip
def test_what_would_let_a_window_change_or_a_row_go_missing_is_refused(db, statement):
    before = rows(db, "pg_definitions WHERE kind <> 'schema'", "name, definition")
    with pytest.raises(psycopg.Error) as refusal:
        db.execute(statement)
    assert not refusal.value.sqlstate.startswith("XX")
    assert rows(db, "pg_definitions WHERE kind <> 'schema'", "name, definition") == before


def test_no_change_loses_a_window_or_alters_a_closed_one(db):
    db.execute(f"{SCANS.replace('scans', 'others')}; CREATE VIEW windows AS SELECT * FROM {WINDOWS}")
    db.execute(COUNTS.replace(WINDOWS, "windows"))
    insert(db, 0, 6, 15)
    wait_for_watermark(db, "counts", 5)
    for windows in [WINDOWS.replace("5 minutes", "10 minutes"), HOPS, WINDOWS.replace("scans", "others")]:
        for change in [COUNTS.replace(WINDOWS, windows), f"CREATE VIEW windows AS SELECT * FROM {windows}"]:
            with pytest.raises(errors.FeatureNotSupported, match="other windows"):
                db.execute(change.replace("CREATE", "CREATE OR REPLACE"))
    for change in ["ALTER count TYPE BIGINT USING count + 1", "DROP COLUMN count, ADD COLUMN count BIGINT"]:
        with pytest.raises(errors.FeatureNotSupported, match="has closed"):
            db.execute(f"ALTER TABLE counts_closed {change}")
    insert(db, 20)
    eventually(lambda: rows(db, "counts") == [(at(5), 1), (at(10), 1)])


def test_a_window_meets_the_tariff_of_each_events_time(db):
    db.execute("CREATE TABLE tariffs (since TIMESTAMPTZ, cents INT)")
    db.execute(f"INSERT INTO tariffs VALUES ('{at(1)}', 10), ('{at(6)}', 100)")
    for name, kind in [("priced", ""), ("every", "LEFT")]:
        join = f"{HOPS} ASOF {kind} JOIN tariffs ON at >= since"
        db.execute(closing(f"SELECT window_end, count(*), sum(cents) FROM {join} GROUP BY 1", name))
    insert(db, 0, 2, 5, 7, 15)
    wait_for_watermark(db, "priced", 5)
    insert(db, 25)
    later = [(at(15), 2, 110)]
    eventually(lambda: rows(db, "priced") == [(at(5), 1, 10), (at(10), 3, 120), *later])
    eventually(lambda: rows(db, "every") == [(at(5), 2, 10), (at(10), 4, 120), *later])


def test_a_transaction_that_rewrites_the_late_rows_loses_none_of_its_own(db):
    insert(db, 30)
    wait_for_watermark(db, "scans", 20)
    with pytest.raises(errors.FeatureNotSupported, match="rewrites"), db.transaction():
        insert(db, 1, 31)
        db.execute("ALTER TABLE scans_late ADD COLUMN note TEXT")
    assert (ids(db, "scans"), rows(db, "scans_late")) == ([30], [])


def test_a_transaction_with_a_lock_waits_its_turn_for_the_late_rows(shared_node, db):
    db.execute("CREATE TABLE parcels (id INT PRIMARY KEY, n INT); INSERT INTO parcels VALUES (1, 0)")
    insert(db, 30)
    wait_for_watermark(db, "scans", 20)
    with shared_node.connect() as other, ThreadPoolExecutor() as pool:
        other.execute("BEGIN; LOCK TABLE scans_late")
        db.execute("BEGIN; UPDATE parcels SET n = 1 WHERE id = 1")
        insert(db, 2)
        commit = pool.submit(db.execute, "COMMIT")
        with pytest.raises(TimeoutError):
            commit.result(timeout=1)
        other.execute("COMMIT")
        commit.result()
    assert (ids(db, "scans_late"), rows(db, "parcels")) == ([2], [(1, 1)])


def test_late_rows_follow_a_change_to_their_table(db):
    db.execute(COUNTS)
    insert(db, 0, 20)
    wait_for_watermark(db, "counts", 10)
    for change in ["ADD COLUMN note VARCHAR(5) NOT NULL DEFAULT 'new'", "RENAME at TO seen", "DROP COLUMN id"]:
        db.execute(f"ALTER TABLE scans {change}")
    db.execute("ALTER TABLE scans SET (watermark = 'seen')")
    db.execute("ALTER TABLE scans RENAME TO events; ALTER MATERIALIZED VIEW counts RENAME TO totals")
    wait_for_watermark(db, "events", 20)
    db.execute(f"INSERT INTO events VALUES ('{at(19)}'), ('{at(25)}')")
    assert rows(db, "events_late") == [(None, at(19), "new")]
    eventually(lambda: rows(db, "totals") == rows(db, "totals_closed") == [(at(5), 1), (at(25), 1)])
    db.execute("DROP TABLE events CASCADE")
    assert rows(db, "pg_definitions WHERE kind <> 'schema'") == []


def test_one_transaction_creates_a_table_its_rows_and_its_views(db):
    db.execute("DROP TABLE scans")
    with db.transaction():
        db.execute(SCANS)
        insert(db, 0, 30)
        db.execute(COUNTS)
        assert rows(db, "counts") == []
    eventually(lambda: rows(db, "counts") == [(at(5), 1)])
    with db.transaction():
        insert(db, 31, 2)
        assert 2 in ids(db, "scans")
    assert ids(db, "scans_late") == [2]


def test_a_view_that_fails_says_so_and_keeps_its_events_until_it_is_mended(db):
    query = f"SELECT window_end, 12 / {{}} AS share FROM {WINDOWS} GROUP BY 1"
    db.execute(closing(query.format("(count(*) - 2)")))
    insert(db, 0, 15)
    wait_for_watermark(db, "counts", 5)
    insert(db, 6, 7, 20)
    eventually(lambda: rows(db, "system.watermarks", "error") == [("division by zero",), (None,)])
    with pytest.raises(errors.DivisionByZero, match="can't close"):
        rows(db, "counts")
    db.execute(closing(query.format("count(*)")).replace("CREATE", "CREATE OR REPLACE"))
    wait_for_watermark(db, "counts", 10)
    assert rows(db, "counts") == [(at(5), -12), (at(10), 6)]


def test_a_window_that_fails_holds_back_none_before_it(db):
    insert(db, 0, 6, 11, 12, 16, 60)
    db.execute(closing(f"SELECT window_end, 12 / (count(*) - 2) AS share FROM {WINDOWS} GROUP BY 1"))
    eventually(lambda: rows(db, "system.watermarks", "error") == [("division by zero",), (None,)])
    assert rows(db, "counts_closed") == [(at(5), -12), (at(10), -12)]
    eventually(lambda: ids(db, "scans") == [11, 12, 16, 60])


def test_expires_at_keeps_events_longer_and_removes_old_windows(db):
    db.execute("ALTER TABLE scans SET (expires_at = 'CASE WHEN id <> 1 THEN at END')")
    db.execute(COUNTS)
    db.execute("ALTER TABLE counts_closed SET (expires_at = 'CASE WHEN count = 2 THEN window_end END')")
    insert(db, 0, 1, 7, 30)
    eventually(lambda: ids(db, "scans") == [1, 30] and rows(db, "counts") == [(at(10), 1)])
    # The first window has lost an event.
    db.execute(COUNTS.replace("counts", "later"))
    wait_for_watermark(db, "later", 20)
    assert rows(db, "later") == []


def test_the_script_of_pg_dump_fails_aloud_and_has_every_row(shared_node, db):
    require("PostgreSQL 15", programs(15) is not None)
    db.execute(COUNTS)
    insert(db, 0, 6, 15)
    eventually(lambda: ids(db, "scans") == [6, 15])
    insert(db, 1)
    command = [programs(15) / "pg_dump", "--no-owner", f"postgresql://deltrie@{shared_node.address}/deltrie"]
    script = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    db.execute("DROP TABLE scans CASCADE")
    command = shared_node.psql_command("-v", "ON_ERROR_STOP=0")
    said = subprocess.run(command, input=script, capture_output=True, text=True, check=True).stderr
    assert "pg_dump does not keep watermarks" in said and '"scans_late" already exists' in said
    assert (ids(db, "scans"), ids(db, "scans_late"), rows(db, "counts_closed")) == ([6, 15], [1], [(at(5), 1)])


def test_a_late_row_waits_for_whoever_has_its_table(shared_node, db):
    insert(db, 30)
    wait_for_watermark(db, "scans", 20)
    with Producer(shared_node, "scans") as producer:
        with db.transaction():
            db.execute("ALTER TABLE scans_late ADD COLUMN note TEXT")
            shared_node.sql(f"INSERT INTO scans VALUES (25, '{at(25)}')")
            producer.send(1, {"id": pa.array([1], "int32"), "at": [at(1)]})
            shared_node.sql(f"INSERT INTO scans VALUES (26, '{at(26)}')")
        producer.ack()
    assert rows(db, "scans_late") == [(1, at(1), None)]


@pytest.mark.slow
def test_extremes_and_top_rows_of_an_append_only_table_keep_only_their_winners(start_cluster):
    cluster = start_cluster(nodes=1, flags=["--copies", 1, "--memory", "1GiB"])
    queries = [
        "SELECT depot, min(n), max(n), max(note) AS last FROM log GROUP BY 1",
        "SELECT max(n), min(-n) FROM log WHERE depot > 0",
        "SELECT n, note FROM log ORDER BY n DESC LIMIT 3 OFFSET 2",
        "SELECT * FROM (SELECT *, rank() OVER (PARTITION BY depot ORDER BY n / 20 DESC) FROM log) AS r WHERE rank < 4",
    ]
    more = "INSERT INTO log SELECT n, n % 7, md5(n::text) FROM generate_series({}, {}) AS n"

    def check():
        for number, query in enumerate(queries):
            assert sorted(cluster[0].sql(f"SELECT * FROM v{number}")) == sorted(cluster[0].sql(query))

    with cluster[0].connect() as db:
        db.execute("CREATE TABLE log (n INT, depot INT, note TEXT) WITH (append_only = true)")
        db.execute("CREATE TABLE old AS SELECT n FROM generate_series(1, 1500000) AS n")
        db.execute(more.format(1, 50_000))
        for number, query in enumerate(queries):
            db.execute(f"CREATE MATERIALIZED VIEW v{number} AS {query}")
        db.execute(more.format(50_001, 100_000))
        # Rows that are staged and taken back must push out no winner.
        with db.transaction(force_rollback=True):
            db.execute("LOCK TABLE log; TRUNCATE old")
            db.execute(more.format(100_001, 1_000_000))
        db.execute("DROP TABLE old")
        db.execute(more.format(7, 9))
        check()
        of_views = "SELECT sum(stored_updates) FROM system.arrangements WHERE kind <> 'table'"
        eventually(lambda: db.execute(of_views).fetchone()[0] < 5_000)
    cluster.restart_all()
    cluster.wait_ready()
    check()
    cluster[0].sql("ALTER TABLE log RESET (append_only)")
    cluster[0].sql("DELETE FROM log WHERE n > 500")
    check()


@pytest.mark.slow
def test_a_staged_write_takes_its_late_rows_along_and_a_large_window_comes_whole(start_cluster):
    cluster = start_cluster(nodes=1, flags=["--copies", 1, "--memory", "1GiB"])
    many = f"""INSERT INTO scans SELECT n, CASE WHEN n % 3 = 0 THEN TIMESTAMPTZ '{at(0)}' ELSE '{at(31)}' END
        FROM generate_series(1, 900000) AS n"""
    with cluster[0].connect() as db:
        db.execute(SCANS)
        db.execute(closing(f"SELECT id, window_end FROM {WINDOWS}", "each"))
        db.execute("CREATE TABLE old AS SELECT n FROM generate_series(1, 1500000) AS n")
        insert(db, 30)
        wait_for_watermark(db, "scans", 20)
        for is_undone in [True, False]:
            with db.transaction(force_rollback=is_undone):
                db.execute("LOCK TABLE scans")
                # So large a deletion has the transaction stage its writes.
                db.execute("TRUNCATE old")
                db.execute(many)
                assert cluster[0].sql("SELECT count(*) FROM scans_late") == [(0,)]
        assert rows(db, "scans_late", "count(*)") == [(300_000,)]
        insert(db, 45)
        assert eventually(lambda: rows(db, "each", "count(*)")[0][0]) == 600_001
        eventually(lambda: ids(db, "scans") == [45])
        assert rows(db, "negative_rows('scans')") == []


def test_a_view_lets_events_expire_only_while_its_owner_may_read_and_delete_them(start_cluster, tmp_path):
    node = start_cluster(**ONE_NODE, credentials=make_credentials(tmp_path / "credentials"))[0]
    with node.connect() as db:
        run(db, f"{SCANS}; CREATE USER ada PASSWORD 'ada secret'; GRANT CREATE ON SCHEMA public TO ada")
        run(db, "GRANT SELECT, INSERT ON scans TO ada; CREATE TABLE mine_late (at TIMESTAMPTZ)")
        with connect(node, "ada") as ada:
            with pytest.raises(errors.InsufficientPrivilege):
                ada.execute(COUNTS)
            with pytest.raises(errors.DuplicateTable):
                ada.execute("EDITION 2 CREATE TABLE mine (at TIMESTAMPTZ, WATERMARK FOR at AS at)")
            db.execute("GRANT DELETE ON scans TO ada")
            ada.execute(COUNTS)
            insert(ada, 0, 6, 15)
            eventually(lambda: rows(ada, "counts") == [(at(5), 1)])
            insert(ada, 1)
            with pytest.raises(errors.InsufficientPrivilege):
                rows(ada, "scans_late")
            db.execute("REVOKE SELECT ON scans FROM ada")
            insert(db, 20)
            eventually(lambda: rows(db, "system.watermarks", "count(error)") == [(1,)])
            assert rows(ada, "counts_closed") == [(at(5), 1)]


def test_a_source_closes_no_window_before_all_its_partitions_are_read(start_cluster, broker, tmp_path):
    topic, node = broker.topic(partitions=2), start_cluster(**ONE_NODE)[0]
    topic.send({"id": 60, "at": str(at(60))}, partition=0)
    topic.send(*({"id": n, "at": str(at(n / 1000))} for n in range(20_000)), {"id": 0}, partition=1)
    columns = "(id INT, at TIMESTAMPTZ, WATERMARK FOR at AS at - INTERVAL '10 minutes')"
    with node.connect() as db:
        options = f"{topic.options}, on_error = 'skip'"
        db.execute(f"CREATE SOURCE scans {columns} FROM KAFKA ({options}) WITH (append_only = true)")
        db.execute(COUNTS)
        wait_for_watermark(db, "counts", 50)
        assert rows(db, "counts") == [(at(end), 5_000) for end in (5, 10, 15, 20)]
        topic.send({"id": 1, "at": str(at(1))})
        eventually(lambda: ids(db, "scans_late") == [1] and ids(db, "scans") == [60])
        assert rows(db, "rejected_records.scans", "count(*)") == [(1,)]
        db.execute("ALTER TABLE scans ADD COLUMN note TEXT")
        topic.send({"id": 2, "at": str(at(2)), "note": "new"})
        eventually(lambda: rows(db, "scans_late", "id, note") == [(1, None), (2, "new")])
        db.execute("CHECK SOURCE scans")
        assert (ids(db, "scans"), ids(db, "scans_late")) == ([60], [1, 2])
        deltrie("backup", tmp_path / "saved", "--at", node.address).check_returncode()
        db.execute("DROP SOURCE scans CASCADE")
        assert rows(db, "pg_tables WHERE schemaname = 'public'") == []


def test_a_sink_is_given_each_window_once(start_cluster, broker):
    topic, node = broker.topic(), start_cluster(**ONE_NODE)[0]
    with node.connect() as db:
        db.execute(f"{SCANS}; {COUNTS}")
        db.execute(f"CREATE SINK out FROM counts INTO KAFKA ({topic.options}, key = 'window_end')")
        for minutes in [(0,), (1,), (6, 15), (7,), (20,)]:
            insert(db, *minutes)
        eventually(lambda: ids(db, "scans") == [15, 20])
        db.execute("ALTER TABLE scans ADD COLUMN note TEXT")
        insert(db, 30)
        eventually(lambda: len(topic.messages()) >= 3)
        assert sorted(str(value).count("'count': 2") for value in topic.values()) == [0, 1, 1]


def test_a_column_that_is_added_to_the_closed_windows_gets_its_default_or_the_view_says_why_not(start_cluster):
    with start_cluster(**ONE_NODE)[0].connect() as db:
        db.execute(f"{SCANS}; {COUNTS}")
        db.execute("ALTER TABLE counts_closed ADD closed_at TIMESTAMPTZ DEFAULT now()")
        insert(db, 1, 16)
        assert eventually(lambda: rows(db, "counts_closed", "count, closed_at > '2025-01-01'")) == [(1, True)]
        db.execute("CREATE SEQUENCE numbers; ALTER TABLE counts_closed ADD number BIGINT")
        db.execute("ALTER TABLE counts_closed ALTER number SET DEFAULT nextval('numbers')")
        insert(db, 31)
        eventually(lambda: db.execute("SELECT 1 FROM system.watermarks WHERE error IS NOT NULL").fetchall())
        with pytest.raises(psycopg.Error, match="can't close its next windows"):
            rows(db, "counts")


def test_a_column_that_only_late_rows_have_can_have_no_default(start_cluster):
    with start_cluster(**ONE_NODE)[0].connect() as db:
        db.execute(SCANS)
        with pytest.raises(errors.FeatureNotSupported, match="only the table of late rows"):
            db.execute("ALTER TABLE scans_late ADD handled BOOLEAN DEFAULT false")
        db.execute("ALTER TABLE scans_late ADD handled BOOLEAN")
