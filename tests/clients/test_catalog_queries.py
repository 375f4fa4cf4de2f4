"""Queries about the catalog take values for values, and show relations and types by name, as PostgreSQL does."""

from contextlib import closing

import psycopg
import pytest
from harness import require
from random_sql import engines
from random_sql.trial import difference


@pytest.fixture
def alike(cluster):
    """Runs statements here and in PostgreSQL, and gives those whose values differ."""
    require("PostgreSQL's server", bool(engines.postgres_programs()))

    def differences(statements):
        found = {}
        for statement in statements:
            got, wanted = ours.run(statement), theirs.run(statement)
            got.types = wanted.types
            found[statement] = difference(got, wanted, ordered="ORDER BY" in statement)
        return {statement: how for statement, how in found.items() if how}

    with (
        engines.postgres() as address,
        closing(engines.connect(cluster[0])) as ours,
        closing(engines.Connection(address)) as theirs,
    ):
        ours.must("SET unenforced_constraints = accept")
        yield differences


@pytest.mark.parametrize(
    "text",
    [r"none\' OR true) > 0) --", r"none\') OR (true", "two '' quotes", "ends in \\"],
)
def test_a_parameter_never_becomes_sql(db, text):
    db.execute("CREATE TABLE t (a INT)")
    tables = "FROM information_schema.tables WHERE"
    for query, expected in [
        (f"SELECT EXISTS (SELECT 1 {tables} table_name = %s)", False),
        (f"SELECT count(*) {tables} table_name = ANY (ARRAY[%s, 't'])", 1),
        (f"SELECT %s::name {tables} table_name = 't'", text),
        (f"SELECT (SELECT %s::text) {tables} table_name = 't'", text),
    ]:
        assert db.execute(query, [text]).fetchall() == [(expected,)], query


def test_an_array_of_a_subquery_that_has_rows_is_not_taken_for_empty(db):
    db.execute("CREATE TABLE t (a INT)")
    assert db.execute("SELECT ARRAY(SELECT tablename FROM pg_tables)").fetchall() == [(["t"],)]


def test_a_subquery_that_stands_for_one_value_may_not_have_two_rows(db):
    db.execute("CREATE TABLE one (a INT); CREATE TABLE two (a INT, b INT)")
    column = "SELECT attname FROM pg_attribute WHERE attrelid = c.oid"
    for query in ["(SELECT relname FROM pg_class)", f"({column})"]:
        with pytest.raises(psycopg.errors.CardinalityViolation):
            db.execute(
                f"SELECT {query} FROM pg_class c WHERE relname = 'two'"
            )
    for query, expected in {
        f"CASE WHEN relname = 'one' THEN ({column}) END": ["a", None],
        f"({column} AND attnum = 2)": [None, "b"],
        "(SELECT DISTINCT atttypid FROM pg_attribute WHERE attrelid = c.oid)": [23, 23],
    }.items():
        tables = "pg_class c WHERE relname IN ('one', 'two') ORDER BY relname"
        rows = db.execute(f"SELECT {query} FROM {tables}")
        assert [value for (value,) in rows] == expected, query


def test_a_relation_or_a_type_is_shown_by_name_and_compared_by_number(db):
    db.execute('CREATE TABLE orders (id INT); CREATE TABLE "Mixed" (id INT)')
    for query, expected in {
        "SELECT to_regclass('orders')": "orders",
        "SELECT to_regclass('public.orders')::text": "orders",
        "SELECT to_regclass('nothing')": None,
        "SELECT coalesce(to_regclass('nothing'), to_regclass('orders'))": "orders",
        "SELECT (SELECT to_regclass('orders'))": "orders",
        "SELECT 'in ' || to_regclass('orders')": "in orders",
        "SELECT to_regclass('orders')::text = 'orders'": True,
        "SELECT CASE WHEN true THEN to_regclass('orders') END": "orders",
        """SELECT to_regclass('"Mixed"')""": '"Mixed"',
        "SELECT to_regtype('int4')": "integer",
        "SELECT 'orders'::regclass FROM pg_class LIMIT 1": "orders",
        "SELECT 'int4'::regtype::text FROM pg_class LIMIT 1": "integer",
        "SELECT attname FROM pg_attribute WHERE attrelid = to_regclass('orders')": "id",
        "SELECT attname FROM pg_attribute WHERE attrelid = 'orders'::regclass": "id",
        "SELECT 'orders'::regclass": "orders",
        "SELECT to_regclass('pg_class')": "pg_class",
        "SELECT to_regclass('information_schema.tables')": "information_schema.tables",
        "SELECT r FROM (SELECT to_regclass('orders') AS r) s": "orders",
        "WITH w (r) AS (SELECT 'orders'::regclass FROM pg_class LIMIT 1) SELECT * FROM w": "orders",
        "SELECT attname FROM pg_attribute, (SELECT to_regclass('orders') AS r) s WHERE attrelid = r": "id",
        "SELECT relname FROM pg_class WHERE oid::regclass = 'orders'::regclass": "orders",
        "SELECT relname FROM pg_class WHERE oid::regclass IN ('public.orders', 'pg_type')": "orders",
        "SELECT attname FROM pg_attribute WHERE attrelid = 'orders'::regclass AND atttypid::regtype = 'int4'": "id",
    }.items():
        assert db.execute(query).fetchall() == [(expected,)], query
    assert (
        db.execute("SELECT to_regclass('orders')::text").description[0].name
        == "to_regclass"
    )
    with pytest.raises(psycopg.errors.UndefinedTable):
        db.execute("SELECT 'nothing'::regclass FROM pg_trigger")
    with pytest.raises(psycopg.errors.UndefinedTable, match="can't read data"):
        db.execute("SELECT * FROM pg_class, orders")


def test_an_aggregate_of_a_table_that_is_always_empty_has_a_row(db):
    db.execute("CREATE TABLE t (a INT)")
    triggers = "FROM pg_trigger WHERE tgrelid = 't'::regclass"
    for query, expected in {
        f"SELECT count(*) > 0 {triggers}": False,
        f"SELECT max(tgname) {triggers}": None,
        f"SELECT (SELECT coalesce(max(tgname), 'none') {triggers})": "none",
    }.items():
        assert db.execute(query).fetchall() == [(expected,)], query


def test_stars_that_multiply_columns_are_refused(db):
    steps = ", ".join(f"w{n + 1} AS (SELECT *, *, * FROM w{n})" for n in range(40))
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        db.execute(f"WITH w0 AS (SELECT oid FROM pg_class), {steps} SELECT 1 FROM w40")


def test_a_relation_in_an_array_is_shown_by_name(db):
    db.execute("CREATE TABLE orders (id INT)")
    assert db.execute("SELECT array_agg(to_regclass('orders'))").fetchall() in (
        [(["orders"],)],
        [("{orders}",)],
    )
    orders = "(SELECT to_regclass('orders') AS r) s"
    for query, expected in {
        "SELECT array_to_string(ARRAY['orders'::regclass, 'pg_class'::regclass], ' ')": "orders pg_class",
        "SELECT (ARRAY['int4'::regtype])[1]": "integer",
        "SELECT unnest(ARRAY['orders'::regclass])": "orders",
        "SELECT r::text FROM unnest(ARRAY['orders'::regclass]) s (r)": "orders",
        "SELECT greatest(to_regclass('orders'), to_regclass('pg_class'))": "orders",
        "SELECT relname FROM pg_class WHERE oid = ANY (ARRAY['orders'::regclass])": "orders",
        f"SELECT (SELECT r::text FROM pg_namespace WHERE nspname = 'public') FROM {orders}": "orders",
        f"SELECT (SELECT relname FROM pg_class WHERE oid = r) FROM {orders}": "orders",
        "SELECT a FROM (SELECT ARRAY['orders'::regclass] AS a) s": ["orders"],
        "SELECT ARRAY['orders'::regclass]::text": "{orders}",
        "SELECT array_append(ARRAY['orders'::regclass], 'public.orders')": ["orders", "orders"],
        "SELECT relname FROM pg_class, (SELECT '{orders}'::regclass[] AS a) s WHERE oid = ANY (a)": "orders",
    }.items():
        assert db.execute(query).fetchall() == [(expected,)], query


def test_no_array_is_printed_with_brackets(db):
    public = "FROM pg_namespace WHERE nspname = 'public'"
    for query, expected in {
        f"SELECT a::text FROM (SELECT ARRAY[oid] AS a {public}) s": "{2200}",
        f"SELECT string_to_array(nspname, 'b')::varchar {public}": "{pu,lic}",
        f"SELECT (SELECT array_agg(nspname) {public})::text": "{public}",
        f"SELECT concat('x', ARRAY[oid]) {public}": "x{2200}",
    }.items():
        assert db.execute(query).fetchall() == [(expected,)]
    null = "(CASE WHEN oid < 0 THEN ARRAY[1] END)::text"
    assert db.execute(f"SELECT DISTINCT {null} FROM pg_namespace").fetchall() == [
        (None,)
    ]


def test_an_always_empty_table_does_not_empty_a_right_join_or_a_having(db):
    joined = "pg_trigger RIGHT JOIN pg_namespace n ON n.oid = tgrelid WHERE nspname = 'public'"
    assert db.execute(f"SELECT nspname FROM {joined}").fetchall() == [
        ("public",)
    ]
    assert db.execute(
        "SELECT 1 FROM pg_trigger HAVING count(*) = 0"
    ).fetchall() == [(1,)]


def test_groups_above_an_outer_join_are_whole(db):
    """There are more pairs than fit in a batch, and `tier` is constant only below the join."""
    numbers = ", ".join(f"({n})" for n in range(40))
    pairs = f"(VALUES {numbers}) a (x) CROSS JOIN (VALUES {numbers}) b (y)"
    tagged = "(SELECT oid, 'gold' AS tier FROM pg_type WHERE oid < 20) t"
    joined = f"{tagged} RIGHT JOIN ({pairs}) ON oid = x"
    query = (
        f"SELECT tier, count(*) FROM {joined} GROUP BY 1 ORDER BY 1 DESC"
    )
    assert db.execute(query).fetchall() == [
        (None, 36 * 40),
        ("gold", 4 * 40),
    ]


def test_the_catalog_shows_a_columns_default(db):
    db.execute(
        r"""CREATE TABLE t (n INT DEFAULT 1 PRIMARY KEY, s TEXT DEFAULT 'a''''b', d DATE DEFAULT '2020-01-01',
        at TIMESTAMPTZ DEFAULT now(), nothing INT DEFAULT NULL, plain INT)"""
    )
    expected = [("1",), ("'a''''b'::text",), ("'2020-01-01'::date",), ("now()",), (None,), (None,)]
    default = "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum AND atthasdef"
    columns = "FROM pg_attribute WHERE attrelid = 't'::regclass"
    for query in [
        "SELECT column_default FROM information_schema.columns WHERE table_name = 't' ORDER BY ordinal_position",
        f"SELECT ({default}) {columns} ORDER BY attnum",
        f"SELECT ({default}) {columns} AND attnum > (ARRAY[0])[1] ORDER BY attnum",
    ]:
        assert db.execute(query).fetchall() == expected, query


def beside_an_array(db, expression):
    """The expression's text, where `a` is an array and `t`'s primary key is its second column."""
    rows = "pg_index, (SELECT ARRAY[1, NULL, 1, 2] AS a) s WHERE indrelid = 't'::regclass"
    value = db.execute(f"SELECT {expression} FROM {rows}").pgresult.get_value(0, 0)
    return None if value is None else value.decode()


def test_beside_an_array_an_expression_means_what_it_does_in_postgresql(db):
    db.execute("CREATE TABLE t (n INT, k INT PRIMARY KEY)")
    expected = {
        "array_remove(a, NULL)": "{1,1,2}",
        "array_remove(a, 1)": "{NULL,2}",
        "array_replace(a, 1, 7)": "{7,NULL,7,2}",
        "a[-1]": None,
        "a[-2:1]": "{1}",
        "a || 3": "{1,NULL,1,2,3}",
        "a <@ a": "f",
        "9 = ANY (a)": None,
        "2 <> ALL (a)": "f",
        "array_length(a[3:2], 1)": None,
        "generate_subscripts(a, 1)": "1",
        "generate_subscripts(indkey, 1)": "0",
        "indkey[0]": "2",
        "indoption[0]": "0",
        "2200::regnamespace": "public",
        "2200 = 'public'::regnamespace": "t",
        """parse_ident('Ab."C d"')""": '{ab,"C d"}',
        "pg_get_partkeydef(indrelid)": None,
        "array_upper(indkey, 1)": "0",
        "'b' = ANY ('{a,b}'::text[])": "t",
        "array_to_string(ARRAY[true, false], ',')": "t,f",
        "array_agg(DISTINCT a[4])": "{2}",
        "current_schemas(true)": "{pg_catalog,public}",
        "quote_ident('Ab') || quote_ident('order')": '"Ab""order"',
        "format_type(1007, -1)": "integer[]",
        "'abc'::char": "a",
        "TIMESTAMPTZ '2020-01-01 10:00+02'": "2020-01-01 08:00:00+00",
        "'abc'::varchar(2)": "ab",
        "TIMESTAMP '2020-01-01 10:00' || ''": "2020-01-01 10:00:00",
        r"E'a\nb' ~ 'a.b'": "t",
    }
    assert {each: beside_an_array(db, each) for each in expected} == expected


def test_arrays_vectors_and_references_agree_with_postgresql(alike):
    rows = "pg_index, (SELECT ARRAY[1, NULL, 1, 2] AS a) s WHERE indrelid = 't'::regclass"
    expressions = """(1, NULL) = (1, NULL); a || NULL; a < ARRAY[1, 5]; 0 > ANY (a); array_dims(a)
        CASE WHEN true THEN 10 ELSE '9' END < '9'; TIMESTAMP '2020-01-01' AT TIME ZONE 'UTC'; 1::regproc; 0::regclass
        (SELECT x FROM (VALUES (ARRAY[1, NULL]), (ARRAY[1, 2])) v (x) ORDER BY x NULLS FIRST LIMIT 1)
        (coalesce(indkey, indkey))[0]; indkey[0:0]; indkey[1:]; (indkey::int2[])[0]; array_dims(indkey); indkey[2]
        array_position(indkey, 1::int2); array_position(indkey::int2[], 1::int2); array_lower(indkey, 1); unnest(indkey)
        cardinality(indkey); (information_schema._pg_expandarray(indkey)).n; information_schema._pg_expandarray(indkey)
        generate_series(0, indnatts); extract(second FROM TIMESTAMP '2020-01-01 10:00:01.5')
        (SELECT count(*) FROM (VALUES (1), (1) EXCEPT ALL VALUES (1)) v); 1.5 * sum(indnatts)
        (SELECT count(*) FROM (VALUES (1)) v (x) WHERE x = 2 OR x NOT IN (SELECT NULL::int))
        to_jsonb(indrelid::regclass); indexrelid::regclass > indrelid::regclass; 'array_in'::regproc::oid; 'no'::regproc
        '{int4,"timestamptz[]"}'::regtype[]; '{int4}'::regtype[]::oid[]; 'a' OPERATOR(pg_catalog.~) 'a' COLLATE "default"
        to_regnamespace('public'); to_regnamespace('no'); 'no'::regtype; 1042::regtype::oid; format_type(1042, -1)"""
    queries = [f"SELECT {each} FROM {rows}" for line in expressions.splitlines() for each in line.split("; ")]
    queries += ["SELECT oid::regtype FROM pg_type WHERE oid < 30 ORDER BY 1"]
    queries += ["SELECT proargtypes[0], proargnames, proallargtypes FROM pg_proc WHERE proname = 'pg_options_to_table'"]
    assert not alike(["CREATE TABLE t (n INT, k INT, PRIMARY KEY (k, n))", *queries])


def test_enums_and_domains_are_listed_as_in_postgresql(alike):
    columns = "typname, typtype, typcategory, typnotnull, typbasetype::regtype, typtypmod, typelem::regtype, typinput"
    assert not alike(
        [
            "CREATE SCHEMA s",
            "CREATE TYPE mood AS ENUM ('sad', 'ok')",
            'CREATE TYPE s."Size" AS ENUM ()',
            "CREATE DOMAIN code AS VARCHAR(3) NOT NULL",
            "ALTER TYPE mood ADD VALUE 'low' BEFORE 'ok'",
            'CREATE TABLE t (m mood, ms mood[], s s."Size", v tsvector, n int[])',
            "SELECT enumlabel FROM pg_enum WHERE enumtypid = 'mood'::regtype ORDER BY enumsortorder",
            f"SELECT {columns},"
            " oid::regtype, pg_type_is_visible(oid) FROM pg_type WHERE typname ~ 'mood|Size|^_?code'",
            "SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 0",
            "SELECT column_name, data_type, udt_schema, udt_name FROM information_schema.columns WHERE table_name = 't'",
            "DROP TABLE t",
        ]
    )


def test_constraints_and_sequences_are_listed_as_in_postgresql(alike):
    ours = "WHERE table_schema = 'public'"
    assert not alike(
        [
            "CREATE SEQUENCE down AS smallint INCREMENT -2 CYCLE",
            "CREATE TABLE p (a INT, b INT, PRIMARY KEY (b, a))",
            """CREATE TABLE t (id SERIAL UNIQUE, n BIGINT GENERATED BY DEFAULT AS IDENTITY, x INT, y INT CHECK (y > x),
                FOREIGN KEY (y, x) REFERENCES p ON DELETE SET NULL ON UPDATE CASCADE)""",
            "SELECT contype, conrelid::regclass, conkey, confrelid::regclass, confkey, confupdtype, confdeltype,"
            " pg_get_constraintdef(oid, true) FROM pg_constraint WHERE connamespace = 'public'::regnamespace",
            "SELECT seqrelid::regclass, seqtypid, seqstart, seqincrement, seqmin, seqmax, seqcycle FROM pg_sequence",
            "SELECT objid::regclass, refobjid::regclass, refobjsubid, deptype FROM pg_depend JOIN pg_sequence ON seqrelid = objid"
            " WHERE refclassid = 'pg_class'::regclass",
            "SELECT attname, attidentity, atthasdef, pg_get_serial_sequence('t', attname) FROM pg_attribute"
            " WHERE attrelid = 't'::regclass AND attnum > 0",
            "SELECT sequence_name, data_type, minimum_value FROM information_schema.sequences",
            f"SELECT table_name, constraint_type FROM information_schema.table_constraints {ours}",
            f"SELECT constraint_name, column_name, ordinal_position FROM information_schema.key_column_usage {ours}",
            f"SELECT table_name, column_name FROM information_schema.constraint_column_usage {ours}",
            f"SELECT column_name, is_identity, identity_generation, is_generated FROM information_schema.columns {ours}",
        ]
    )


def test_the_columns_of_an_index_are_shown_as_a_vector(db):
    db.execute("CREATE TABLE t (n INT, k INT, PRIMARY KEY (k, n))")
    rows = "pg_index WHERE indrelid = 't'::regclass"
    for query in [
        f"SELECT indkey FROM {rows}",
        f"SELECT * FROM {rows}",
        f"SELECT indkey::text FROM {rows} AND indkey = '2 1'",
        f"SELECT k FROM (SELECT indkey AS k FROM {rows} AND 1 = ANY (indkey)) s",
        f"SELECT array_to_string(indkey, ' ') FROM {rows}",
    ]:
        assert "2 1" in db.execute(query).fetchone(), query


def test_the_size_of_a_relation_is_an_unknown_number(db):
    db.execute("CREATE TABLE t (n INT)")
    assert db.execute("SELECT pg_relation_size(oid) / 1024 FROM pg_class WHERE relname = 't'").fetchall() == [(None,)]


def test_subqueries_and_joins_in_a_query_about_the_catalog_agree_with_postgresql(alike):
    lists = """unused AS (SELECT ARRAY[oid::regclass] FROM pg_namespace),
        a (i, j) AS (VALUES (1, 1), (1, NULL), (2, 2), (NULL, 3), (3, 1), (3, 1)),
        b (i, j) AS (VALUES (1, 2), (2, NULL), (2, 1), (4, 4), (NULL, 1))"""
    tests = [
        "j NOT IN (SELECT j FROM a WHERE a.i > b.j)",
        "NOT (j IN (SELECT j FROM a WHERE a.i > b.j))",
        "EXISTS (SELECT 1 FROM a WHERE a.i = b.i OFFSET 1)",
        "EXISTS (SELECT * FROM a WHERE a.j = b.j AND b.i = b.i)",
        "EXISTS (SELECT max(j) FROM a WHERE a.i = b.i)",
        "NOT EXISTS (SELECT DISTINCT 1 FROM a WHERE a.i = b.i)",
        "(SELECT count(*) FROM a WHERE a.i = b.i GROUP BY a.i) IS NULL",
        "(SELECT count(*) FROM a WHERE a.i = b.i HAVING count(*) > 0) IS NULL",
        "j NOT IN (1, NULL, 5, 6) OR j NOT IN (1, 2, 3, 4)",
    ]
    queries = [
        *(f"SELECT i FROM b WHERE {test}" for test in tests),
        "SELECT (SELECT count(*) FROM b WHERE j = 1), (SELECT count(*) FROM b WHERE j = 7)",
        "SELECT count(*) FROM b x JOIN b y ON y.i = x.i AND x.j > 0 LEFT JOIN b z ON z.i = y.i AND 2 = y.i",
        "SELECT split_part(version(), ' ', 1)",
    ]
    assert not alike(f"WITH {lists} {query}" for query in queries)


def test_the_catalog_shows_the_types_that_a_table_was_given(db):
    db.execute("CREATE TABLE t (v VARCHAR(10), w VARCHAR, c CHAR(3), i INT, f FLOAT, d DECIMAL(5, 2))")
    sizes = "data_type, character_maximum_length, numeric_precision, numeric_scale"
    query = f"SELECT {sizes} FROM information_schema.columns WHERE table_name = 't' ORDER BY ordinal_position"
    assert db.execute(query).fetchall() == [
        ("character varying", 10, None, None),
        ("character varying", None, None, None),
        ("character", 3, None, None),
        ("integer", None, 32, 0),
        ("double precision", None, 53, None),
        ("numeric", None, 5, 2),
    ]
    query = "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum < 4"
    assert sorted(db.execute(query)) == [("character varying",), ("character varying(10)",), ("character(3)",)]


def test_only_a_tables_columns_are_not_null(db):
    db.execute("""
        CREATE TABLE t (k INT PRIMARY KEY, a INT NOT NULL, b INT);
        CREATE INDEX i ON t (a);
        CREATE VIEW v AS SELECT k, a, 1 AS one FROM t;
        CREATE MATERIALIZED VIEW m AS SELECT a, count(*) FROM t GROUP BY a;
        CREATE INDEX j ON m (a)""")
    query = """SELECT relname, attname FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
        WHERE attnotnull AND attnum > 0 AND relnamespace = 2200"""
    assert sorted(db.execute(query)) == [("t", "a"), ("t", "k")]
    query = """SELECT table_name, column_name FROM information_schema.columns
        WHERE is_nullable = 'NO' AND table_schema = 'public'"""
    assert sorted(db.execute(query)) == [("t", "a"), ("t", "k")]


def test_information_schema_has_no_materialized_views_and_a_check_for_each_not_null(db):
    db.execute("""
        CREATE TABLE t (k INT PRIMARY KEY, b INT, a INT NOT NULL);
        CREATE INDEX i ON t (a);
        CREATE VIEW v AS SELECT k FROM t;
        CREATE MATERIALIZED VIEW m AS SELECT a, count(*) FROM t GROUP BY a""")
    (oid,) = db.execute("SELECT oid::int FROM pg_class WHERE relname = 't'").fetchone()
    checks = [("t", f"2200_{oid}_{column}_not_null", "CHECK") for column in (1, 3)]
    for view, columns, expected in [
        ("tables", "table_type", [("t", "BASE TABLE"), ("v", "VIEW")]),
        ("views", "table_schema", [("v", "public")]),
        ("columns", "column_name", [("t", "a"), ("t", "b"), ("t", "k"), ("v", "k")]),
        ("table_constraints", "constraint_name, constraint_type", [*checks, ("t", "t_pkey", "PRIMARY KEY")]),
        ("key_column_usage", "column_name", [("t", "k")]),
    ]:
        query = f"SELECT table_name, {columns} FROM information_schema.{view} WHERE table_schema = 'public'"
        assert sorted(db.execute(query)) == expected


def test_the_catalog_describes_this_cluster_and_no_other(db):
    db.execute("CREATE TABLE t (n INT PRIMARY KEY)")
    expected = {
        "SELECT relname, n_live_tup FROM pg_stat_user_tables": [("t", None)],
        "SELECT rolname, rolpassword FROM pg_authid": [("deltrie", None)],
        "SELECT count(*) FROM pg_statistic": [(0,)],
        "SELECT pg_get_userbyid(10), pg_get_userbyid(7)": [("deltrie", "unknown (OID=7)")],
        "SELECT pg_size_pretty(10239::bigint), pg_size_pretty(123456789::bigint)": [("10239 bytes", "118 MB")],
        "SELECT typinput = 'pg_catalog.array_in'::regproc FROM pg_type WHERE oid IN (23, 1007) ORDER BY oid": [
            (False,),
            (True,),
        ],
    }
    assert {query: db.execute(query).fetchall() for query in expected} == expected


def test_the_last_blanks_of_a_parameter_that_is_a_char_do_not_count(db):
    db.execute("CREATE TABLE t (n INT)")
    bpchar = 1042
    found = db.pgconn.exec_params(b"SELECT relname FROM pg_class WHERE relname = $1", [b"t "], [bpchar])
    assert found.get_value(0, 0) == b"t"


def test_the_catalog_tells_what_depends_on_a_relation(db):
    db.execute("""
        CREATE TABLE t (a INT PRIMARY KEY, b INT); CREATE INDEX by_b ON t (b);
        CREATE VIEW v AS SELECT a FROM t; CREATE MATERIALIZED VIEW m AS SELECT a FROM v""")
    rules = "pg_depend d JOIN pg_rewrite r ON r.oid = d.objid AND d.classid = 'pg_rewrite'::regclass"
    views = f"SELECT ev_class::regclass::text, refobjid::regclass::text FROM {rules} WHERE deptype = 'n' ORDER BY 1"
    assert db.execute(views).fetchall() == [("m", "v"), ("v", "t")]
    keys = "SELECT classid::regclass::text, refobjsubid FROM pg_depend WHERE deptype = 'a' ORDER BY 1"
    assert db.execute(keys).fetchall() == [("pg_class", 2), ("pg_constraint", 1)]
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="refobjsubid"):
        db.execute(f"SELECT ev_class FROM {rules} WHERE d.refobjsubid = 1")


def test_aggregates_and_windows_sort_references_by_number(alike):
    types = "FROM pg_type WHERE oid IN (16, 17, 20, 23, 25)"
    assert not alike(
        [
            f"SELECT min(oid::regtype)::int, max(oid::regtype)::text {types}",
            f"SELECT string_agg(typname, ' ' ORDER BY oid::regtype DESC) {types}",
            f"SELECT typname, rank() OVER (ORDER BY oid::regtype), max(oid::regtype) OVER ()::text {types}",
            f"SELECT array_agg(DISTINCT oid::regtype)::text, count(DISTINCT oid::regtype) {types}",
            f"SELECT array_agg(DISTINCT nullif(oid, 20)::regtype ORDER BY nullif(oid, 20)::regtype DESC)::text {types}",
            f"SELECT to_json(array_agg(DISTINCT oid::regtype))::text, max(DISTINCT oid::regtype)::text {types}",
            f"SELECT percentile_disc(0.3) WITHIN GROUP (ORDER BY oid::regtype)::text {types}",
            f"SELECT greatest(oid::regtype, 21::regtype)::text, least(oid::regtype, 21::regtype)::text {types} ORDER BY oid",
        ]
    )


def test_no_position_is_guessed_in_an_array_that_was_cast_from_a_vector(alike, db):
    rows = "FROM pg_index JOIN pg_constraint ON conindid = indexrelid WHERE indrelid = 't'::regclass"
    passed = f"FROM (SELECT indkey, indkey::int2[] AS k, conkey {rows}) s"
    known = "(indkey::int2[])[0], conkey[1], k @> conkey, cardinality(k), (information_schema._pg_expandarray(k)).n"
    assert not alike(["CREATE TABLE t (n INT, m INT, PRIMARY KEY (m, n))", f"SELECT {known} {passed}"])
    uses = ["k[1]", "k[0:0]", "array_lower(k, 1)", "array_position(k, 1::int2)", "generate_subscripts(k, 1)"]
    queries = [f"SELECT {use} {passed}" for use in uses] + [f"SELECT (coalesce(indkey::int2[], conkey))[1] {rows}"]
    queries += [f"SELECT i {passed}, generate_subscripts(k, 1) i", f"SELECT (SELECT indkey::int2[] {rows})[1]"]
    for query in queries:
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="Pass the vector on"):
            db.execute(query)


def test_a_foreign_key_is_shown_with_the_names_of_today(alike):
    shown = "SELECT replace(pg_get_constraintdef(oid), ' NOT VALID', '') FROM pg_constraint WHERE conname = 'link'"
    tables = ["CREATE TABLE a (id INT PRIMARY KEY)", "CREATE TABLE b (x INT CONSTRAINT link REFERENCES a (id))"]
    renames = ["ALTER TABLE a RENAME TO c", "ALTER TABLE c RENAME id TO k", "ALTER TABLE b RENAME x TO y"]
    assert not alike([*tables, *renames, shown])
