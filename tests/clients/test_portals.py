"""A statement that a driver has bound means what it did then, as in PostgreSQL."""

import asyncio

import asyncpg
import pytest

TABLES = """CREATE SCHEMA a; CREATE TABLE a.t (who TEXT, at TIMESTAMPTZ); INSERT INTO a.t VALUES ('a', '2027-01-01 00:00Z');
    CREATE SCHEMA b; CREATE TABLE b.t (who TEXT, at TIMESTAMPTZ); INSERT INTO b.t VALUES ('b', '2027-01-01 00:00Z')"""
QUERY = "SELECT who FROM t WHERE at = '2027-01-01'"


@pytest.mark.parametrize(
    "query, between, afterwards",
    [
        (QUERY, "SET search_path = b", ["b"]),
        (QUERY, "SET TimeZone = 'Asia/Tokyo'", []),
        (QUERY, "SET search_path = b; UPDATE t SET who = 'changed'", ["changed"]),
        ("UPDATE t SET at = at RETURNING who", "SET search_path = b", ["b"]),
    ],
)
def test_a_portal_keeps_the_search_path_and_time_zone_of_its_bind(cluster, db, query, between, afterwards):
    db.execute(TABLES)

    async def fetched():
        connection = await asyncpg.connect(host=cluster[0].host, port=cluster[0].port, user="deltrie", database="deltrie")
        try:
            await connection.transaction().start()
            await connection.execute("SET search_path = a")
            cursor = await connection.cursor(query)
            await connection.execute(between)
            return [[who for (who,) in rows] for rows in (await cursor.fetch(10), await connection.fetch(QUERY + " AND true"))]
        finally:
            await connection.close()

    assert asyncio.run(fetched()) == [["a"], afterwards]
