"""A session's time zone means what it does in PostgreSQL, and a materialized view keeps that of its creator."""

import contextlib
import datetime

import psycopg
import pytest
from harness import eventually
from random_sql import engines

ZONES = ["Asia/Tokyo", "europe/paris", "America/Sao_Paulo", "Australia/Lord_Howe", "Asia/Kathmandu"]
ZONES += ["GMT-09:00", "+05:30", "-3.5", "Etc/GMT+5", "UTC"]
# The days on which Paris, São Paulo and Lord Howe changed their clocks in 2018.
CHANGES = ["2018-03-25", "2018-10-28", "2018-02-18", "2018-11-04", "2018-04-01", "2018-10-07"]
TIMES = [
    str(datetime.datetime.fromisoformat(day) + datetime.timedelta(minutes=minutes))
    for day in CHANGES
    for minutes in range(-2100, 1700, 45)
] + ["1850-01-01 00:00:00.5", "1969-12-31 23:59:59.999999", "2500-07-01 12:00", "12345-07-01 12:00", "0044-03-15 BC"]
EXPRESSIONS = """
    i; i::text; i::varchar(16); i::date; i::timestamp; l::timestamptz; d::timestamptz; s::timestamptz; 'at ' || i
    concat(i, l); i = l; l < i; d >= i; i - l; d - i; i IN (l, d); coalesce(l, i); greatest(d, i); nullif(i, l)
    i BETWEEN '2018-03-25' AND '2018-10-28 02:30'; i IN ('2018-03-25 01:00', '2018-10-28 02:30'); i > DATE '2018-04-01'
    i = ANY ('{2018-03-25 01:00}'); i IN (SELECT l FROM t); CASE WHEN id % 2 = 0 THEN i ELSE d END
    i + INTERVAL '1 day'; i - INTERVAL '1 day'; INTERVAL '24 hours' + i; i - INTERVAL '7 months 3 days 1 hour'
    i + id % 3 * INTERVAL '1 day'; i - id % 3 * INTERVAL '1 month'; d + INTERVAL '1 day'; date(i)
    date_trunc('day', i); date_trunc('hour', i); date_trunc('minute', i); date_trunc('week', i); date_trunc('month', d)
    date_trunc('day', l); date_trunc('day', i, 'America/Denver'); date_trunc('hour', l, 'Asia/Kolkata')
    extract(hour FROM i); extract(dow FROM i); extract(day FROM d); extract(epoch FROM i); extract(epoch FROM l)
    extract(epoch FROM d)::int8
    extract(timezone FROM i); extract(timezone_hour FROM i); extract(timezone_minute FROM i)
    date_part('epoch', i); date_part('minute', i); age(i, '2017-12-31 23:00'); age(d, i); age(l, l); age(l, i)
    to_char(i, 'YYYY-MM-DD HH24:MI'); to_char(d, 'YYYY-MM-DD'); to_timestamp('2018-10-28 02:30', 'YYYY-MM-DD HH24:MI')
    to_date('2018-10-28', 'YYYY-MM-DD'); to_timestamp(id); make_timestamptz(2018, 3, 25, id % 24, 30, 0)
    i AT TIME ZONE 'UTC'; l AT TIME ZONE 'UTC'; i AT TIME ZONE 'CET'; l AT TIME ZONE 'asia/tokyo'; d AT TIME ZONE 'UTC'
    date_bin('1 day', i, '2001-01-01'); date_bin('1 day', l, TIMESTAMPTZ '2001-01-01'); TIMESTAMPTZ 'epoch'
    date_bin('1 day', d, TIMESTAMP '2001-01-01'); date_bin('7 days', d, l); date_bin('1 day', d, DATE '2001-01-01')
    date_bin('5 hours', d, '2001-01-01'); date_bin('2 days', l, d); date_bin('2 days', i, d); date_bin('2 days', d, i)
    date_bin('1 day', i, TIMESTAMP '2001-01-01'); date_bin('1 day', l, '2001-01-01 06:00'); date_trunc('week', d)
    date_trunc('day', d); date_trunc('hour', d); date_trunc('day', d, 'America/Denver'); date_trunc('year', i)
"""


@pytest.fixture(scope="module")
def postgres():
    with engines.postgres() as address:
        yield address


@pytest.mark.parametrize("zone", ZONES)
def test_queries_and_views_give_what_postgresql_gives(cluster, postgres, zone):
    ours, theirs, other = engines.connect(cluster[0]), engines.Connection(postgres), engines.connect(cluster[1])
    rows = ", ".join(f"({number}, '{at} UTC', '{at}', '{at}', '{at}')" for number, at in enumerate(TIMES))
    for db in (ours, theirs):
        db.must("DROP TABLE IF EXISTS t; CREATE TABLE t (id INT, i TIMESTAMPTZ, l TIMESTAMP, d DATE, s TEXT)")
        db.must(f"SET TimeZone = '{zone}'; INSERT INTO t VALUES {rows}")
    # Its merge join fails where the order of local times is not that of their instants.
    theirs.must("SET enable_mergejoin = off")
    expressions = [each.strip() for each in EXPRESSIONS.strip().replace("\n", ";").split(";")]
    queries = [f"SELECT id, {expression} FROM t ORDER BY id" for expression in expressions]
    queries += ["SELECT i FROM t UNION SELECT l FROM t ORDER BY 1"]
    queries += ["SELECT a.id, b.id FROM t a JOIN (SELECT id, l AS i FROM t) b USING (i) ORDER BY 1, 2"]
    queries += ["SELECT * FROM generate_series(TIMESTAMPTZ '2018-03-20', '2018-04-05', '1 day')"]
    queries += ["SELECT lag(i, 1, TIMESTAMP '2018-01-01') OVER (ORDER BY id) FROM t ORDER BY id"]
    assert [query for query in queries if ours.run(query).rows != theirs.must(query)] == []

    columns = ", ".join(f"({expression})::text AS c{number}" for number, expression in enumerate(expressions))
    ours.must(f"CREATE MATERIALIZED VIEW v AS SELECT id, {columns} FROM t")
    kept, expected = other.must("SELECT * FROM v ORDER BY id"), theirs.must(f"SELECT id, {columns} FROM t ORDER BY id")
    for row, expected_row in zip(kept, expected, strict=True):
        assert row == expected_row
    for db in (ours, theirs, other):
        db.close()


@pytest.mark.parametrize("zone", ZONES)
def test_a_range_of_days_or_months_is_postgresqls_or_is_refused_where_clocks_change(cluster, postgres, zone):
    ours, theirs = engines.connect(cluster[0]), engines.Connection(postgres)
    # No zone changes its clocks around noon, and these are close enough for an hour to move a frame's end.
    noons = "TIMESTAMP '2018-01-01 11:00' + g / 5 * INTERVAL '1 day' + g % 5 * INTERVAL '30 minutes'"
    changes = ", ".join(f"({number}, '{at} UTC')" for number, at in enumerate(TIMES))
    for db in (ours, theirs):
        for table in ("noons", "changes"):
            db.must(f"DROP TABLE IF EXISTS {table}; CREATE TABLE {table} (id INT, i TIMESTAMPTZ)")
        db.must(f"SET TimeZone = '{zone}'; INSERT INTO changes VALUES {changes}; INSERT INTO noons VALUES (-1, NULL)")
        db.must(f"INSERT INTO noons SELECT g, {noons} FROM generate_series(0, 1824) g")
    for frame in (
        "'1 day' PRECEDING",
        "BETWEEN '7 days' PRECEDING AND '2 days' FOLLOWING",
        "BETWEEN '1 day' FOLLOWING AND UNBOUNDED FOLLOWING",
        "'1 month' PRECEDING",
    ):
        select = f"SELECT count(*) OVER (ORDER BY i RANGE {frame}), count(*) OVER (ORDER BY i DESC RANGE {frame})"
        query = f"{select} FROM noons WHERE i IS NULL OR extract(day FROM i) <= 28 ORDER BY id"
        assert ours.must(query) == theirs.must(query), frame
        for first in range(0, len(TIMES), 17):
            query = f"{select} FROM changes WHERE id BETWEEN {first} AND {first + 40} ORDER BY id"
            answer = ours.run(query)
            assert answer.rows == theirs.must(query) or "where the clocks change" in str(answer), query
    for db in (ours, theirs):
        db.close()


# Each with what it means, as PostgreSQL is told. A date or a TIMESTAMP is counted on the clocks, and an instant is not.
BUCKETS = {
    "time_bucket('1 day', d)": "d::timestamptz",
    "time_bucket('7 days', d)": "date_trunc('week', d::timestamp)::timestamptz",
    "time_bucket('5 hours', d)": "date_bin('5 hours', d::timestamp, '2000-01-03')::timestamptz",
    "time_bucket('3 days', d, '2018-11-04')": "date_bin('3 days', d::timestamp, '2018-11-04')::timestamptz",
    "time_bucket('3 days', d, DATE '2018-07-01')": "date_bin('3 days', d::timestamp, '2018-07-01')::timestamptz",
    "time_bucket('3 days', d, l::date - 1)": "(d - 1)::timestamptz",
    "time_bucket('1 day', d, TIMESTAMP '2018-07-01 06:00')": "(d - INTERVAL '18 hours')::timestamptz",
    "time_bucket('1 day', d, '2018-07-01 00:00+07')": "date_bin('1 day', d::timestamptz, '2018-07-01 00:00+07')",
    "time_bucket('1 day', d, i)": "date_bin('1 day', d::timestamptz, i)",
    "time_bucket('1 day', d, INTERVAL '6 hours')": "(d - INTERVAL '18 hours')::timestamptz",
    "time_bucket('7 days', d, INTERVAL '-1 day')": "(date_trunc('week', d + 1 + TIME '00:00')::date - 1)::timestamptz",
    "time_bucket('1 day', l, INTERVAL '6 hours')": "date_bin('1 day', l, '2000-01-01 06:00')",
    "time_bucket('1 day', i, INTERVAL '6 hours')": "date_bin('1 day', i, '2000-01-01 06:00Z')",
    "(SELECT window_end FROM tumble(t, d, '1 day', '6 hours') w WHERE w.id = t.id)": "d + INTERVAL '6 hours'",
    "(SELECT max(window_start) FROM hop(t, i, '1 day', '2 days', '-2 hours') w WHERE w.id = t.id)": (
        "date_bin('1 day', i, '2000-01-01 22:00Z')"
    ),
    "time_bucket('1 day', l)": "date_trunc('day', l)",
    "time_bucket('7 days', l, DATE '2018-07-02')": "date_trunc('week', l)",
    "time_bucket('1 day', i)": "date_trunc('day', i, 'UTC')",
    "time_bucket('1 day', i, '2018-07-01')": "date_bin('1 day', i, '2018-07-01')",
    "(SELECT window_end FROM tumble(t, d, '1 day') w WHERE w.id = t.id)": "d + INTERVAL '1 day'",
    "(SELECT min(window_start) FROM hop(t, d, '1 day', '3 days') w WHERE w.id = t.id)": "d - INTERVAL '2 days'",
    "(SELECT window_start FROM tumble(t, l, '1 day') w WHERE w.id = t.id)": "date_trunc('day', l)",
    "(SELECT window_start FROM tumble(t, i, '1 day') w WHERE w.id = t.id)": "date_trunc('day', i, 'UTC')",
    "(SELECT window_end FROM session(t, d, '1 day', id) w WHERE w.id = t.id)": "d + INTERVAL '1 day'",
}


@pytest.mark.parametrize("zone", ZONES)
def test_a_bucket_of_dates_starts_on_its_day_in_any_season(cluster, postgres, zone):
    ours, theirs = engines.connect(cluster[0]), engines.Connection(postgres)
    rows = ", ".join(f"({number}, '{at} UTC', '{at}', '{at}')" for number, at in enumerate(TIMES[:-1:4]))
    for db in (ours, theirs):
        db.must("DROP TABLE IF EXISTS t CASCADE; CREATE TABLE t (id INT, i TIMESTAMPTZ, l TIMESTAMP, d DATE)")
        db.must(f"SET TimeZone = '{zone}'; INSERT INTO t VALUES {rows}")
    for bucket, meaning in BUCKETS.items():
        query = "SELECT id, ({})::text AS bucket FROM t".format
        expected = theirs.must(f"{query(meaning)} ORDER BY id")
        assert ours.must(f"{query(bucket)} ORDER BY id") == expected, bucket
        ours.must(f"CREATE OR REPLACE MATERIALIZED VIEW v AS {query(bucket)}")
        assert ours.must("SELECT * FROM v ORDER BY id") == expected, bucket
    for db in (ours, theirs):
        db.close()


@pytest.mark.parametrize("order", ["l", "l DESC", "l NULLS FIRST", "i", "i DESC NULLS LAST", "l::date"])
def test_a_view_has_postgresqls_range_of_months_through_the_ends_of_months(cluster, postgres, order):
    ours, theirs = engines.connect(cluster[0]), engines.Connection(postgres)
    frames = ["'1 month' PRECEDING", "BETWEEN CURRENT ROW AND '1 month' FOLLOWING"]
    frames += ["BETWEEN '2 months 1 day' PRECEDING AND '1 month' PRECEDING"]
    frames += ["BETWEEN '1 month' FOLLOWING AND UNBOUNDED FOLLOWING"]
    sums = (f"sum(id) OVER (PARTITION BY id % 2 ORDER BY {order} RANGE {it}) AS s{at}" for at, it in enumerate(frames))
    query = f"SELECT id, {', '.join(sums)} FROM t"
    for db in (ours, theirs):
        db.must("DROP TABLE IF EXISTS t; CREATE TABLE t (id INT, l TIMESTAMP, i TIMESTAMPTZ)")
        db.must("SET TimeZone = 'Asia/Tokyo'; INSERT INTO t VALUES (-1), (-2)")
    ours.must(f"CREATE MATERIALIZED VIEW v AS {query}")
    at = "TIMESTAMP '2023-01-27' + g % 5 * INTERVAL '1 month' + g * 37 % 131 * INTERVAL '1 hour'"
    insert = f"INSERT INTO t SELECT g, {at}, {at} FROM generate_series({{}}, {{}}) g".format
    changes = [insert(0, 99), "DELETE FROM t WHERE id % 3 = 0", *(insert(id, id) for id in range(100, 110))]
    for change in [*changes, insert(110, 300), "DELETE FROM t WHERE extract(day FROM l) IN (28, 30)"]:
        for db in (ours, theirs):
            db.must(change)
        expected = theirs.must(f"{query} ORDER BY id")
        assert ours.must("SELECT * FROM v ORDER BY id") == ours.must(f"{query} ORDER BY id") == expected, change
    for db in (ours, theirs):
        db.close()


def test_the_rules_are_current_and_named(db):
    hour = "SELECT extract(hour FROM TIMESTAMPTZ '2026-12-15 19:00Z' AT TIME ZONE %s)::int"
    assert db.execute(hour, ["America/Vancouver"]).fetchone() == (12,)
    assert db.execute(hour, ["America/Edmonton"]).fetchone() == (13,)
    assert db.execute("SHOW timezone_data").fetchone()[0] >= "2026f"


@pytest.mark.parametrize(
    ("zone", "shown"),
    [
        ("9", "09:00:00+09"),
        ("-0.5", "23:30:00-00:30"),
        ("'UTC+3'", "21:00:00-03"),
        ("INTERVAL '+05:30' HOUR TO MINUTE", "05:30:00+05:30"),
        ("INTERVAL '2' HOUR", "02:00:00+02"),
        *((f"'{name}'", "00:00:00+00") for name in ("UCT", ":UTC", "posix/UTC", "Z", "-00:00", "+0000", "<+00>-00")),
    ],
)
def test_a_zone_may_be_spelled_in_many_ways(db, zone, shown):
    db.execute(f"SET TIME ZONE {zone}")
    assert db.execute("SELECT substr(TIMESTAMPTZ '2024-01-02 00:00Z'::text, 12)").fetchone() == (shown,)


@pytest.mark.parametrize("zone", ["Europe/Nowhere", "Etc/", "UTC,Japan", "UTC+", "1e30", "nan", "../../etc/localtime"])
def test_an_unknown_zone_is_refused(cluster, zone):
    with pytest.raises(psycopg.OperationalError, match="not recognized"):
        cluster[0].connect(options=f"-c TimeZone={zone}")


def test_a_prepared_statement_follows_the_zone_and_a_rollback_undoes_it(cluster):
    with contextlib.closing(cluster[0].connect(options="-c TimeZone=asia/tokyo")) as db:

        def hour():
            return db.execute("SELECT extract(hour FROM to_timestamp(0))::int", prepare=True).fetchone()[0]

        assert (hour(), db.info.parameter_status("TimeZone")) == (9, "Asia/Tokyo")
        db.execute("BEGIN; SET TIME ZONE 'Europe/Paris'")
        assert (hour(), db.info.parameter_status("TimeZone")) == (1, "Europe/Paris")
        db.execute("ROLLBACK")
        assert (hour(), db.info.parameter_status("TimeZone")) == (9, "Asia/Tokyo")


def test_writes_and_their_defaults_are_in_the_writers_zone(db):
    db.execute("SET TIME ZONE 'America/Phoenix'")
    db.execute("""CREATE TABLE t (
        at TIMESTAMPTZ, fixed TIMESTAMPTZ DEFAULT '2024-01-01',
        local TIMESTAMP DEFAULT now(), now TIMESTAMPTZ DEFAULT now()
    )""")
    db.execute("SET TIME ZONE 'Asia/Tokyo'")
    db.execute("INSERT INTO t (at) VALUES ('2024-01-01 09:00'), (%s)", ["2024-01-01 09:00"])
    db.execute("INSERT INTO t (at) VALUES (%b)", [datetime.datetime(2024, 1, 1, 9)])
    with db.cursor().copy("COPY t (at) FROM STDIN") as copy:
        copy.write("2024-01-01 09:00\n2024-01-01 01:00+01\n")
    with db.cursor().copy("COPY t (at) TO STDOUT") as copy:
        assert b"".join(copy) == b"2024-01-01 09:00:00+09\n" * 5
    db.execute("SET TIME ZONE 'UTC'")
    rows = db.execute("SELECT at::text, fixed::text, (local - now)::text FROM t").fetchall()
    assert rows == [("2024-01-01 00:00:00+00", "2024-01-01 07:00:00+00", "09:00:00")] * 5


def test_a_plain_view_has_its_creators_literals_and_its_readers_zone(db):
    db.execute("CREATE TABLE t (a INT); INSERT INTO t VALUES (1); SET TIME ZONE 'Asia/Tokyo'")
    db.execute("CREATE VIEW v AS SELECT TIMESTAMPTZ '2024-01-01 09:00'::text AS shown FROM t")
    db.execute("SET TIME ZONE 'Europe/Paris'")
    assert db.execute("SELECT * FROM v").fetchone() == ("2024-01-01 01:00:00+01",)


def test_a_materialized_view_keeps_its_creators_zone_through_a_restart(start_cluster):
    cluster = start_cluster()
    cluster[0].sql("""
        SET TIME ZONE 'Asia/Tokyo'; CREATE TABLE t (at TIMESTAMPTZ); INSERT INTO t VALUES ('2024-03-01 20:00Z');
        CREATE MATERIALIZED VIEW v (day, n) WITH (key = 'day') AS SELECT at::date::text, count(*) FROM t GROUP BY 1""")
    for node in cluster:
        node.kill()
    for node in cluster:
        node.start()
    cluster.wait_ready()
    cluster[1].sql("INSERT INTO t VALUES ('2024-03-01 21:00')")
    assert [node.sql("SELECT * FROM v") for node in cluster] == [[("2024-03-02", 2)]] * 3


def test_views_that_compare_with_now_are_right_as_the_clocks_go_back(db):
    """The zone is made up: its clocks go back by two seconds, a few seconds from now."""
    db.execute("CREATE TABLE t (id INT, i TIMESTAMPTZ, l TIMESTAMP)")
    (start,) = db.execute("SELECT date_trunc('second', localtimestamp)").fetchone()
    change = start + datetime.timedelta(seconds=10)
    day = change.timetuple().tm_yday - 1
    db.execute(f"SET TIME ZONE 'AAA0BBB-0:00:02,{(day + 180) % 365},{day}/{change.time()}'")
    db.execute(f"""INSERT INTO t SELECT n, at AT TIME ZONE 'UTC', at FROM (
        SELECT n, TIMESTAMP '{start}' + n * INTERVAL '0.25 seconds' - back AS at FROM generate_series(-20, 80) AS n,
        (VALUES (INTERVAL '0'), (INTERVAL '1 day'), (INTERVAL '1 month')) AS ago (back)) AS times""")
    tests = ["l <= localtimestamp", "i > now() - INTERVAL '1 day'", "i >= now() - INTERVAL '1 month'"]
    tests += ["i::date = current_date", "i >= date_trunc('day', now()) - INTERVAL '1 day'", "i >= current_date - 1"]
    tests += ["i >= date_trunc('second', now())", "l > now() - INTERVAL '1 day 1 second'"]
    for number, test in enumerate(tests):
        db.execute(f"CREATE MATERIALIZED VIEW v{number} AS SELECT id FROM t WHERE {test}")

    def agree_until_the_change_is_over():
        for number, test in enumerate(tests):
            both = f"SELECT (SELECT sum(id + 99) FROM v{number}), (SELECT sum(id + 99) FROM t WHERE {test})"
            kept, computed = db.execute(both).fetchone()
            if kept != computed:
                pytest.fail(f"{test}: the view has {kept}, and its query gives {computed}")
        return db.execute("SELECT localtimestamp").fetchone()[0] > change + datetime.timedelta(seconds=2)

    eventually(agree_until_the_change_is_over)
