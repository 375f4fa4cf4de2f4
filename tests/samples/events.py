"""What format 5 has added: SQL functions, and a table with a watermark, a closed window, an open one and a late row."""

from decimal import Decimal

from harness import Node, eventually

FIRST_FORMAT = 5
DEFINITIONS = """
    CREATE TABLE tariffs (depot INT PRIMARY KEY, cents INT);
    INSERT INTO tariffs VALUES (1, 10), (2, 100);
    CREATE FUNCTION billed(kilos NUMERIC, minimum NUMERIC DEFAULT 2) RETURNS NUMERIC RETURN greatest(ceil(kilos), minimum);
    CREATE FUNCTION tariff(INT) RETURNS INT LANGUAGE sql AS $$ SELECT cents FROM tariffs WHERE depot = $1 $$;
    CREATE FUNCTION tariff(TEXT) RETURNS INT STRICT RETURN -1;
    CREATE TABLE depots (depot INT PRIMARY KEY);
    INSERT INTO depots VALUES (1), (2);
    CREATE MATERIALIZED VIEW least_charges AS SELECT depot, billed(0) * tariff(depot) AS cents FROM depots;
    CREATE TABLE scans (depot INT, kilos NUMERIC, at TIMESTAMPTZ, WATERMARK FOR at AS at - INTERVAL '10 minutes');
    CREATE MATERIALIZED VIEW throughput AS SELECT window_start, depot, count(*) AS scans, sum(billed(kilos)) AS kilos
        FROM TUMBLE(scans, at, INTERVAL '5 minutes') GROUP BY 1, 2 EMIT ON WINDOW CLOSE"""
CLOSED = [("09:00", 1, 2, Decimal(6)), ("09:00", 2, 1, Decimal(7))]


def scan(node: Node, *rows: tuple[int, float, str]) -> None:
    values = ", ".join(f"({depot}, {kilos}, '2020-01-06 {clock}+00')" for depot, kilos, clock in rows)
    node.sql(f"INSERT INTO scans VALUES {values}")


def windows(node: Node) -> list[tuple]:
    return node.sql("SELECT to_char(window_start, 'HH24:MI'), depot, scans, kilos FROM throughput ORDER BY 1, 2")


def clocks(node: Node, table: str) -> list[str]:
    return [clock for (clock,) in node.sql(f"SELECT to_char(at, 'HH24:MI') FROM {table} ORDER BY 1")]


def write(node: Node) -> None:
    """Leaves the watermark at 09:06. The events of the closed window have expired, so nothing can compute it again."""
    node.sql(DEFINITIONS)
    scan(node, (1, 0.5, "09:01"), (1, 3.2, "09:02"), (2, 7, "09:04"), (1, 4.5, "09:07"), (2, 1, "09:16"))
    eventually(lambda: windows(node) == CLOSED and clocks(node, "scans") == ["09:07", "09:16"])
    scan(node, (2, 9, "09:03"))


def check(node: Node) -> None:
    """All that `write` left is there, and goes on from where it was."""
    assert node.sql("SELECT billed(0.1), billed(0.1, 0), tariff(2), tariff('2'::text), tariff(NULL::text)") == [(2, 1, 100, -1, None)]
    assert node.sql("SELECT * FROM least_charges ORDER BY 1") == [(1, 20), (2, 200)]
    node.sql("UPDATE tariffs SET cents = 11 WHERE depot = 1")
    assert node.sql("SELECT * FROM least_charges ORDER BY 1") == [(1, 22), (2, 200)]

    assert windows(node) == CLOSED
    assert (clocks(node, "scans"), clocks(node, "scans_late")) == (["09:07", "09:16"], ["09:03"])
    scan(node, (1, 9, "09:05"), (1, 2.5, "09:06"))
    assert clocks(node, "scans_late") == ["09:03", "09:05"]
    scan(node, (2, 1, "09:21"))
    eventually(lambda: clocks(node, "scans") == ["09:16", "09:21"], what="the expiry of the second window's events")
    assert windows(node) == [*CLOSED, ("09:05", 1, 2, Decimal(8))]
