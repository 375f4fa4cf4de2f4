"""A definition keeps its meaning through renames, moves and restarts, and through every way to copy a cluster.

For more random histories than these, see `random_ddl/__main__.py`.
"""

import pytest
from harness import Producer, eventually
from psycopg import errors
from random_ddl.history import History
from random_ddl.trial import Trial, copy

SHOP = "CREATE SCHEMA shop; SET search_path = shop; CREATE TYPE stage AS ENUM ('c', 'b', 'a'); CREATE SEQUENCE numbers;"
ARCHIVE = """
    CREATE SCHEMA archive; CREATE TABLE orders (id INT); CREATE TABLE archive.orders (id INT);
    INSERT INTO orders VALUES (1), (2), (3); INSERT INTO archive.orders VALUES (1), (4);"""
IS_ARCHIVED = "SELECT 1 FROM archive.orders WHERE archive.orders.id = public.orders.id"
HISTORIES = {
    "a sequence in a newer schema": """
        CREATE TABLE orders (id SERIAL PRIMARY KEY, cents INT); INSERT INTO orders (cents) VALUES (100);
        CREATE SCHEMA archive; ALTER TABLE orders SET SCHEMA archive""",
    "a sequence past its bounds": """
        CREATE SEQUENCE numbers; SELECT nextval('numbers') FROM generate_series(1, 5);
        SELECT nextval('numbers'); SELECT nextval('numbers'); ALTER SEQUENCE numbers MAXVALUE 9""",
    "a sequence that has lost its owner": """
        CREATE TABLE orders (id SERIAL, cents INT); INSERT INTO orders (cents) VALUES (100), (200);
        ALTER SEQUENCE orders_id_seq OWNED BY NONE""",
    "each way to name a sequence": f"""{SHOP}
        CREATE TABLE orders (id SERIAL); CREATE SEQUENCE "it's";
        CREATE TABLE a (id INT DEFAULT nextval(('numbers'::text)::regclass), same INT DEFAULT currval('numbers'));
        CREATE TABLE b (id INT DEFAULT nextval(pg_get_serial_sequence('orders', 'id')));
        CREATE TABLE c (id INT DEFAULT nextval('"it''s"')); ALTER TABLE orders RENAME TO sales""",
    "domains from a search path": f"""{SHOP}
        CREATE DOMAIN number AS BIGINT DEFAULT nextval('numbers');
        CREATE DOMAIN late AS stage DEFAULT 'b'::stage CHECK (VALUE > 'c'::stage);
        CREATE TABLE orders (id number, stage late); INSERT INTO orders DEFAULT VALUES;
        RESET search_path; CREATE TABLE others (stage shop.late); ALTER SEQUENCE shop.numbers RENAME TO ids""",
    "a type in an expiry": f"""{SHOP}
        CREATE TABLE parcels (stage stage, seen TIMESTAMPTZ)
        WITH (expires_at = 'CASE WHEN stage = ''a''::stage THEN seen + INTERVAL ''70000 days'' END')""",
    "a column that is named after its type": f"""{SHOP}
        CREATE TABLE scans (word TEXT); INSERT INTO scans VALUES ('B');
        CREATE VIEW stages AS SELECT stage FROM scans, LATERAL (SELECT lower(word)::stage AS stage) AS parsed""",
    "a later type with the name of a domain": f"""{SHOP}
        CREATE DOMAIN status AS INT; CREATE TABLE orders (id INT, code status); INSERT INTO orders VALUES (1, 200);
        CREATE MATERIALIZED VIEW codes AS SELECT id::text::status FROM orders;
        CREATE TYPE public.status AS ENUM ('a')""",
    "a later type with the name of a built-in one": """
        CREATE TABLE orders (id INT, price money); INSERT INTO orders VALUES (1, '200');
        CREATE VIEW prices AS SELECT id::text::money FROM orders; CREATE DOMAIN money AS NUMERIC(12, 2);
        ALTER TABLE orders ADD tax money; CREATE TABLE copied AS SELECT * FROM orders;
        CREATE DOMAIN xml AS xml NOT NULL; SELECT count(*) FROM pg_type""",
    "a type beside a table with the name of a built-in one": """
        CREATE SCHEMA app; CREATE DOMAIN app.money AS INT; CREATE TABLE app.t (price money);
        INSERT INTO app.t VALUES ('12.50'); ALTER TABLE app.t RENAME TO u""",
    "a domain of a domain": f"""{SHOP}
        CREATE DOMAIN number AS INT DEFAULT nextval('numbers'); CREATE DOMAIN small AS number CHECK (VALUE < 5);
        CREATE TABLE orders (id small, cents INT DEFAULT - -1)""",
    "a domain that overrides its parent's default": f"""{SHOP}
        CREATE DOMAIN number AS INT DEFAULT nextval('numbers'); CREATE DOMAIN two AS number DEFAULT 2;
        CREATE TABLE orders (id two)""",
    "a table that owns its domain's sequence": f"""{SHOP}
        CREATE DOMAIN number AS INT DEFAULT nextval('numbers'); CREATE TABLE orders (id number);
        ALTER SEQUENCE numbers OWNED BY orders.id; INSERT INTO orders DEFAULT VALUES""",
    "a serial column that has become an identity": """
        CREATE TABLE orders (id SERIAL, cents INT); ALTER TABLE orders ALTER id DROP DEFAULT;
        ALTER TABLE orders ALTER id ADD GENERATED ALWAYS AS IDENTITY (START 500)""",
    "exclusion constraints": """
        CREATE TABLE stays (room INT, guest TEXT, EXCLUDE USING gist (room WITH =) WHERE (room > 0) NOT ENFORCED,
            EXCLUDE (lower(guest) WITH =) NOT ENFORCED)""",
    "an index that is called so": """
        CREATE TABLE orders (id INT); CREATE INDEX "index" ON orders (id); ALTER TABLE orders RENAME TO sales""",
    "an index with a condition and no name": """
        CREATE TABLE orders (id INT); CREATE INDEX ON orders (id); CREATE INDEX IF NOT EXISTS ON orders (id)""",
    "only generated columns": """
        CREATE TABLE ones (one INT GENERATED ALWAYS AS (1) STORED) WITH (timezone = 'Asia/Tokyo');
        INSERT INTO ones DEFAULT VALUES""",
    "tables that only their schemas tell apart": f"""{ARCHIVE}
        CREATE MATERIALIZED VIEW kept AS SELECT orders.* FROM orders WHERE NOT EXISTS ({IS_ARCHIVED});
        CREATE VIEW moved AS SELECT archive.orders.id FROM archive.orders;
        ALTER TABLE orders ADD note TEXT; ALTER TABLE orders RENAME TO sales;
        ALTER TABLE archive.orders SET SCHEMA public""",
    "a natural join of tables that have grown": """
        CREATE TABLE parcels (depot INT, grams INT); CREATE TABLE depots (depot INT, town TEXT);
        INSERT INTO parcels VALUES (1, 500); INSERT INTO depots VALUES (1, 'Leeds');
        CREATE MATERIALIZED VIEW placed AS SELECT town, grams FROM parcels NATURAL JOIN depots;
        ALTER TABLE parcels ADD note TEXT; ALTER TABLE depots ADD note TEXT""",
    "table functions": f"""{SHOP}
        CREATE TABLE scans (seen TIMESTAMP, weight INT); INSERT INTO scans VALUES ('2024-01-01', 2);
        CREATE MATERIALIZED VIEW total AS SELECT sum(weight) FROM TUMBLE(scans, seen, INTERVAL '1 day');
        CREATE VIEW days AS SELECT * FROM HOP(scans, seen, INTERVAL '1 day', INTERVAL '2 days');
        CREATE VIEW signed AS SELECT weight FROM signed_rows('shop.scans');
        ALTER TABLE scans RENAME weight TO pounds; ALTER TABLE scans ADD weight INT DEFAULT 908;
        ALTER TABLE scans RENAME TO old; CREATE TABLE scans (weight INT)""",
    "a table that takes the name of a WITH query": """
        CREATE TABLE raw (cents INT); INSERT INTO raw VALUES (0), (10), (20);
        CREATE MATERIALIZED VIEW counts AS WITH orders AS (SELECT * FROM raw WHERE cents > 0)
            SELECT (SELECT count(*) FROM orders) AS paid, (SELECT count(*) FROM raw) AS received;
        ALTER TABLE raw RENAME TO orders""",
    "awkward names": '''
        CREATE TABLE boxes (top INT, "2""""4" INT); INSERT INTO boxes VALUES (1, 20);
        CREATE VIEW tall AS SELECT * FROM boxes; CREATE DOMAIN "serial" AS DATE; ALTER TABLE boxes ADD made "serial"''',
    "a view that groups by a primary key": """
        CREATE TABLE depots (id INT PRIMARY KEY, town TEXT); CREATE TABLE parcels (depot INT);
        CREATE MATERIALIZED VIEW stock AS
            SELECT id, town, count(*) FROM depots JOIN parcels ON depot = id GROUP BY id""",
    "constraints that are not enforced": f"""{SHOP}
        CREATE TABLE slots (room INT, stage stage, EXCLUDE (room WITH =) WHERE (stage > 'b'::stage) NOT ENFORCED);
        ALTER TABLE slots ADD CHECK (slots.stage <> 'a'::stage) NOT VALID NOT ENFORCED;
        ALTER TABLE slots RENAME room TO hall; ALTER TABLE slots RENAME TO bookings""",
}


def run(db, script):
    """Each statement in a transaction of its own. Gives the last one's rows."""
    for statement in script.split(";"):
        cursor = db.execute(statement)
    return cursor.description and sorted(cursor.fetchall())


@pytest.fixture
def alone(start_cluster):
    return lambda name: start_cluster(name, nodes=1, workers=1, flags=["--copies", 1])[0]


@pytest.mark.parametrize("history", HISTORIES)
def test_a_restart_and_every_copy_keep_the_meaning_of(history):
    trial = Trial().replay(HISTORIES[history].split(";"))
    assert (trial.refused, trial.failures) == ([], [])


@pytest.mark.parametrize("seed", [*range(8), 11, 27])
def test_a_restart_and_every_copy_keep_the_meaning_of_a_random_history(seed):
    trial = Trial().run(History(seed))
    assert trial.failures == [], ";\n".join(trial.statements)
    assert len(trial.statements) > len(trial.refused)


def test_a_view_of_signed_rows_follows_its_table_through_a_rename(db):
    run(db, "CREATE TABLE r (a INT); INSERT INTO r VALUES (1); CREATE VIEW v AS SELECT a FROM signed_rows('r')")
    run(db, "ALTER TABLE r RENAME TO old; CREATE TABLE r (a INT); INSERT INTO r VALUES (2)")
    assert run(db, "SELECT * FROM v") == [(1,)]


def test_a_table_on_the_search_path_can_start_with_pg(db):
    run(db, f"{SHOP} CREATE TABLE pg_search_documents (a INT); INSERT INTO pg_search_documents VALUES (1)")
    assert run(db, "SELECT * FROM pg_search_documents") == [(1,)]


@pytest.mark.parametrize("column", ["number", "INT DEFAULT nextval(('numbers'::text)::regclass)"])
def test_adding_a_column_on_another_path_leaves_a_default_its_sequence(db, column):
    run(db, f"{SHOP} CREATE DOMAIN number AS INT DEFAULT nextval('numbers'); CREATE TABLE t (a {column})")
    run(db, "RESET search_path; CREATE SEQUENCE numbers START 500; ALTER TABLE shop.t ADD other INT")
    assert run(db, "INSERT INTO shop.t DEFAULT VALUES RETURNING a") == [(1,)]


def test_a_table_that_is_made_from_a_query_gets_its_enum_and_not_one_on_the_path(db):
    run(db, "CREATE TYPE stage AS ENUM ('a', 'b', 'c'); CREATE TABLE t (s stage); INSERT INTO t VALUES ('a'), ('c')")
    assert run(db, f"{SHOP} CREATE TABLE u AS SELECT * FROM public.t; SELECT min(s) FROM u") == [("a",)]


def test_a_schema_before_a_column_tells_tables_of_one_name_apart(db):
    run(db, f"{ARCHIVE} CREATE MATERIALIZED VIEW kept AS SELECT id FROM orders WHERE NOT EXISTS ({IS_ARCHIVED})")
    assert run(db, "SELECT * FROM kept") == [(2,), (3,)]
    both = "SELECT id FROM archive.orders WHERE EXISTS (SELECT 1 FROM orders WHERE orders.id = archive.orders.id)"
    assert run(db, both) == run(db, f"CREATE VIEW shared AS {both}; SELECT * FROM shared") == [(1,)]
    with pytest.raises(errors.UndefinedTable):
        db.execute(IS_ARCHIVED)
    assert run(db, f"DELETE FROM orders WHERE EXISTS ({IS_ARCHIVED}); SELECT * FROM orders") == [(2,), (3,)]


def test_an_exclusion_follows_a_renamed_column(db):
    run(db, "CREATE TABLE slots (room INT, EXCLUDE (room WITH =) WHERE (room > 0) NOT ENFORCED)")
    [(statement,)] = run(db, "ALTER TABLE slots RENAME room TO hall; SELECT definition FROM pg_definitions")
    assert "(hall WITH =) WHERE (hall > 0)" in statement


@pytest.mark.parametrize(
    ("change", "error"),
    [
        ("TABLE t ALTER a SET DEFAULT nextval('missing')", errors.UndefinedTable),
        ("TABLE t ALTER a SET DEFAULT now()", errors.DatatypeMismatch),
        ("TABLE t ALTER a SET DEFAULT nextval(pg_get_serial_sequence('t', 'a'))", errors.UndefinedTable),
        ("SEQUENCE t_id_seq OWNED BY NONE", errors.FeatureNotSupported),
        ("SEQUENCE t_id_seq MINVALUE 1000 START 1000", errors.InvalidParameterValue),
    ],
)
def test_a_change_that_no_statement_could_create_is_refused(db, change, error):
    db.execute("CREATE TABLE t (id INT GENERATED ALWAYS AS IDENTITY, a INT DEFAULT 5)")
    with pytest.raises(error):
        db.execute(f"ALTER {change}")
    assert run(db, "INSERT INTO t DEFAULT VALUES RETURNING *") == [(1, 5)]


def test_a_producer_can_still_leave_out_an_added_column_after_a_restore(alone, tmp_path):
    original, restored = alone("original"), alone("restored")
    original.sql("CREATE TABLE t (a INT)")
    original.sql("ALTER TABLE t ADD at TIMESTAMPTZ DEFAULT now()")
    copy("backup", original, restored, tmp_path).check_returncode()
    with Producer(restored, "t") as producer:
        producer.write(1, {"a": [1]})
    assert restored.sql("SELECT a FROM t WHERE at IS NOT NULL") == [(1,)]


@pytest.mark.parametrize("way", ["backup", "dump"])
def test_a_column_owns_all_its_sequences_after_a_restore(alone, tmp_path, way):
    original, restored = alone("original"), alone("restored")
    original.sql("CREATE SEQUENCE spare START 50; CREATE TABLE t (id INT GENERATED ALWAYS AS IDENTITY)")
    original.sql("ALTER SEQUENCE spare OWNED BY t.id")
    copy(way, original, restored, tmp_path).check_returncode()
    assert restored.sql("INSERT INTO t DEFAULT VALUES RETURNING id") == [(1,)]
    restored.sql("DROP TABLE t")
    assert restored.sql("SELECT name FROM pg_definitions") == []


def test_a_domains_literal_keeps_its_creators_zone(db):
    run(db, "SET TIME ZONE 'Asia/Tokyo'; CREATE DOMAIN recent AS TIMESTAMPTZ CHECK (VALUE >= '2024-01-01')")
    run(db, "SET TIME ZONE 'UTC'; CREATE TABLE t (a recent); INSERT INTO t VALUES ('2023-12-31 15:00')")
    with pytest.raises(errors.CheckViolation):
        db.execute("INSERT INTO t VALUES ('2023-12-31 14:59')")


def test_a_default_from_another_zone_changes_no_other_part_of_its_table(db):
    run(db, "CREATE DOMAIN early AS TIMESTAMPTZ CHECK (VALUE < '2024-01-01'); CREATE TABLE t (seen early, due DATE)")
    run(db, "CREATE TABLE u (seen TIMESTAMPTZ, due DATE, day DATE GENERATED ALWAYS AS (seen::date) STORED)")
    run(db, "SET TIME ZONE 'Asia/Tokyo'; ALTER TABLE t ALTER due SET DEFAULT now()::date")
    assert run(db, "INSERT INTO t VALUES ('2023-12-31 20:00Z'); SELECT count(*) FROM t") == [(1,)]
    with pytest.raises(errors.FeatureNotSupported, match="another time zone"):
        db.execute("ALTER TABLE u ALTER due SET DEFAULT now()::date")


def test_a_materialized_view_keeps_its_zone_when_the_view_below_it_is_replaced(db):
    run(db, "SET TIME ZONE 'Asia/Tokyo'; CREATE TABLE scans (due DATE, seen TIMESTAMPTZ)")
    run(db, "INSERT INTO scans VALUES ('2024-03-05', '2024-03-01 20:00Z')")
    run(db, "CREATE VIEW days AS SELECT due AS day FROM scans; CREATE MATERIALIZED VIEW kept AS SELECT * FROM days")
    run(db, "CREATE OR REPLACE VIEW days AS SELECT seen::date AS day FROM scans")
    assert run(db, "SELECT day::text FROM kept") == [("2024-03-02",)]


@pytest.mark.parametrize(
    "script",
    [
        """CREATE TABLE t (k INT, due TIMESTAMPTZ) WITH (expires_at = 'due');
           INSERT INTO t VALUES (1, now() + INTERVAL '5 hours'); ALTER TABLE t ALTER due TYPE TIMESTAMP""",
        """CREATE TABLE t (k INT, due TIMESTAMP); INSERT INTO t VALUES (1, now() + INTERVAL '5 hours');
           SET TIME ZONE 'Asia/Tokyo'; ALTER TABLE t SET (expires_at = 'due', timezone = 'America/Los_Angeles')""",
        """CREATE TABLE t (k INT, due TIMESTAMP, at TIMESTAMPTZ GENERATED ALWAYS AS (due::TIMESTAMPTZ) STORED)
           WITH (expires_at = 'at'); INSERT INTO t VALUES (1, now() + INTERVAL '5 hours')""",
    ],
    ids=["another type", "a zone that is named", "a generated column"],
)
def test_local_times_do_not_expire_early(db, script):
    run(db, f"SET TIME ZONE 'America/Los_Angeles'; {script}; INSERT INTO t VALUES (0, '2000-01-01')")
    eventually(lambda: not run(db, "SELECT k FROM t WHERE k = 0"), what="a sweep")
    assert run(db, "SELECT k FROM t") == [(1,)]


def test_pg_dump_keeps_the_meaning_of_the_first_edition(alone, tmp_path):
    original, restored = alone("original"), alone("restored")
    original.sql("CREATE TABLE rates (rate DOUBLE PRECISION); INSERT INTO rates VALUES (1e-20)")
    original.sql("EDITION 1 CREATE MATERIALIZED VIEW free AS SELECT count(*) FROM rates WHERE rate::numeric = 0")
    copy("pg_dump", original, restored, tmp_path).check_returncode()
    assert restored.sql("SELECT * FROM free") == [(1,)]


@pytest.mark.parametrize("way", ["backup", "pg_dump"])
def test_a_union_keeps_a_column_whose_name_has_gone_to_another(alone, tmp_path, way):
    original, restored = alone("original"), alone("restored")
    original.sql("CREATE TABLE t (a INT, b INT); INSERT INTO t VALUES (1, 2)")
    original.sql("CREATE VIEW twice AS SELECT a FROM t UNION ALL SELECT a FROM t")
    original.sql("ALTER TABLE t RENAME a TO former; ALTER TABLE t RENAME b TO a")
    copy(way, original, restored, tmp_path).check_returncode()
    assert restored.sql("SELECT a FROM twice") == [(1,), (1,)]


def test_a_column_is_not_dropped_while_a_domain_draws_from_its_sequence(db):
    run(db, "CREATE TABLE t (n INT, id SERIAL); CREATE DOMAIN ticket AS INT DEFAULT nextval('t_id_seq')")
    with pytest.raises(errors.DependentObjectsStillExist, match="ticket"):
        db.execute("ALTER TABLE t DROP id")


def test_pg_dump_restores_a_view_that_groups_by_a_key_through_another(alone, tmp_path):
    original, restored = alone("original"), alone("restored")
    original.sql("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 2)")
    original.sql("CREATE VIEW below AS SELECT id, n FROM t GROUP BY id")
    original.sql("CREATE VIEW above AS SELECT id, n FROM below GROUP BY id")
    copy("pg_dump", original, restored, tmp_path).check_returncode()
    assert restored.sql("SELECT * FROM above") == [(1, 2)]
