"""The tools that people already have: psql, SQLAlchemy with pandas, node-postgres and JDBC."""

import os
import signal
import subprocess
from pathlib import Path

import pandas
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
        (r"\dn", ["public|deltrie"]),
        (r"\d totals", ["depot|text||not null|", "n|bigint||not null|"]),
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
        (r"\df", "(0 rows)"),
        (r"\dx", "(0 rows)"),
        ("SELECT data_type FROM information_schema.columns WHERE table_name = 'parcels'", "timestamp with time zone"),
        ("SELECT table_name FROM information_schema.tables WHERE table_schema = 'public'", "totals"),
    ],
)
def test_psql_gives_details(node, command, words):
    assert words in node.psql("-c", command)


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
    parcels = sqlalchemy.Table("parcels", sqlalchemy.MetaData(), autoload_with=engine)
    assert [str(column.type) for column in parcels.c] == ["BIGINT", "TEXT", "NUMERIC(10, 2)", "TIMESTAMP"]
    assert [column.name for column in parcels.primary_key] == ["id"]
    assert [(index.name, index.columns.keys()) for index in parcels.indexes] == [("by_depot", ["depot"])]
    with engine.begin() as connection:
        connection.execute(parcels.insert(), [{"id": 1, "depot": "north"}, {"id": 2, "depot": "south"}])
        assert connection.execute(sqlalchemy.select(parcels.c.id).where(parcels.c.depot == "south")).all() == [(2,)]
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
