"""What a source makes of the types that nothing here computes with."""

import re
import tarfile

import psycopg
import pyarrow as pa
import pytest
from harness import ROOT, deltrie, eventually
from harness.clients import read
from harness.following import Following
from harness.postgres_source import use_new_database
from harness.upstream import Upstream
from samples.stored_types import SETUP

TYPES = """CREATE EXTENSION hstore; CREATE EXTENSION ltree; CREATE EXTENSION seg; CREATE TYPE pair AS (n int, s text);
    CREATE DOMAIN fee AS money; CREATE DOMAIN whole AS int; CREATE TYPE floats AS RANGE (subtype = float8)"""
# Each type upstream, a value, and our type.
STORED = [
    ("money", "100", "money"), ("fee", "9", "money"), ("timetz(3)", "09:00+01", "time with time zone"),
    ("daterange", "[2026-07-01,)", "daterange"), ("daterange[]", "{empty,NULL}", "daterange[]"),
    ("int4multirange", "{[1,2)}", "int4multirange"), ("bit(3)", "101", '"bit"'), ("hstore", "a=>b", "hstore"),
    ("ltree", "a.b", "ltree"), ("seg", "1 .. 2", "opaque"), ("pair", '(1,"a b")', "opaque"), ("pair[]", '{"(1,a)"}', "opaque"),
    ("floats", "[1.5,2)", "opaque"), ("whole[]", "{10,9}", "opaque"), ("box[]", "{(1,1),(0,0);(2,2),(0,0)}", "opaque"),
    ("char(2)[]", "{a}", "opaque"), ("xid8", "10", "opaque"),
]  # fmt: skip
COLUMNS = [f"c{index} {upstream}" for index, (upstream, *_) in enumerate(STORED)]
VALUES = ", ".join(f"'{value}'" for _, value, _ in STORED)
TEXTS = "SELECT id, " + ", ".join(f"c{index}::text" for index in range(len(STORED))) + " FROM {} ORDER BY 1"


@pytest.fixture(scope="module")
def upstream():
    with Upstream(18) as started:
        yield started


@pytest.fixture
def source(cluster, upstream):
    use_new_database(upstream)
    yield Following(cluster[0], upstream)
    cluster[0].sql("DROP SOURCE IF EXISTS shop CASCADE")


def types_of(node, table):
    query = f"SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = '{table}'::regclass AND attnum > 1"
    return [name.removeprefix("pg_catalog.") for (name,) in node.sql(query + " ORDER BY attnum")]


def test_they_are_only_stored_and_reach_a_sink_as_they_were(source):
    node, upstream = source.node, source.upstream
    node.sql("CREATE DOMAIN opaque AS INT; CREATE DOMAIN money AS INT")
    source.create(f"{TYPES}; CREATE TABLE t (id int PRIMARY KEY, {', '.join(COLUMNS)}); INSERT INTO t VALUES (1, {VALUES})")
    upstream.sql(f"INSERT INTO t VALUES (2, {VALUES}); CREATE TABLE back (LIKE t INCLUDING ALL); ALTER TABLE back ALTER c2 TYPE timetz")
    source.check_equal(TEXTS)
    assert types_of(node, "shop.t") == [ours for *_, ours in STORED]
    for index in range(len(STORED)):
        for use in ["upper({0}) FROM shop.t", "id FROM shop.t WHERE {0} > {0}", "id FROM shop.t ORDER BY {0}"]:
            with pytest.raises(psycopg.errors.UndefinedFunction):
                node.sql("SELECT " + use.format(f"c{index}"))
    node.sql(f"CREATE SINK s FROM shop.t INTO POSTGRES (connection = '{upstream.url}', table = 'back')")
    eventually(lambda: upstream.sql(TEXTS.format("back")) == upstream.sql(TEXTS.format("t")))


def test_one_may_be_a_key_or_be_added_later(source):
    source.create(f"{TYPES}; CREATE TABLE t (k ltree, p pair, n int, PRIMARY KEY (k, p)); INSERT INTO t VALUES ('a', '(1,a)', 1)")
    source.upstream.sql("ALTER TABLE t ADD m money DEFAULT 9; UPDATE t SET k = 'a.b'; INSERT INTO t VALUES ('c', '(,)', 2, 100)")
    source.check_equal("SELECT n, k::text, p::text, m::text FROM {} ORDER BY 1")
    assert types_of(source.node, "shop.t") == ["opaque", "integer", "money"]


def test_they_come_back_from_a_backup_and_from_a_dump(source, start_cluster, tmp_path):
    source.create(f"{TYPES}; CREATE TABLE t (id int PRIMARY KEY, {', '.join(COLUMNS)}); INSERT INTO t VALUES (1, {VALUES})")
    for command, back in [("backup", "restore"), ("dump", "load")]:
        node = start_cluster(f"from-{command}", nodes=1, flags=["--copies", 1])[0]
        deltrie(command, tmp_path / command, "--at", source.node.address).check_returncode()
        restored = deltrie(back, tmp_path / command, "--at", node.address)
        assert restored.returncode == 0, restored.stderr
        assert node.sql(TEXTS.format("shop.t")) == source.upstream.sql(TEXTS.format("t"))
        assert types_of(node, "shop.t") == [ours for *_, ours in STORED]


def test_a_view_that_groups_a_sources_stored_type_is_read_for_as_long_as_the_table_is_a_sources(source, start_cluster, tmp_path):
    source.create("CREATE TABLE t (id int PRIMARY KEY, fee money); INSERT INTO t VALUES (1, '9'), (2, '$9.00')")
    source.node.sql("CREATE MATERIALIZED VIEW fees AS SELECT DISTINCT fee FROM shop.t; CREATE VIEW above AS SELECT * FROM fees")
    for command, back, expected in [("backup", "restore", ""), ("dump", "load", 'view "fees" goes by the text')]:
        node = start_cluster(f"from-{command}", nodes=1, flags=["--copies", 1])[0]
        deltrie(command, tmp_path / command, "--at", source.node.address).check_returncode()
        deltrie(back, tmp_path / command, "--at", node.address).check_returncode()
        if expected:
            assert expected in refusal(node, "TABLE above")
        else:
            assert node.sql("TABLE above") == source.node.sql("TABLE above") == [("$9.00",)]


def test_a_column_of_one_extensions_type_does_not_take_anothers(source):
    source.create(f"{TYPES}; CREATE TABLE t (id int PRIMARY KEY, v hstore); INSERT INTO t VALUES (1, 'a=>b')")
    source.upstream.sql("ALTER TABLE t ALTER v TYPE ltree USING 'a.b'")
    source.node.sql("ALTER SOURCE shop RELOAD")
    source.check_equal("SELECT id, v::text FROM {}")
    assert types_of(source.node, "shop.t")[-1] == "ltree"


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM t ORDER BY fee LIMIT 1",
        "SELECT max(fee) FROM t",
        "SELECT min(fees) FROM t",
        "SELECT greatest(fee, fee) FROM t",
        "SELECT rank() OVER (ORDER BY fee) FROM t",
        "SELECT array_agg(id ORDER BY fee) FROM t",
        "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY fee) FROM t",
        "SELECT fee FROM t UNION ALL SELECT fee FROM t ORDER BY 1 LIMIT 1",
    ],
)
def test_nothing_goes_by_the_order_of_a_stored_types_text(db, query):
    db.execute("CREATE TABLE t (id INT, fee MONEY, fees MONEY[]); CREATE VIEW v AS SELECT id FROM t")
    for statement in [query, f"CREATE VIEW w AS {query}", f"CREATE MATERIALIZED VIEW w AS {query}"]:
        with pytest.raises(psycopg.errors.UndefinedFunction, match="ordering operator"):
            db.execute(statement)


@pytest.mark.parametrize(
    "search",
    ["fees @> '{9}'", "fees <@ '{9}'", "fees && '{9}'", "array_position(fees, '9')", "array_positions(fees, fee)"]
    + ["array_remove(fees, '9')", "array_replace(fees, '9', NULL)"],
)
def test_nothing_looks_for_a_stored_type_by_its_text(db, search):
    db.execute("CREATE TABLE t (fee MONEY, fees MONEY[]); INSERT INTO t VALUES ('9', '{$9.00,NULL}')")
    for statement in ["", "CREATE VIEW w AS", "CREATE MATERIALIZED VIEW w AS"]:
        with pytest.raises(psycopg.errors.UndefinedFunction, match="equality operator"):
            db.execute(f"{statement} SELECT {search} FROM t")
    assert db.execute("SELECT array_remove(fees, NULL)::text FROM t").fetchall() == [("{$9.00}",)]


@pytest.mark.parametrize(
    "column",
    [
        "most MONEY GENERATED ALWAYS AS (greatest(fee, '$50')) STORED",
        "most MONEY DEFAULT greatest('$9'::money, '$100')",
        "n INT CHECK (greatest(fee, '$50')::text = '$50')",
    ],
)
def test_nor_does_a_tables_definition_go_by_that_order(db, column):
    with pytest.raises(psycopg.Error, match="ordering operator"):
        db.execute(f"CREATE TABLE t (fee MONEY, {column})")
    db.execute("CREATE TABLE t (fee MONEY)")
    with pytest.raises(psycopg.Error, match="ordering operator"):
        db.execute(f"ALTER TABLE t ADD {column}")
    db.execute(f"EDITION 2 CREATE TABLE restored (fee MONEY, {column})")
    db.execute("ALTER TABLE restored ADD note TEXT")


def refusal(node, query):
    try:
        node.sql(query)
    except psycopg.errors.UndefinedFunction as error:
        return str(error)
    return ""


def test_a_saved_view_that_goes_by_a_stored_types_text_fails_alone_until_it_is_created_again(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    with tarfile.open(ROOT / "tests/samples/stored-types.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    deltrie("restore", tmp_path / "backup", "--at", cluster[0].address).check_returncode()
    for node in cluster[0], cluster[1]:
        eventually(lambda node=node: refusal(node, "SELECT * FROM dear"))
        for view, cause in {"dear": "dear", "counted": "dear", "dearest": "dearest", "sorted": "sorted", "first": "first"}.items():
            why = refusal(node, f"SELECT * FROM {view}")
            assert f'view "{cause}" goes by the text' in why and "create it again" in why
        assert refusal(node, "SELECT id FROM passed WHERE price > '$50'")
        assert refusal(node, "CREATE MATERIALIZED VIEW more AS SELECT * FROM first")
        assert node.sql("SELECT * FROM passed") == [(1, "$9.00")] and node.sql("SELECT * FROM amounts") == [(9,)]
    for query in ["SELECT * FROM dear", "SELECT * FROM sorted"]:
        with pytest.raises(pa.ArrowException, match="goes by the text"):
            read(node, query)
    with pytest.raises(psycopg.errors.UndefinedFunction, match="goes by the text"):
        node.sql("SUBSCRIBE counted")
    node.sql("CREATE OR REPLACE MATERIALIZED VIEW dear AS SELECT id FROM shop.t WHERE translate(fee::text, '$,', '')::numeric > 50")
    assert node.sql("SELECT * FROM counted") == [(0,)]


def test_a_source_whose_columns_were_saved_as_text_goes_on(
    source, start_cluster, tmp_path
):
    with tarfile.open(ROOT / "tests/samples/stored-types.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    node = source.node
    deltrie("restore", tmp_path / "backup", "--at", node.address).check_returncode()
    assert node.sql("SELECT * FROM shouted") == [("(1,A)",)]
    source.publish(SETUP)
    node.sql(f"ALTER SOURCE shop SET (connection = '{source.upstream.url}')")
    node.sql("ALTER SOURCE shop RELOAD")
    source.upstream.sql("INSERT INTO t SELECT 2, fee, tags, p FROM t")
    source.check_equal("SELECT id, fee::text, tags::text, p::text FROM {} ORDER BY 1")

    for query in ["id FROM shop.t WHERE fee > '50'", "max(f) FROM (SELECT fee AS f FROM shop.t) s", "upper(tags) FROM shop.t"]:
        with pytest.raises(psycopg.errors.UndefinedFunction):
            node.sql(f"SELECT {query}")
        with pytest.raises(psycopg.errors.UndefinedFunction, match="create it again"):
            node.sql(f"CREATE MATERIALIZED VIEW v AS SELECT {query}")
    with pytest.raises(psycopg.errors.DatatypeMismatch, match="column::text"):
        node.sql("CREATE VIEW v AS SELECT * FROM shop.t")
    node.sql("CREATE MATERIALIZED VIEW v AS SELECT id, fee::text FROM shop.t")
    assert node.sql("SELECT * FROM v WHERE id = 2") == [(2, "$9.00")]
    assert node.sql("SELECT * FROM shop.t WHERE id = 2") == [(2, "$9.00", '"a"=>"b"', "(1,a)")]
    assert node.sql("SELECT * FROM shouted") == [("(1,A)",)] * 2
    for command, back in [("backup", "restore"), ("dump", "load")]:
        other = start_cluster(f"from-{command}", nodes=1, flags=["--copies", 1])[0]
        deltrie(command, tmp_path / f"new-{command}", "--at", node.address).check_returncode()
        restored = deltrie(back, tmp_path / f"new-{command}", "--at", other.address)
        assert restored.returncode == 0, restored.stderr
        for query in ["SELECT * FROM shop.t ORDER BY id", "SELECT * FROM shouted", "SELECT * FROM own ORDER BY fee::text"]:
            assert other.sql(query) == node.sql(query)
        assert refusal(other, "SELECT * FROM first")
    # The position has the whole time of its last commit, and its backup keeps that.
    files = [path.read_bytes() for path in (tmp_path / "new-backup").rglob("*") if path.is_file()]
    assert any(re.search(rb"fingerprint\W+\d+\W+digest\W+\d{15}", file) for file in files)
