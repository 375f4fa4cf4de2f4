"""The tools that people already have: psql, SQLAlchemy with pandas, node-postgres, JDBC and ADBC."""

import datetime
import decimal
import os
import signal
import subprocess
from pathlib import Path

import adbc_driver_flightsql.dbapi as adbc
import pandas
import psycopg
import pyarrow as pa
import pytest
import sqlalchemy
from harness import ROOT, require

DRIVERS = ROOT / "tests/drivers"
JDBC = Path("/usr/share/java/postgresql.jar")


@pytest.fixture
def node(cluster):
    cluster[0].sql("""
        CREATE TABLE parcels (id BIGINT PRIMARY KEY, depot TEXT NOT NULL, price DECIMAL(10, 2), due TIMESTAMPTZ);
        CREATE INDEX by_depot ON parcels (depot);
        CREATE MATERIALIZED VIEW totals AS SELECT depot, count(*) AS n FROM parcels GROUP BY depot;
        CREATE VIEW dear AS SELECT id FROM parcels WHERE price > 100""")
    return cluster[1]


@pytest.mark.parametrize(
    ("command", "lines"),
    [
        (
            r"\d",
            ["public|dear|view|deltrie", "public|parcels|table|deltrie", "public|totals|materialized view|deltrie"],
        ),
        (r"\dt", ["public|parcels|table|deltrie"]),
        (r"\dm", ["public|totals|materialized view|deltrie"]),
        (r"\dv", ["public|dear|view|deltrie"]),
        (r"\di", ["public|by_depot|index|deltrie|parcels", "public|parcels_pkey|index|deltrie|parcels"]),
        (r"\dn", ["public|deltrie", "system|deltrie"]),
        (r"\dt system.h*", ["system|history|table|deltrie", "system|hot_keys|table|deltrie"]),
        (r"\d system.events", ["time|bigint|||", "severity|text|||", "what|text|||"]),
        (r"\d totals", ["depot|text|||", "n|bigint|||"]),
        (
            r"\d parcels",
            [
                "id|bigint||not null|",
                "depot|text||not null|",
                "price|numeric(10,2)|||",
                "due|timestamp with time zone|||",
            ],
        ),
    ],
)
def test_psql_lists_and_describes(node, command, lines):
    assert node.psql("-At", "-c", command).splitlines() == lines


@pytest.mark.parametrize(
    ("command", "words"),
    [
        (r"\d parcels", '"parcels_pkey" PRIMARY KEY, btree (id)'),
        (r"\d+ parcels", '"by_depot" btree (depot)'),
        (r"\d+ totals", "GROUP BY"),
        (r"\d+ dear", "price > 100"),
        (r"\d by_depot", 'for table "public.parcels"'),
        (r"\d+", "materialized view"),
        (r"\l", "UTF8"),
        (r"\du", "Superuser"),
        (r"\dp", "parcels"),
        (r"\dD", "(0 rows)"),
        (r"\df", "(0 rows)"),
        (r"\dx", "(1 row)"),
        ("SELECT data_type FROM information_schema.columns WHERE table_name = 'parcels'", "timestamp with time zone"),
        ("SELECT table_name FROM information_schema.tables WHERE table_schema = 'public'", "dear"),
    ],
)
def test_psql_gives_details(node, command, words):
    assert words in node.psql("-c", command)


def test_psql_has_what_its_rarer_commands_ask_for(node):
    node.sql("CREATE TYPE mood AS ENUM ('sad', 'ok'); CREATE DOMAIN code AS VARCHAR(3)")
    commands = "a A Ac Af b c C d dp D E es et eu ew f Fd Ft g l n o p rds Rs s T u X y".split()
    for command in [rf"\d{letters}{more}" for letters in commands for more in ("", "+")]:
        node.psql("-c", command)
    assert "sad" in node.psql("-c", r"\dT+") and "character varying(3)" in node.psql("-c", r"\dD")


def test_psql_copies_in_and_follows_a_view_until_ctrl_c(node):
    node.psql("-c", r"\copy parcels (id, depot) FROM STDIN WITH CSV", input="1,north\n2,north\n")
    require("stdbuf")
    command = ["stdbuf", "-oL", *node.psql_command("-c", "COPY (SUBSCRIBE totals) TO STDOUT")]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as psql:
        assert psql.stdout.readline().split()[1:] == ["f", "1", "north", "2"]
        assert psql.stdout.readline().split()[1:] == ["t", "\\N", "\\N", "\\N"]
        psql.send_signal(signal.SIGINT)
        assert "canceling statement" in psql.communicate()[1]


def test_pandas_writes_and_reads_through_sqlalchemy(node):
    engine = sqlalchemy.create_engine(f"postgresql+psycopg://deltrie@{node.address}/deltrie")
    frame = pandas.DataFrame({"a": [1, 2], "b": ["x", "y"], "c": [0.5, 1.5], "d": [True, False]})
    frame["e"] = pandas.to_datetime(["2027-01-04 09:30", "2027-01-05 00:00"]).as_unit("us")
    for _ in range(2):
        frame.to_sql("frame", engine, index=False, if_exists="replace")
    pandas.testing.assert_frame_equal(pandas.read_sql("SELECT * FROM frame ORDER BY a", engine), frame)
    assert sorted(pandas.read_sql_table("frame", engine)["b"]) == ["x", "y"]
    engine.dispose()


def test_sqlalchemy_reflects_tables_and_views(node):
    engine = sqlalchemy.create_engine(f"postgresql+psycopg://deltrie@{node.address}/deltrie")
    inspector = sqlalchemy.inspect(engine)
    assert (inspector.get_table_names(), inspector.get_view_names()) == (["parcels"], ["dear"])
    assert inspector.get_materialized_view_names() == ["totals"]
    assert inspector.get_schema_names() == ["information_schema", "public", "system"]
    parcels = sqlalchemy.Table("parcels", sqlalchemy.MetaData(), autoload_with=engine)
    assert [str(column.type) for column in parcels.c] == ["BIGINT", "TEXT", "NUMERIC(10, 2)", "TIMESTAMP"]
    assert [column.name for column in parcels.primary_key] == ["id"]
    assert [(index.name, index.columns.keys()) for index in parcels.indexes] == [("by_depot", ["depot"])]
    with engine.begin() as connection:
        connection.execute(parcels.insert(), [{"id": 1, "depot": "north"}, {"id": 2, "depot": "south"}])
        assert connection.execute(sqlalchemy.select(parcels.c.id).where(parcels.c.depot == "south")).all() == [(2,)]
    engine.dispose()


@pytest.fixture
def alchemy(cluster):
    """A connection of SQLAlchemy's, whose transaction is rolled back."""
    with cluster[0].connect(autocommit=False, options="-c unenforced_constraints=accept") as opened:
        with sqlalchemy.create_engine("postgresql+psycopg://", creator=lambda: opened).connect() as connection:
            yield connection


def test_sqlalchemy_reflects_indexes_that_store_nothing(alchemy):
    alchemy.exec_driver_sql("CREATE TABLE t (id INT, name TEXT, doc JSONB); CREATE INDEX i ON t USING gin (doc)")
    alchemy.exec_driver_sql("CREATE INDEX j ON t (lower(name), id) WHERE id > 0")
    inverted, computed = sqlalchemy.inspect(alchemy).get_indexes("t")
    assert (inverted["column_names"], computed["column_names"]) == (["doc"], [None, "id"])
    assert computed["expressions"] == ["lower(name)", "id"]
    assert computed["dialect_options"]["postgresql_where"] == "id > 0"
    numbered = "SELECT attnum, attname FROM pg_attribute WHERE attrelid = 'j'::regclass ORDER BY 1"
    assert alchemy.exec_driver_sql(numbered).all() == [(1, "expr"), (2, "id")]


def test_sqlalchemy_reflects_a_foreign_key_on_the_search_path_without_its_schema(alchemy):
    alchemy.exec_driver_sql("CREATE SCHEMA app; SET LOCAL search_path = app")
    alchemy.exec_driver_sql("CREATE TABLE a (id INT PRIMARY KEY); CREATE TABLE b (a INT REFERENCES a (id))")
    tables = sqlalchemy.MetaData()
    tables.reflect(alchemy)
    assert set(tables.tables) == {"a", "b"}


def test_sqlalchemy_fetches_the_first_rows(alchemy):
    number = sqlalchemy.func.generate_series(0, 5).column_valued("n")
    assert alchemy.execute(sqlalchemy.select(number).order_by(number).offset(1).fetch(2)).all() == [(1,), (2,)]


def test_sqlalchemy_creates_and_reflects_enums_arrays_and_json(node):
    engine = sqlalchemy.create_engine(f"postgresql+psycopg://deltrie@{node.address}/deltrie")
    types = {"m": sqlalchemy.Enum("sad", "ok", name="mood"), "a": sqlalchemy.ARRAY(sqlalchemy.Integer), "j": sqlalchemy.JSON}
    made = sqlalchemy.Table("made", sqlalchemy.MetaData(), *(sqlalchemy.Column(*column) for column in types.items()))
    for _ in range(2):
        made.metadata.create_all(engine)
    seen = sqlalchemy.Table("made", sqlalchemy.MetaData(), autoload_with=engine)
    assert seen.c.m.type.enums == ["sad", "ok"]
    with engine.begin() as connection:
        connection.execute(seen.insert(), [{"m": "ok", "a": [1, None], "j": {"k": 1}}])
        assert connection.execute(seen.select().where(seen.c.m > "sad")).all() == [("ok", [1, None], {"k": 1})]
    made.metadata.drop_all(engine)
    engine.dispose()


def test_psql_and_sqlalchemy_see_constraints_and_sequences(node):
    node.sql("""CREATE TABLE scans (id SERIAL PRIMARY KEY, n INT GENERATED ALWAYS AS IDENTITY (START 5),
        grams INT CHECK (grams > 0), twice INT GENERATED ALWAYS AS (grams * 2) STORED,
        parcel BIGINT REFERENCES parcels ON DELETE CASCADE NOT ENFORCED)""")
    described = node.psql("-c", r"\d scans")
    for words in ["CHECK (grams > 0)", "REFERENCES parcels(id) ON DELETE CASCADE", "generated always as identity"]:
        assert words in described
    assert "Owned by: public.scans.id" in node.psql("-c", r"\d scans_id_seq")
    assert "scans_parcel_fkey" in node.psql("-c", r"\d parcels")
    engine = sqlalchemy.create_engine(f"postgresql+psycopg://deltrie@{node.address}/deltrie")
    scans = sqlalchemy.Table("scans", sqlalchemy.MetaData(), autoload_with=engine)
    assert [(key.target_fullname, key.ondelete) for key in scans.foreign_keys] == [("parcels.id", "CASCADE")]
    assert (scans.c.id.autoincrement, scans.c.n.identity.start, str(scans.c.twice.computed.sqltext)) == (True, 5, "grams * 2")
    assert [check["sqltext"] for check in sqlalchemy.inspect(engine).get_check_constraints("scans")] == ["grams > 0"]
    engine.dispose()


def run(*command, **options):
    done = subprocess.run(command, capture_output=True, text=True, check=False, **options)
    assert done.returncode == 0, done.stdout + done.stderr


def test_node_postgres_writes_reads_and_subscribes(node):
    modules = ROOT / "target/npm/node_modules"
    require("node")
    require("node-postgres", (modules / "pg").exists())
    run("node", DRIVERS / "node_postgres.js", node.address, env=os.environ | {"NODE_PATH": str(modules)})


def test_jdbc_writes_reads_and_lists(node):
    require("javac")
    require("the JDBC driver for PostgreSQL", JDBC.exists())
    run("java", "-ea", "-Duser.timezone=Asia/Tokyo", "-cp", JDBC, DRIVERS / "Jdbc.java", node.address)


@pytest.fixture
def flight_sql(node):
    with adbc.connect(f"grpc://{node.host}:{node.port + 1}", autocommit=True) as connection:
        with connection.cursor() as cursor:
            yield cursor


def test_adbc_writes_and_reads_with_parameters(flight_sql):
    due, price = datetime.datetime(2027, 1, 4, 9, 30, tzinfo=datetime.UTC), decimal.Decimal("12.50")
    flight_sql.execute("INSERT INTO parcels VALUES (1, 'north', 3, NULL)")
    rows = [(2, "north", price, due), (3, "south", None, None), (4, "west", None, None)]
    flight_sql.executemany("INSERT INTO parcels VALUES ($1, $2, $3, $4)", rows)
    assert flight_sql.rowcount == 3
    flight_sql.execute("UPDATE parcels SET depot = $1 WHERE id = $2", ("north", 3))
    flight_sql.executemany("DELETE FROM parcels WHERE id = $1", [(4,), (4,)])
    assert flight_sql.rowcount == 1
    flight_sql.execute("SELECT * FROM totals")
    assert flight_sql.fetch_arrow_table().to_pylist() == [{"depot": "north", "n": 3}]
    for wanted in rows[0], (1, "north", 3, None):
        flight_sql.execute("SELECT * FROM parcels WHERE id = $1", wanted[:1])
        assert flight_sql.fetchall() == [wanted]
    with pytest.raises(adbc.Error, match='relation "nowhere" does not exist'):
        flight_sql.execute("SELECT * FROM nowhere")
    with pytest.raises(adbc.Error, match="NOT NULL"):
        flight_sql.executemany("INSERT INTO parcels (id, depot) VALUES ($1, $2)", [(5, "east"), (6, None)])
    flight_sql.execute("SELECT count(*) FROM parcels")
    assert flight_sql.fetchone() == (3,)


def test_adbc_creates_ingests_and_lists(flight_sql):
    rows = pa.table({"n": range(50_000), "half": [n / 2 for n in range(50_000)], "The name": ["x"] * 50_000})
    assert flight_sql.adbc_ingest("numbers", rows) == 50_000
    flight_sql.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(half) AS half FROM numbers")
    flight_sql.adbc_ingest("numbers", rows, mode="append")
    with pytest.raises(adbc.Error, match="already exists"):
        flight_sql.adbc_ingest("numbers", rows)
    assert pandas.read_sql("SELECT * FROM total", flight_sql.connection)["half"][0] == sum(range(50_000))

    connection = flight_sql.connection
    assert connection.adbc_get_info()["vendor_name"] == "Deltrie"
    assert connection.adbc_get_table_schema("numbers").types == rows.schema.types
    ((catalog,),) = [each["catalog_db_schemas"] for each in connection.adbc_get_objects().read_all().to_pylist()]
    kinds = {table["table_name"]: table["table_type"] for table in catalog["db_schema_tables"]}
    assert [kinds[name] for name in ("parcels", "dear", "totals")] == ["TABLE", "VIEW", "MATERIALIZED VIEW"]
    assert set(connection.adbc_get_table_types()) == set(kinds.values())
