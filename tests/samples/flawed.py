"""Backups that a4d8d79 made with success, and can't restore. Run this module with that program to make them."""

import tarfile
import tempfile
from pathlib import Path

from harness import Cluster, deltrie

ARCHIVE = Path(__file__).with_name("flawed.tar.xz")
IN_SHOP = "SET search_path = shop"
IN_TOKYO = "SET TIME ZONE 'Asia/Tokyo'"
# Each is one session.
HISTORIES = [
    "CREATE TABLE moved (id SERIAL PRIMARY KEY, n INT); INSERT INTO moved (n) VALUES (7)",
    "CREATE SCHEMA shop; ALTER TABLE moved SET SCHEMA shop",
    f"""{IN_SHOP}; CREATE SEQUENCE numbers; CREATE TYPE stage AS ENUM ('packed', 'sent');
        CREATE DOMAIN number AS BIGINT DEFAULT nextval('numbers');
        CREATE DOMAIN early AS stage CHECK (VALUE = 'packed'::stage);
        CREATE TABLE domains (a number, b early PRIMARY KEY); INSERT INTO domains (b) VALUES ('packed');
        CREATE TABLE casts (id BIGINT DEFAULT nextval(('numbers'::text)::regclass), n INT CHECK (n > 0));
        INSERT INTO casts (n) VALUES (7);
        CREATE TABLE expiring (stage stage, seen TIMESTAMPTZ)
            WITH (expires_at = 'CASE WHEN stage = ''sent''::stage THEN seen END');
        INSERT INTO expiring VALUES ('packed', NULL)""",
    """CREATE SEQUENCE bounded; CREATE TABLE bounds (id INT DEFAULT nextval('bounded'));
        INSERT INTO bounds DEFAULT VALUES; ALTER SEQUENCE bounded MINVALUE 1000 START 1000""",
    """CREATE TABLE orders (id SERIAL); INSERT INTO orders DEFAULT VALUES;
        CREATE TABLE returns (id INT DEFAULT nextval(pg_get_serial_sequence('orders', 'id')));
        INSERT INTO returns DEFAULT VALUES""",
    """CREATE TABLE disowned (a INT GENERATED ALWAYS AS IDENTITY, b SERIAL); INSERT INTO disowned DEFAULT VALUES;
        ALTER SEQUENCE disowned_a_seq OWNED BY NONE; ALTER SEQUENCE disowned_b_seq OWNED BY NONE""",
    f"""CREATE DOMAIN in_2023 AS TIMESTAMPTZ CHECK (VALUE < '2024-01-01');
        CREATE TABLE zoned (seen in_2023, due TIMESTAMPTZ); INSERT INTO zoned (seen) VALUES ('2023-12-31 20:00Z');
        {IN_TOKYO}; ALTER TABLE zoned ALTER due SET DEFAULT date_trunc('day', now())""",
    f"""CREATE TABLE days (seen TIMESTAMPTZ, due TIMESTAMPTZ, day DATE GENERATED ALWAYS AS (seen::date) STORED);
        INSERT INTO days (seen) VALUES ('2024-03-01 20:00Z');
        {IN_TOKYO}; ALTER TABLE days ALTER due SET DEFAULT date_trunc('day', now())""",
    """CREATE TABLE boxes (top INT, height INT); INSERT INTO boxes VALUES (1, 20);
        CREATE VIEW tall AS SELECT * FROM boxes WHERE height > 10; ALTER TABLE boxes ADD note TEXT;
        CREATE MATERIALIZED VIEW heights AS SELECT height FROM boxes""",
    "CREATE USER ann PASSWORD 'word'; GRANT SELECT ON tall, heights TO ann",
]
ROWS = {
    "SELECT * FROM shop.moved": (1, 7),
    "SELECT * FROM shop.domains": (1, "packed"),
    "SELECT * FROM shop.casts": (2, 7),
    "SELECT * FROM shop.expiring": ("packed", None),
    "SELECT * FROM bounds": (1,),
    "SELECT * FROM orders, returns": (1, 2),
    "SELECT * FROM disowned": (1, 1),
    "SELECT seen::text FROM zoned": ("2023-12-31 20:00:00+00",),
    "SELECT day::text FROM days": ("2024-03-01",),
    "SELECT * FROM boxes, heights": (1, 20, None, 20),
}
# The last statement gives the column the enum.
RETYPED = Path(__file__).with_name("retyped.tar.xz")
RETYPING = """CREATE DOMAIN status AS TEXT; CREATE TABLE orders (id INT PRIMARY KEY, status status, note TEXT);
    INSERT INTO orders VALUES (1, 'open', ''); CREATE SCHEMA shop; CREATE TYPE shop.status AS ENUM ('packed', 'sent');
    SET search_path = shop, public; ALTER TABLE orders RENAME note TO remark"""


def make(folder, path, histories, rows):
    cluster = Cluster(folder, nodes=1, workers=1, flags=["--copies", 1])
    try:
        node = cluster.wait_ready()[0]
        for history in histories:
            with node.connect() as session:
                for statement in history.split(";"):
                    session.execute(statement)
        assert {query: node.sql(query) for query in rows} == {query: [row] for query, row in rows.items()}
        deltrie("backup", folder / "backup", "--at", node.address).check_returncode()
        with tarfile.open(path, "x:xz") as archive:
            archive.add(folder / "backup", "backup")
    finally:
        cluster.stop()


if __name__ == "__main__":
    for sample in [(ARCHIVE, HISTORIES, ROWS), (RETYPED, [RETYPING], {})]:
        if not sample[0].exists():
            with tempfile.TemporaryDirectory() as name:
                make(Path(name), *sample)
