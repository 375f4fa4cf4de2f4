"""`CREATE FUNCTION ... LANGUAGE sql` does what PostgreSQL's does, in queries and in views, and follows what it reads."""

import subprocess

import pytest
from harness import Subscriber, deltrie
from harness.upstream import Upstream
from harness.users import connect
from psycopg import errors

SETUP = """CREATE TABLE tariffs (zone INT, since DATE, price NUMERIC(8, 2), PRIMARY KEY (zone, since));
    CREATE TABLE parcels (id INT PRIMARY KEY, zone INT, booked DATE, kilos NUMERIC(6, 1), note VARCHAR(9), tags INT[]);
    INSERT INTO tariffs VALUES (1, '2024-01-01', 2.50), (1, '2024-06-01', 3.25), (2, '2024-03-01', 7);
    INSERT INTO parcels SELECT n, nullif(n % 4, 0), DATE '2024-01-01' + n * 20, n * 0.7, 'note ' || n, ARRAY[n, 2]
    FROM generate_series(1, 12) n;
    CREATE FUNCTION billed(kilos NUMERIC, minimum NUMERIC DEFAULT 1.5) RETURNS NUMERIC LANGUAGE sql IMMUTABLE PARALLEL SAFE
        RETURN greatest(ceil(kilos), billed.minimum);
    CREATE FUNCTION tariff(INT, day DATE) RETURNS NUMERIC STABLE AS $body$
        SELECT price FROM tariffs WHERE zone = $1 AND since <= day ORDER BY since DESC; -- the latest
    $body$ LANGUAGE SQL;
    CREATE FUNCTION fee(zone INT, day DATE, kilos NUMERIC) RETURNS NUMERIC(3, 0) LANGUAGE 'sql'
        AS 'SELECT tariff(zone, day) * billed(kilos) AS fee';
    CREATE FUNCTION shown(double precision) RETURNS TEXT RETURN 'float';
    CREATE FUNCTION shown(BIGINT) RETURNS TEXT RETURN 'whole';
    CREATE FUNCTION shown(text TEXT) RETURNS TEXT STRICT RETURN coalesce(text, 'never');
    CREATE FUNCTION has(INT, INT[]) RETURNS BOOLEAN RETURN $1 = ANY ($2);
    CREATE FUNCTION same_zone(zone INT) RETURNS BIGINT LANGUAGE sql AS 'SELECT count(*) FROM parcels WHERE zone = zone';
    CREATE FUNCTION second_since() RETURNS DATE LANGUAGE sql AS 'SELECT since FROM tariffs ORDER BY since OFFSET 1 LIMIT 5';
    CREATE FUNCTION above(NUMERIC) RETURNS BIGINT RETURN (SELECT count(*) FROM parcels WHERE kilos > $1);
    CREATE FUNCTION plus_above(n INT, adds BOOLEAN) RETURNS BIGINT RETURN CASE WHEN adds THEN n ELSE 0 END + above(n);
    CREATE FUNCTION all_if(BOOLEAN) RETURNS BIGINT RETURN (SELECT count(*) FILTER (WHERE $1) FROM parcels);
    CREATE FUNCTION first_tag(INT[]) RETURNS INT LANGUAGE sql AS 'SELECT unnest($1) + 1';
    CREATE FUNCTION counted_down(n INT) RETURNS INT LANGUAGE sql AS 'SELECT generate_series(n, 3, -1)';
    CREATE FUNCTION first_note() RETURNS TEXT LANGUAGE sql AS 'SELECT note FROM parcels ORDER BY id DESC LIMIT ALL';
    CREATE FUNCTION rounded(NUMERIC) RETURNS INT RETURN $1"""
FEES = "SELECT id, fee(zone, booked, kilos) AS fee FROM parcels"


@pytest.fixture(scope="module")
def postgres():
    with Upstream(18) as started:
        started.sql(SETUP)
        yield started


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id, first_tag(tags) a, first_tag(ARRAY[13 - id, 1]) b, first_tag('{}') c, first_note() FROM parcels",
        "SELECT id, counted_down(id) FROM parcels",
        FEES,
        "SELECT zone, sum(fee(zone, booked, kilos)), billed(max(kilos), 20) AS a FROM parcels GROUP BY zone",
        "SELECT zone, tariff(zone, min(booked)) FROM parcels GROUP BY zone HAVING has(zone, '{1, 2}')",
        "SELECT billed(kilos), count(*) FROM parcels GROUP BY billed(kilos)",
        "SELECT id, billed(sum(kilos) OVER (ORDER BY id)) FROM parcels",
        "SELECT id, tariff((SELECT min(zone) FROM parcels), booked) FROM parcels WHERE tariff(zone, booked) > 3",
        "SELECT id, price FROM parcels, tariff(zone, booked) AS price",
        "SELECT shown(id) a, shown(id::bigint) b, shown(kilos) c, shown(note) d, shown('1') e, shown(NULL) f FROM parcels",
        "SELECT id, has(zone, tags), same_zone(zone), second_since(), public.rounded(kilos) FROM parcels",
        "WITH tariffs AS (SELECT 1 AS zone) SELECT tariff(zone, '2024-02-01') FROM tariffs",
        "SELECT tariff(zone, booked), count(*) FROM parcels GROUP BY tariff(zone, booked) ORDER BY tariff(zone, booked)",
        "SELECT fee(zone, booked, 1), sum(id) FROM parcels GROUP BY ROLLUP (fee(zone, booked, 1))",
        "SELECT DISTINCT tariff(zone, booked) FROM parcels ORDER BY tariff(zone, booked) LIMIT 2",
        "SELECT DISTINCT ON (tariff(zone, booked)) id FROM parcels ORDER BY tariff(zone, booked), id",
        "SELECT id, price FROM parcels LEFT JOIN LATERAL tariff(zone, booked) AS price ON price > 3",
        """SELECT tariff(zone, booked), tariff(zone, booked) + 1 AS more, grouping(tariff(zone, booked))
            FROM parcels GROUP BY zone, booked, ROLLUP (tariff(zone, booked))""",
        "SELECT count(*) FROM parcels GROUP BY tariff(zone, booked) HAVING tariff(zone, booked) > 3",
        "SELECT (above(zone) + 1) * 2 AS a FROM parcels GROUP BY zone, ROLLUP (above(zone) + 1)",
        """SELECT (SELECT max(price) FROM tariffs WHERE zone = p.zone) FROM parcels p
            GROUP BY zone, ROLLUP ((SELECT max(price) FROM tariffs WHERE zone = p.zone))""",
        "SELECT id, above(zone * 2) FROM parcels",
        "SELECT above(above(id)), count(*) FROM parcels GROUP BY 1",
        "SELECT id FROM parcels GROUP BY id HAVING above(above(id)) > 0",
        "SELECT id, CASE WHEN id > 1 THEN above((SELECT max(price / (id - 1)) FROM tariffs)) END AS a FROM parcels",
        "SELECT id, plus_above((SELECT max(zone * 12 / id) FROM tariffs), id > 6) FROM parcels",
        "SELECT id, all_if(id > 6) FROM parcels",
    ],
)
def test_a_query_and_its_view_give_what_postgresql_gives(db, postgres, query):
    db.execute(SETUP)
    db.execute(f"CREATE MATERIALIZED VIEW v AS {query}")
    with postgres.connect(autocommit=False) as theirs:
        for change in ("SELECT 1", "UPDATE tariffs SET price = price + 1", "DELETE FROM tariffs WHERE since < '2024-02-01'"):
            db.execute(change), theirs.execute(change)
            expected = sorted(theirs.execute(query), key=repr)
            assert sorted(db.execute(query), key=repr) == sorted(db.execute("TABLE v"), key=repr) == expected
        theirs.rollback()


@pytest.mark.parametrize(
    "mistake",
    [
        "SELECT tariff(1)",
        "SELECT tariff('x'::text, current_date)",
        "SELECT elsewhere.tariff(1, current_date)",
        "SELECT pg_catalog.tariff(1, current_date)",
        "CREATE FUNCTION has(a INTEGER, b INT4[]) RETURNS INT RETURN 1",
        "CREATE FUNCTION f(a INT) RETURNS INT RETURN b",
        "CREATE FUNCTION f(a INT) RETURNS INT RETURN $2",
        "CREATE FUNCTION f(a INT) RETURNS INT RETURN f(a)",
        "CREATE FUNCTION f(a TEXT) RETURNS INT RETURN a",
        "CREATE FUNCTION f(a INT, a INT) RETURNS INT RETURN 1",
        "CREATE FUNCTION f(a INT = 1, b INT) RETURNS INT RETURN 1",
        "CREATE FUNCTION f() RETURNS INT AS 'SELECT 1'",
        "CREATE FUNCTION f() RETURNS INT LANGUAGE sql",
        "DROP FUNCTION shown",
        "DROP FUNCTION shown(INT)",
    ],
)
def test_a_mistake_has_postgresqls_code(db, postgres, mistake):
    db.execute(SETUP)
    with pytest.raises(errors.Error) as theirs:
        postgres.sql(mistake)
    with pytest.raises(errors.Error) as ours:
        db.execute(mistake)
    assert ours.value.sqlstate == theirs.value.sqlstate.replace("3F000", "42883"), ours.value


@pytest.mark.parametrize(
    "definitions, query",
    [
        (
            """CREATE DOMAIN cents AS NUMERIC(6, 2); CREATE DOMAIN seconds AS TIMESTAMP(0);
            CREATE FUNCTION given(a cents, b seconds, c cents[], d cents = 0.125) RETURNS TEXT RETURN concat_ws(' ', a, b, c, d);
            CREATE FUNCTION third(NUMERIC) RETURNS cents RETURN $1 / 3""",
            "SELECT given(kilos / 3, '2024-01-01 00:00:00.7', '{1.999}'), third(kilos)::text FROM parcels ORDER BY id",
        ),
        ("CREATE FUNCTION pg_temp.rounded(NUMERIC) RETURNS INT RETURN 0", "SELECT rounded(7), pg_temp.rounded(7)"),
    ],
)
def test_domains_round_and_temporary_functions_hide_none(db, postgres, definitions, query):
    db.execute(f"{SETUP}; {definitions}")
    with postgres.connect(autocommit=False) as theirs:
        theirs.execute(definitions)
        assert db.execute(query).fetchall() == theirs.execute(query).fetchall()
        theirs.rollback()
    db.execute("DISCARD TEMP")


def test_a_literal_that_could_be_a_number_or_a_date_chooses_neither(db):
    db.execute("CREATE FUNCTION f(DATE) RETURNS INT RETURN 1; CREATE FUNCTION f(FLOAT8) RETURNS INT RETURN 2")
    with pytest.raises(errors.AmbiguousFunction):
        db.execute("SELECT f('20240101')")


def test_rows_never_share_what_a_functions_query_draws(db):
    db.execute(f"""{SETUP}; CREATE SEQUENCE s;
        CREATE FUNCTION label(INT) RETURNS BIGINT RETURN (SELECT nextval('s') FROM parcels WHERE id = $1)""")
    assert db.execute("SELECT label(1)").fetchall() == [(1,)]
    assert db.execute("SELECT count(DISTINCT label(id % 2 + 1)) FROM parcels").fetchall() == [(12,)]
    with pytest.raises(errors.FeatureNotSupported, match="draws"):
        db.execute("SELECT label(1) FROM parcels")


def test_what_is_not_built_is_refused_by_name(db):
    db.execute(SETUP + "; CREATE SEQUENCE s")
    for name, statement in [
        ("plpgsql", "CREATE FUNCTION f() RETURNS INT LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$"),
        ("SETOF", "CREATE FUNCTION f() RETURNS SETOF INT LANGUAGE sql AS 'SELECT 1'"),
        ("OUT", "CREATE FUNCTION f(OUT a INT) LANGUAGE sql AS 'SELECT 1'"),
        ("SECURITY DEFINER", "CREATE FUNCTION f() RETURNS INT SECURITY DEFINER RETURN 1"),
        ("one SELECT", "CREATE FUNCTION f() RETURNS INT LANGUAGE sql AS 'DELETE FROM parcels RETURNING id'"),
        ("built-in", "CREATE FUNCTION lower(INT) RETURNS INT RETURN 1"),
        ("only queries and views", "CREATE TABLE t (n NUMERIC DEFAULT billed(2)); INSERT INTO t DEFAULT VALUES"),
        ("sequence", "SELECT shown(nextval('s'))"),
        ("has a length", "CREATE DOMAIN code AS VARCHAR(2); CREATE FUNCTION f(code) RETURNS INT RETURN 1"),
        ("is a function", 'SELECT * FROM "rounded(NUMERIC)"'),
    ]:
        with pytest.raises(errors.Error, match=name):
            db.execute(statement)


def test_parameters_writes_and_draws_pass_through(db):
    db.execute(SETUP + "; CREATE FUNCTION twice(x FLOAT8) RETURNS BOOLEAN RETURN x = x")
    assert db.execute("SELECT tariff(%s, %s)::text, has(%s, %s)", [2, "2024-05-01", 3, [3]]).fetchall() == [("7.00", True)]
    assert db.execute("SELECT bool_and(twice(random())) FROM parcels").fetchall() == [(True,)]
    db.execute("UPDATE parcels SET kilos = billed(kilos) WHERE id = 1; INSERT INTO parcels (id) VALUES (rounded(19.6))")
    assert db.execute("SELECT id, kilos::text FROM parcels WHERE id IN (1, 20) ORDER BY id").fetchall() == [(1, "1.5"), (20, None)]


def test_functions_that_double_in_each_other_are_refused_before_they_take_long(db):
    db.execute("CREATE FUNCTION f0(x INT) RETURNS INT RETURN x + x")
    with pytest.raises(errors.ProgramLimitExceeded):
        for depth in range(1, 40):
            db.execute(f"CREATE FUNCTION f{depth}(x INT) RETURNS INT RETURN f{depth - 1}(f{depth - 1}(x))")


def test_views_follow_a_replaced_function_and_that_follows_its_tables(cluster, db):
    db.execute(f"{SETUP}; CREATE MATERIALIZED VIEW fees AS {FEES}")
    before = sorted(db.execute("TABLE fees"))
    db.execute("ALTER TABLE tariffs RENAME price TO cost; ALTER TABLE tariffs RENAME TO rates")
    db.execute("ALTER TABLE rates ADD COLUMN day DATE, ADD COLUMN price INT DEFAULT 0")
    assert sorted(db.execute("TABLE fees")) == sorted(db.execute(FEES)) == before
    for statement in ("ALTER TABLE rates DROP COLUMN cost", "DROP TABLE rates", "DROP FUNCTION tariff", "DROP FUNCTION fee"):
        with pytest.raises(errors.DependentObjectsStillExist):
            db.execute(statement)
    with pytest.raises(errors.InvalidTableDefinition):
        db.execute("CREATE OR REPLACE FUNCTION tariff(INT, day DATE) RETURNS TEXT RETURN 'free'")
    with pytest.raises(errors.Error):
        db.execute("CREATE OR REPLACE FUNCTION tariff(INT, day DATE) RETURNS NUMERIC RETURN fee($1, day, 1)")
    db.execute(FEES, prepare=True)
    db.execute("CREATE OR REPLACE FUNCTION tariff(INT, day DATE) RETURNS NUMERIC RETURN 10")
    db.execute("DROP FUNCTION second_since; DROP TABLE rates")
    after = sorted(cluster[1].sql("TABLE fees"))
    assert after == sorted(db.execute(FEES, prepare=True)) and after[0] == (1, 15)
    db.execute("DROP FUNCTION billed(NUMERIC, NUMERIC) CASCADE; DROP FUNCTION IF EXISTS fee, billed(NUMERIC, NUMERIC)")
    assert db.execute("SELECT count(*) FROM pg_matviews").fetchall() == [(0,)]


def test_a_subscriber_can_call_one(cluster, db):
    db.execute(SETUP)
    with Subscriber(cluster[1], "SELECT id FROM parcels WHERE billed(kilos) > 8") as subscriber:
        db.execute("INSERT INTO parcels (id, kilos) VALUES (20, 1), (21, 50)")
        assert subscriber.through(db.execute("SELECT current_tick()").fetchone()[0]) == {(12,): 1, (21,): 1}


def test_a_caller_needs_the_rights_on_what_it_reads_and_only_its_owner_changes_it(start_cluster):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    with node.connect() as admin:
        admin.execute(f"{SETUP}; CREATE VIEW fees AS {FEES}; CREATE USER ann PASSWORD 'ann secret'")
        with connect(node, "ann") as ann:
            assert ann.execute("SELECT billed(2.2)").fetchall() == [(3,)]
            admin.execute("GRANT SELECT ON parcels, fees TO ann; GRANT CREATE ON SCHEMA public TO ann")
            ann.execute("CREATE FUNCTION mine(INT) RETURNS NUMERIC RETURN (SELECT billed(kilos) FROM parcels WHERE id = $1)")
            assert ann.execute("SELECT mine(1), count(fee) FROM fees").fetchall() == [(1.5, 5)]
            for statement in (
                FEES,
                f"CREATE MATERIALIZED VIEW leak AS {FEES}",
                "CREATE FUNCTION leak() RETURNS DATE RETURN second_since()",
                "CREATE OR REPLACE FUNCTION mine(INT) RETURNS NUMERIC RETURN tariff($1, '2025-01-01')",
                "CREATE OR REPLACE FUNCTION rounded(NUMERIC) RETURNS INT RETURN 0",
                "DROP FUNCTION rounded",
            ):
                with pytest.raises(errors.InsufficientPrivilege):
                    ann.execute(statement)
            ann.execute("DROP FUNCTION mine")


@pytest.mark.parametrize("there, back", [("dump", "load"), ("backup", "restore")])
def test_they_come_back_from_a_dump_and_a_backup(start_cluster, tmp_path, there, back):
    old, new = (start_cluster(name, nodes=1, workers=1, flags=["--copies", 1])[0] for name in ("old", "new"))
    old.sql(f"{SETUP}; CREATE MATERIALIZED VIEW fees AS {FEES}")
    old.sql("""CREATE VIEW chosen AS SELECT shown(id), shown(note) AS a, billed(id, '2'), shown(shown('1')) AS b FROM parcels;
        CREATE VIEW grouped AS SELECT tariff(zone, booked), count(*) FROM parcels GROUP BY tariff(zone, booked);
        CREATE FUNCTION shown(INT) RETURNS TEXT RETURN 'later'; CREATE FUNCTION billed(INT, TEXT) RETURNS INT RETURN 0;
        CREATE FUNCTION shown(VARCHAR) RETURNS TEXT RETURN 'later'; ALTER TABLE parcels ADD COLUMN later INT""")
    old.sql("CREATE SCHEMA shop; ALTER TABLE tariffs SET SCHEMA shop; ALTER TABLE shop.tariffs RENAME price TO cost")
    for command, node in [(there, old), (back, new)]:
        done = deltrie(command, tmp_path / "saved", "--at", node.address)
        assert done.returncode == 0, done.stderr
    assert sorted(new.sql("TABLE fees")) == sorted(new.sql(FEES)) == sorted(old.sql(FEES))
    assert sorted(new.sql("TABLE chosen")) == sorted(old.sql("TABLE chosen"))
    assert set(new.sql("TABLE grouped")) == set(old.sql("TABLE grouped"))
    assert min(new.sql("TABLE chosen")) == ("float", "note 1", 2, "1")


def test_psql_lists_them(cluster, db):
    db.execute(SETUP)
    command = ["psql", f"postgresql://deltrie@{cluster[0].address}/deltrie", "-XAt", "-c", r"\df billed", "-c", r"\dv"]
    listed = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    assert listed.splitlines()[0] == "public|billed|NUMERIC|kilos NUMERIC, minimum NUMERIC DEFAULT 1.5|func"
    assert "tariff" not in listed


@pytest.mark.parametrize(("first", "second"), [("a INT", "a INT, b INT DEFAULT 1"), ("a INT, b INT DEFAULT 1", "a INT")])
def test_no_overload_may_make_the_call_in_a_view_ambiguous(db, first, second):
    db.execute(f"CREATE FUNCTION f({first}) RETURNS INT RETURN 1; CREATE TABLE t (x INT); CREATE VIEW v AS SELECT f(x) FROM t")
    with pytest.raises(errors.AmbiguousFunction, match='in "v" would no longer be unique'):
        db.execute(f"CREATE FUNCTION f({second}) RETURNS INT RETURN 2")
    db.execute("CREATE FUNCTION f(a TEXT, b INT DEFAULT 1) RETURNS INT RETURN 3")
    db.execute(f"DROP VIEW v; CREATE FUNCTION f({second}) RETURNS INT RETURN 2")


def test_a_volatile_function_that_would_have_to_see_its_own_statements_rows_is_refused(db):
    function = "CREATE OR REPLACE FUNCTION next() RETURNS INT LANGUAGE sql {} AS 'SELECT coalesce(max(n), 0) + 1 FROM t'"
    db.execute(f"CREATE TABLE t (n INT); CREATE TABLE other (n INT); {function.format('')}")
    several = "INSERT INTO t VALUES (next()), (next())"
    for write in (several, "INSERT INTO t SELECT next() FROM generate_series(1, 2)", "UPDATE t SET n = next()"):
        with pytest.raises(errors.FeatureNotSupported, match="VOLATILE"):
            db.execute(write)
    db.execute("INSERT INTO t VALUES (next()); INSERT INTO other VALUES (next()), (next())")
    db.execute(f"{function.format('STABLE')}; {several}")
    assert db.execute("SELECT n FROM t ORDER BY n").fetchall() == [(1,), (2,), (2,)]
