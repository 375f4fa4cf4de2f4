"""Frameworks and tools that were written for PostgreSQL, each run as its users would."""

import asyncio
import datetime
import json
import os
import shutil
import subprocess
import sys
import uuid
from decimal import Decimal

import adbc_driver_postgresql.dbapi as adbc
import asyncpg
import pyarrow as pa
import pytest
import sqlalchemy as sa
from harness import ROOT, require
from harness.upstream import Upstream, programs
from psycopg.rows import dict_row
from sqlalchemy.dialects import postgresql

pytestmark = pytest.mark.slow

DRIVERS = ROOT / "tests/drivers"
ACCEPTING = "-c unenforced_constraints=accept"


@pytest.fixture
def node(cluster):
    return cluster[1]


def url(node):
    return f"postgresql://deltrie@{node.address}/deltrie"


def run(node, *command, cwd=None, input=None, **variables):
    variables |= {"PGHOST": node.host, "PGPORT": str(node.port), "PGUSER": "deltrie", "PGDATABASE": "deltrie"}
    done = subprocess.run(command, cwd=cwd, input=input, env=os.environ | variables, capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def program(name, version=15):
    require(f"PostgreSQL {version}", programs(version) is not None)
    return programs(version) / name


def test_asyncpg_prepares_a_query_again_after_a_migration(node):
    async def read_before_and_after():
        async with asyncpg.create_pool(url(node), min_size=1, max_size=1) as pool:
            await pool.fetch("SELECT * FROM t")
            node.sql("ALTER TABLE t ADD b INT DEFAULT 2")
            return [tuple(row) for row in await pool.fetch("SELECT * FROM t")]

    node.sql("CREATE TABLE t AS SELECT 1 AS a")
    assert asyncio.run(read_before_and_after()) == [(1, 2)]


def test_asyncpg_learns_types_copies_and_pools(node):
    async def use():
        async with asyncpg.create_pool(url(node), min_size=1, max_size=1) as pool:
            await pool.execute("CREATE TYPE mood AS ENUM ('sad', 'ok')")
            await pool.execute("CREATE TABLE t (id INT PRIMARY KEY, m mood, ns BIGINT[], us UUID[], j JSONB, d NUMERIC)")
            rows = [(n, "ok", [n, None], [uuid.UUID(int=n)], '{"a": 1}', Decimal("1.50")) for n in range(4)]
            await pool.executemany("INSERT INTO t VALUES ($1, $2, $3, $4, $5, $6)", rows[:2])
            assert await pool.copy_records_to_table("t", records=rows[2:]) == "COPY 2"
            found = await pool.fetch("SELECT * FROM t WHERE id = ANY($1) ORDER BY id", [1, 2])
            assert [tuple(row) for row in found] == rows[1:3]
            async with pool.acquire() as connection, connection.transaction():
                await connection.set_type_codec("jsonb", encoder=json.dumps, decoder=json.loads, schema="pg_catalog")
                assert [row["j"] async for row in connection.cursor("SELECT j FROM t", prefetch=3)] == [{"a": 1}] * 4

    asyncio.run(use())


def test_sqlalchemy_creates_reflects_and_drops(node):
    engine = sa.create_engine(url(node).replace(":", "+psycopg:", 1), connect_args={"options": ACCEPTING})
    declared = sa.MetaData()
    users = sa.Table(
        "users",
        declared,
        sa.Column("id", sa.Integer, primary_key=True),
        sa.Column("name", sa.String(40), nullable=False, unique=True),
        sa.Column("role", sa.Enum("guest", "staff", name="role"), server_default="guest"),
        sa.Column("tags", postgresql.ARRAY(sa.Text)),
    )
    sa.Table(
        "posts",
        declared,
        sa.Column("id", sa.BigInteger, sa.Identity(start=10), primary_key=True),
        sa.Column("author", sa.ForeignKey("users.id", ondelete="CASCADE"), index=True),
        sa.Column("stars", sa.Numeric(4, 1), sa.CheckConstraint("stars >= 0", name="fair")),
        sa.Column("body", postgresql.JSONB),
        sa.Column("at", sa.DateTime(timezone=True), server_default=sa.func.now()),
    )
    declared.create_all(engine)
    declared.create_all(engine)
    with engine.begin() as connection:
        added = connection.execute(users.insert().returning(users), [{"name": n, "tags": [n]} for n in "ab"])
        assert added.all() == [(1, "a", "guest", ["a"]), (2, "b", "guest", ["b"])]

    def columns(table):
        return [(c.name, c.type.compile(engine.dialect), c.nullable, c.primary_key) for c in table.columns]

    reflected, inspector = sa.MetaData(), sa.inspect(engine)
    reflected.reflect(engine)
    assert list(map(columns, reflected.sorted_tables)) == list(map(columns, declared.sorted_tables))
    posts = reflected.tables["posts"]
    assert [(key.target_fullname, key.ondelete) for key in posts.foreign_keys] == [("users.id", "CASCADE")]
    assert [index.name for index in posts.indexes] == ["ix_posts_author"]
    assert posts.c.id.identity.start == 10
    assert reflected.tables["users"].c.role.type.enums == ["guest", "staff"]
    assert [unique["column_names"] for unique in inspector.get_unique_constraints("users")] == [["name"]]
    assert [check["name"] for check in inspector.get_check_constraints("posts")] == ["fair"]
    declared.drop_all(engine)
    assert sa.inspect(engine).get_table_names() == []
    engine.dispose()


@pytest.mark.parametrize(("version", "steps"), [(15, "dtgvp"), (18, "dtgvp"), (18, "dtGvpf")])
def test_pgbench_initialises_and_its_books_balance(node, version, steps):
    pgbench = program("pgbench", version)
    run(node, pgbench, "--initialize", "--init-steps", steps, PGOPTIONS=ACCEPTING)
    assert node.sql("SELECT count(*) FROM pgbench_accounts") == [(100_000,)]
    for protocol in ("simple", "extended", "prepared"):
        assert "processed: 10/10" in run(node, pgbench, "--client=2", "--transactions=5", "--protocol", protocol)
    [(count, total)] = node.sql("SELECT count(*), sum(delta) FROM pgbench_history")
    [(accounts,)] = node.sql("SELECT sum(abalance) FROM pgbench_accounts")
    assert count == 10 and total is not None
    assert node.sql("SELECT sum(tbalance) FROM pgbench_tellers") == [(accounts,)]
    assert node.sql("SELECT sum(bbalance) FROM pgbench_branches") == [(accounts,)]


@pytest.mark.parametrize("version", [15, 18])
def test_pg_dump_carries_a_database_from_postgres_to_deltrie_and_back(node, version, tmp_path):
    def dump(source, *options):
        return run(node, program("pg_dump", version), *options, source)

    def restore(script, target):
        options = ACCEPTING if target == url(node) else ""
        run(node, program("psql", version), "-X", "-v", "ON_ERROR_STOP=1", target, input=script, PGOPTIONS=options)

    def contents(database):
        queries = [f"SELECT * FROM {name}" for name in ("users", 'shop."Orders"', "shop.big", "totals", "log")]
        queries += [
            """SELECT table_name, column_name, data_type, is_nullable, is_identity, is_generated
               FROM information_schema.columns WHERE table_name IN ('users', 'Orders', 'log')""",
            "SELECT conname, contype::text FROM pg_constraint WHERE oid >= 16384 AND contype <> 'n'",
            "SELECT indexdef FROM pg_indexes WHERE schemaname IN ('public', 'shop')",
        ]
        return [sorted(database.sql(query), key=repr) for query in queries]

    def goes_on_numbering(database):
        [(user, code)] = database.sql("INSERT INTO users (name) VALUES ('new') RETURNING id, code")
        assert code == "none"
        [(order,)] = database.sql('INSERT INTO shop."Orders" (cents) VALUES (1) RETURNING id')
        return user > 2 and order > 3 and database.sql("SELECT nextval('shop.tickets')") == [(100,)]

    with Upstream(version) as postgres:
        postgres.sql((DRIVERS / "dumped.sql").read_text())
        expected = contents(postgres)
        restore(dump(postgres.url), url(node))
        assert contents(node) == expected

        script = dump(url(node))
        dump(url(node), "--format=custom", "--file", tmp_path / "archive")
        assert goes_on_numbering(node)
        run(node, program("pg_restore", version), "--clean", "--exit-on-error", "-d", url(node), tmp_path / "archive", PGOPTIONS=ACCEPTING)
        assert contents(node) == expected

        postgres.sql("CREATE ROLE deltrie")
        for database, target in ((node, url(node)), (postgres, postgres.url)):
            database.sql("DROP TABLE users, log CASCADE; DROP SCHEMA shop CASCADE; DROP TYPE mood; DROP DOMAIN code")
            restore(script, target)
            assert contents(database) == expected
            assert goes_on_numbering(database)


@pytest.mark.parametrize("version", [15, 18])
def test_pg_dump_can_choose_its_tables(node, version):
    node.sql("CREATE TABLE t (town TEXT); INSERT INTO t VALUES ('Leeds')")
    node.sql("CREATE SCHEMA far; CREATE TABLE far.other (town TEXT); INSERT INTO far.other VALUES ('York')")
    for choice in ["--table=t", "--exclude-table=far.*", "--exclude-table-data=far.other", "--exclude-schema=far"]:
        script = run(node, program("pg_dump", version), choice)
        assert "Leeds" in script and "York" not in script
    assert "INSERT INTO far.other VALUES ('York');" in run(node, program("pg_dump", version), "--inserts")


def test_pg_dump_keeps_deltries_options_and_follows_renames(node):
    node.sql("""
        CREATE TABLE t (k INT PRIMARY KEY, v TEXT) WITH (on_conflict = 'replace', retain = '1 minute');
        CREATE TABLE u (a INT REFERENCES t NOT ENFORCED, b INT) WITH (key = 'b');
        CREATE MATERIALIZED VIEW m (x) WITH (key = 'x') AS SELECT v FROM t;
        INSERT INTO t VALUES (1, 'old')""")
    node.sql("ALTER TABLE t RENAME TO s; ALTER TABLE s RENAME v TO w")
    script = run(node, program("pg_dump"))
    node.sql("DROP TABLE s, u CASCADE")
    node.psql(input=f"SET unenforced_constraints = accept;\n{script}")
    node.sql("INSERT INTO s VALUES (1, 'new')")
    assert node.sql("SELECT x FROM m") == [("new",)]
    options = dict(node.sql("SELECT relname, reloptions FROM pg_class WHERE length(relname) = 1"))
    assert options == {"s": ["retain=1 minute"], "u": ["key=b"], "m": ["key=x"]}


def test_pg_dump_restores_into_postgres_after_renames_and_drops(node):
    changes = """
        CREATE SCHEMA shop; CREATE TYPE mood AS ENUM ('sad', 'ok'); CREATE SEQUENCE numbers;
        CREATE DOMAIN good AS mood DEFAULT 'ok'::mood CHECK (VALUE <> 'sad'::mood);
        CREATE DOMAIN number AS BIGINT DEFAULT nextval('numbers');
        CREATE TABLE a (id INT PRIMARY KEY, boss INT REFERENCES a (id), m public.mood DEFAULT 'ok');
        CREATE TABLE gone (id INT PRIMARY KEY);
        CREATE TABLE b (a INT REFERENCES a (id) ON DELETE CASCADE, g INT REFERENCES gone, ms mood[] DEFAULT CAST('{}' AS mood[]));
        CREATE INDEX glad ON a (boss) WHERE m = 'ok'::mood;
        ALTER TABLE a RENAME TO old; ALTER TABLE old RENAME id TO "Key"; DROP TABLE gone CASCADE;
        CREATE TABLE a (id INT PRIMARY KEY); CREATE TABLE c (id INT PRIMARY KEY, a INT REFERENCES a);
        CREATE TABLE shop.a (other INT PRIMARY KEY); CREATE TABLE shop.d (a INT REFERENCES a, c INT REFERENCES c);
        ALTER TABLE c SET SCHEMA shop; ALTER TABLE shop.d SET SCHEMA public"""
    keys = "SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE oid >= 16384 AND contype IN ('p', 'f')"
    with Upstream(15) as postgres:
        with node.connect(options=ACCEPTING) as ours:
            for statement in changes.split(";"):
                ours.execute(statement)
                postgres.sql(statement)
        expected = sorted(postgres.sql(keys))
        assert sorted(node.sql(keys)) == expected
        postgres.sql("CREATE ROLE deltrie; DROP SCHEMA shop, public CASCADE; CREATE SCHEMA public")
        script = run(node, program("pg_dump", 15))
        run(node, program("psql", 15), "-X", "-v", "ON_ERROR_STOP=1", postgres.url, input=script)
        assert sorted(postgres.sql(keys)) == expected


def test_pg_dump_names_an_extensions_type_where_postgres_finds_it(node):
    node.sql("""
        CREATE TABLE people (name TEXT CHECK (name::citext <> 'root')); INSERT INTO people VALUES ('Ada'), ('Bo');
        CREATE FUNCTION alike(a CITEXT, b CITEXT[] DEFAULT '{ADA}'::citext[]) RETURNS CITEXT RETURN b[1] || a;
        CREATE VIEW pairs AS SELECT alike(name::citext)::text AS pair FROM people""")
    script, expected = run(node, program("pg_dump")), [("ADAAda",), ("ADABo",)]
    node.sql("DROP TABLE people CASCADE; DROP FUNCTION alike")
    with Upstream(15) as postgres:
        postgres.sql("CREATE ROLE deltrie; CREATE EXTENSION citext")
        for database, target in ((node, url(node)), (postgres, postgres.url)):
            run(node, program("psql", 15), "-X", "-v", "ON_ERROR_STOP=1", target, input=script)
            assert sorted(database.sql("TABLE pairs")) == expected


def test_dbt_builds_again_refreshes_and_documents(node, tmp_path):
    project = shutil.copytree(DRIVERS / "dbt", tmp_path / "dbt")
    require("dbt", (ROOT / "target/dbt/bin/dbt").exists())

    def dbt(*arguments):
        run(node, ROOT / "target/dbt/bin/dbt", *arguments, cwd=project, DO_NOT_TRACK="1")

    def rows(model):
        return sorted(node.sql(f"SELECT * FROM marts.{model}"))

    node.sql("CREATE TABLE orders (id INT PRIMARY KEY, customer INT, cents INT)")
    node.sql("INSERT INTO orders VALUES (1, 1, 100), (2, 2, 50), (3, 2, 0)")
    dbt("build")
    assert rows("totals") == [("ada", 100), ("bo", 50)]
    node.sql("UPDATE orders SET cents = cents + 1 WHERE id < 3; INSERT INTO orders VALUES (4, 1, 7)")
    dbt("build")
    assert rows("totals") == [("ada", 108), ("bo", 51)]
    assert rows("ledger") == [(1, 1, 100), (2, 2, 51), (4, 1, 7)]
    assert sorted(node.sql("SELECT cents FROM marts.history WHERE dbt_valid_to IS NOT NULL")) == [(50,), (100,)]
    dbt("build", "--full-refresh")
    assert rows("ledger") == [(1, 1, 101), (2, 2, 51), (4, 1, 7)]
    dbt("docs", "generate")
    documented = json.loads((project / "target/catalog.json").read_text())["nodes"]
    assert documented["model.shop.live"]["metadata"]["type"] == "MATERIALIZED VIEW"
    assert documented["model.shop.totals"]["columns"]["cents"]["type"] == "bigint"
    node.sql("DELETE FROM orders WHERE id = 3")
    assert rows("live") == [(1, 2), (2, 1)]


def test_django_migrates_queries_and_migrates_again(node, tmp_path):
    site = shutil.copytree(DRIVERS / "django_site", tmp_path / "site")

    def manage(*arguments):
        return run(node, sys.executable, "-m", "django", *arguments, "--settings=settings", cwd=site)

    manage("makemigrations", "shop")
    manage("migrate")
    manage("shell", "--command", "import shop.use")
    assert node.sql("SELECT username FROM auth_user") == [("bo",)]
    models = site / "shop/models.py"
    changed = models.read_text().replace("SlugField(unique=True)", "TextField()").replace("CASCADE", "CASCADE, null=True")
    models.write_text(changed + "    paid = models.BooleanField(default=False)\n")
    manage("makemigrations", "shop")
    manage("migrate")
    inspected = manage("inspectdb", "shop_order")
    assert "code = models.TextField()" in inspected and "paid = models.BooleanField()" in inspected
    assert "buyer = models.ForeignKey('AuthUser', models.DO_NOTHING, blank=True, null=True)" in inspected
    manage("flush", "--no-input")
    assert node.sql("SELECT username FROM auth_user") == []


def test_knex_migrates_queries_and_rolls_back(node):
    modules = ROOT / "target/npm/node_modules"
    require("knex", (modules / "knex").exists())
    assert json.loads(run(node, "node", DRIVERS / "knex.js", url(node), NODE_PATH=str(modules), PGOPTIONS=ACCEPTING)) == {
        "migrated": [1, ["create", "change"]],
        "users": [{"id": 1, "role": "guest"}, {"id": 2, "role": "guest"}],
        "stars": [{"name": "ada", "sum": "3.50"}, {"name": "bea", "sum": None}],
        "inOslo": ["ada"],
        "column": {"type": "character varying", "maxLength": 40, "nullable": False, "defaultValue": None},
        "hasDraft": True,
        "hasUsers": False,
    }


def test_adbcs_postgres_driver_ingests_reads_and_lists(node):
    table = pa.table({
        "id": [1, 2],
        "name": ["a", None],
        "share": [0.5, 1.5],
        "bytes": [b"\0", b""],
        "sizes": [[1, 2], []],
        "day": [datetime.date(2020, 1, 31), None],
        "at": [datetime.datetime(2020, 1, 31, 12, tzinfo=datetime.UTC), None],
    })  # fmt: skip
    with adbc.connect(url(node)) as connection, connection.cursor() as cursor:
        for mode, rows in (("create", table), ("replace", table[:1]), ("append", table[1:])):
            assert cursor.adbc_ingest("things", rows, mode=mode) == len(rows)
            connection.commit()
        cursor.execute("SELECT * FROM things ORDER BY id")
        assert cursor.fetch_arrow_table() == table
        cursor.execute("SELECT name FROM things WHERE id = $1", (1,))
        assert cursor.fetchall() == [("a",)]
        cursor.execute("ALTER TABLE things ADD PRIMARY KEY (id)")
        connection.commit()
        assert connection.adbc_get_table_schema("things") == table.schema
        catalogs = connection.adbc_get_objects(catalog_filter="deltrie", db_schema_filter="public").read_all()
        [things] = catalogs.to_pylist()[0]["catalog_db_schemas"][0]["db_schema_tables"]
        columns = {column["ordinal_position"]: column["column_name"] for column in things["table_columns"]}
        assert columns == dict(enumerate(table.column_names, 1))
        assert [key["constraint_column_names"] for key in things["table_constraints"]] == [["id"]]


def test_ibis_creates_joins_and_aggregates(node):
    import ibis  # It takes seconds, which the other tests need not wait for.

    backend = ibis.connect(url(node))
    orders = backend.create_table("orders", pa.table({"customer": [1, 1, 2], "cents": [5, 7, 11]}))
    backend.insert("orders", [{"customer": 2, "cents": 2}])
    names = ibis.memtable({"customer": [1, 2], "name": ["ada", "bo"]})
    totals = orders.join(names, "customer").group_by("name").aggregate(cents=ibis._.cents.sum()).order_by("name")
    assert totals.to_pyarrow().to_pydict() == {"name": ["ada", "bo"], "cents": [12, 13]}
    assert backend.create_view("big", orders.filter(orders.cents > 5)).count().execute() == 2
    assert backend.sql("SELECT max(cents) AS most FROM orders").execute().most.tolist() == [11]
    assert {"big", "orders"} <= set(backend.list_tables())
    assert backend.table("orders").schema() == ibis.schema({"customer": "int64", "cents": "int64"})
    backend.disconnect()


@pytest.fixture
def browsed(node):
    """A function that gives the answer to a query as dictionaries, from a database with one of everything."""
    with node.connect(row_factory=dict_row, options=ACCEPTING) as connection:
        connection.execute((DRIVERS / "dumped.sql").read_text())
        yield lambda query, *parameters: connection.execute(query, parameters or None).fetchall()


def test_grafanas_query_builder_finds_tables_and_columns(browsed):
    path = "string_to_array(current_setting('search_path'), ',')"
    is_on_path = f"""quote_ident(table_schema) IN (
        SELECT CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END
        FROM generate_series(array_lower({path}, 1), array_upper({path}, 1)) AS i, {path} s)"""
    assert browsed("SELECT current_setting('server_version_num')::int / 100 AS v") == [{"v": 1500}]
    assert browsed("SELECT extversion FROM pg_extension WHERE extname = 'timescaledb'") == []
    tables = browsed(f"""
        SELECT CASE WHEN {is_on_path} THEN '' ELSE quote_ident(table_schema) || '.' END || quote_ident(table_name) AS name
        FROM information_schema.tables ORDER BY CASE WHEN {is_on_path} THEN 0 ELSE 1 END, 1""")
    assert [table["name"] for table in tables] == ["log", "users", 'shop."Orders"', "shop.big"]
    for table, types in (("log", {"text", "bytea"}), ("shop.big", {"integer", "numeric"})):
        parts = f"(parse_ident('{table}'))"
        columns = browsed(f"""
            SELECT data_type FROM information_schema.columns WHERE CASE WHEN array_length({parts}, 1) = 2
            THEN quote_ident(table_schema) = {parts}[1] AND quote_ident(table_name) = {parts}[2]
            ELSE quote_ident(table_name) = '{table}' AND {is_on_path} END""")
        assert {column["data_type"] for column in columns} == types


def test_dbeavers_navigator_opens_each_level(browsed):
    def described(table, key="x.oid"):
        return f"""pg_catalog.{table} x LEFT OUTER JOIN pg_catalog.pg_description d
                   ON d.objoid = {key} AND d.objsubid = 0 AND d.classoid = '{table}'::regclass"""

    def by(name, query, *parameters):
        return {row[name]: row for row in browsed(query, *parameters)}

    assert browsed("SELECT current_schema(), session_user") == [{"current_schema": "public", "session_user": "deltrie"}]
    assert list(by("datname", "SELECT db.oid, db.* FROM pg_catalog.pg_database db")) == ["deltrie"]
    assert list(by("setting", "SELECT * FROM pg_settings WHERE name = 'standard_conforming_strings'")) == ["on"]
    assert "vacuum" in by("word", "SELECT word FROM pg_catalog.pg_get_keywords() WHERE word <> ALL ('{a,abs}'::text[])")
    types = by("typname", f"""
        SELECT x.oid, x.*, c.relkind, format_type(nullif(x.typbasetype, 0), x.typtypmod) AS base, d.description
        FROM {described("pg_type")} LEFT OUTER JOIN pg_catalog.pg_class c ON c.oid = x.typrelid""")
    assert types["code"]["base"] == "character varying(5)" and types["mood"]["typtype"] == "e"
    shop = by("nspname", f"SELECT x.oid, x.*, d.description FROM {described('pg_namespace')} ORDER BY nspname")["shop"]
    tables = by("relname", f"""
        SELECT x.oid, x.*, pg_get_expr(x.relpartbound, x.oid), pg_get_partkeydef(x.oid), pg_total_relation_size(x.oid)
        FROM {described("pg_class")} WHERE x.relnamespace = %s AND x.relkind NOT IN ('i', 'I', 'c')""", shop["oid"])
    assert sorted(tables) == ["Orders", "Orders_id_seq", "big", "tickets"]
    orders = tables["Orders"]["oid"]
    columns = by("attname", f"""
        SELECT x.*, pg_get_expr(ad.adbin, ad.adrelid, true) AS value, dep.objid FROM {described("pg_attribute", "attrelid")}
        LEFT OUTER JOIN pg_catalog.pg_attrdef ad ON x.attrelid = ad.adrelid AND x.attnum = ad.adnum
        LEFT OUTER JOIN pg_depend dep
        ON dep.refobjid = x.attrelid AND dep.deptype = 'i' AND dep.refobjsubid = x.attnum AND dep.classid = dep.refclassid
        WHERE NOT x.attisdropped AND x.attrelid = %s ORDER BY x.attnum""", orders)
    assert columns["id"]["objid"] == tables["Orders_id_seq"]["oid"] and columns["placed"]["value"] == "now()"
    indexes = by("relname", f"""
        SELECT i.*, x.relname, pg_get_expr(i.indpred, i.indrelid), pg_stat_get_numscans(i.indexrelid)
        FROM {described("pg_class")} JOIN pg_index i ON x.oid = i.indexrelid WHERE i.indrelid = %s""", orders)
    assert {name: index["indkey"] for name, index in indexes.items()} == {"Orders_pkey": "1", "by_buyer": "2"}
    constraints = by("contype", f"""
        SELECT x.oid, x.*, CASE WHEN x.contype = 'c' THEN "substring"(pg_get_constraintdef(x.oid), 7) END AS source
        FROM {described("pg_constraint")} WHERE x.conrelid = %s ORDER BY x.oid""", orders)
    assert sorted(constraints) == ["c", "f", "p"] and constraints["c"]["source"] == "(cents >= 0)"
    assert browsed(f"SELECT x.oid, x.* FROM {described('pg_trigger')} WHERE x.tgrelid = %s", orders) == []
    assert browsed(f"SELECT x.oid, x.* FROM {described('pg_proc')} WHERE x.pronamespace = %s", shop["oid"]) == []


def test_pg_dump_fails_rather_than_leave_out_a_retraction_that_came_before_its_row(node):
    node.sql("CREATE TABLE scans (grams INT); INSERT INTO scans (grams, _diff) VALUES (4711, 1), (5, -1)")
    with pytest.raises(AssertionError, match='"scans" has rows with negative counts'):
        run(node, program("pg_dump"))
    run(node, program("pg_dump"), "--schema-only")
    node.sql("INSERT INTO scans VALUES (5)")
    assert "4711" in run(node, program("pg_dump"))
