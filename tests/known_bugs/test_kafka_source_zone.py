"""A Kafka source's table is defined in UTC and on the default search path, whatever its creator's session says."""

import datetime
import zoneinfo

import pytest
from harness import eventually
from harness.known import KnownIssue, certain_known_issue

ZONES = [pytest.param("America/Los_Angeles", marks=certain_known_issue), "UTC"]


@pytest.fixture
def session(start_cluster):
    with start_cluster(nodes=1, workers=2, flags=["--copies", 1])[0].connect() as connection:
        yield connection


@pytest.mark.parametrize("zone", ZONES)
def test_its_rows_do_not_expire_early(session, broker, zone):
    """Lost data. kafka.md: `expires_at` is "as for a table". sql.md: a row goes "never before" that. This goes hours early.

    Cause: `with_new` in connectors/src/statements.rs runs CREATE TABLE by `apply`, without `self.zone` or `self.path`.
    """
    topic, expiry = broker.topic(), "expires_at = 'seen + INTERVAL ''1 hour'''"
    session.execute(f"SET TimeZone = '{zone}'")
    session.execute(f"CREATE TABLE t (id INT, seen TIMESTAMP) WITH ({expiry})")
    session.execute(f"CREATE SOURCE s (id INT, seen TIMESTAMP) FROM KAFKA ({topic.options}, {expiry})")
    now = datetime.datetime.now(zoneinfo.ZoneInfo(zone)).replace(tzinfo=None)
    rows = [(1, str(now)), (2, "2000-01-01"), (3, None)]
    session.cursor().executemany("INSERT INTO t VALUES (%s, %s)", rows)
    topic.send(*({"id": id, "seen": seen} for id, seen in rows))

    def after_a_sweep(table):
        ids = [id for (id,) in session.execute(f"SELECT id FROM {table} ORDER BY 1")]
        return 3 in ids and 2 not in ids and ids

    assert eventually(lambda: after_a_sweep("t")) == [1, 3]
    if eventually(lambda: after_a_sweep("s")) == [3]:
        raise KnownIssue("a row that has an hour to live is gone")


@pytest.mark.parametrize("zone", ZONES)
def test_its_generated_columns_are_those_of_a_table(session, broker, zone):
    """Wrong answer, by the same cause."""
    topic = broker.topic()
    columns = "(at TIMESTAMPTZ, is_new BOOL GENERATED ALWAYS AS (at >= '2027-01-01') STORED)"
    session.execute(f"SET TimeZone = '{zone}'")
    session.execute(f"CREATE TABLE t {columns}; INSERT INTO t (at) VALUES ('2027-01-01T03:00:00Z')")
    session.execute(f"CREATE SOURCE s {columns} FROM KAFKA ({topic.options})")
    topic.send({"at": "2027-01-01T03:00:00Z"})
    rows = eventually(lambda: session.execute("SELECT is_new FROM s").fetchall())
    if rows != session.execute("SELECT is_new FROM t").fetchall():
        raise KnownIssue(rows)


@pytest.mark.parametrize("name", [pytest.param("stage", marks=certain_known_issue), "shop.stage"])
def test_its_types_are_found_on_the_search_path(session, broker, name):
    """Wrong answer, by the same cause: the column gets `public.stage`."""
    topic = broker.topic()
    topic.send({"stage": "a"}, {"stage": "b"})
    session.execute("CREATE SCHEMA shop; CREATE TYPE stage AS ENUM ('a', 'b'); CREATE TYPE shop.stage AS ENUM ('b', 'a')")
    session.execute("SET search_path = shop, public")
    session.execute(f"CREATE SOURCE s (stage {name}) FROM KAFKA ({topic.options})")
    eventually(lambda: session.execute("SELECT count(*) FROM s").fetchall() == [(2,)])
    if session.execute("SELECT stage FROM s ORDER BY 1").fetchall() != [("b",), ("a",)]:
        raise KnownIssue
