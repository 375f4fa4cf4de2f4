"""The functions of JSON and of arrays give or refuse what PostgreSQL's do, once and in views."""

import itertools
import json
import random
import re
from contextlib import closing
from decimal import Decimal
from pathlib import Path

import psycopg
import pyarrow as pa
import pytest
from harness import Producer, deltrie, expect_status, read
from psycopg.types.json import Json, Jsonb
from random_sql import engines
from random_sql.trial import difference
from random_sql.values import quoted

DOCUMENTS = ["null", "true", "1", "1.0", "-0", "1e2", "1.50E-3", '"a"', '""', '"\\u00e9\\n\\ud83d\\ude42\\/"', "[]", "{}"]
DOCUMENTS += ['[1, "a", null, [2], {"a": 1}]', '["a", "b", 1.00]', "[[1, 2], [3]]", ' { "b":2 , "a" : [ 0 ], "b":null} ']
DOCUMENTS += ['{"a": {"b": [1, {"c": null}], "a": "x"}, "aa": 1, "0": 2}', '{"a": 1}', '{"\\u0061": "}\\"", "b": "]"}']
PATHS = ["{}", "{a}", "{b}", "{a,b}", "{a,b,1,c}", "{0}", "{-1}", "{9}", "{-9}", "{3,0}", "{a,NULL}", "{a,b,x}", "{a,z}"]
# The values that an argument of each type in the documents' list is drawn from.
POOLS = {
    "json": DOCUMENTS,
    "jsonb": DOCUMENTS,
    "text": ["a", "b", "", "0", "aa", "a,b,,é", ","],
    "text[]": PATHS,
    "bigint": ["0", "1", "2", "-1", "-2", "5"],
    "integer": ["0", "1", "2", "-1", "-2", "5"],
    "numeric": ["0", "1.0", "2.50", "-1", "0.3", "7"],
    "timestamp": ["2024-01-31 10:00", "2024-03-09 02:30", "2024-04-01"],
    "timestamptz": ["2024-01-31 10:00", "2024-03-09 02:30", "2024-04-01"],
    "interval": ["0", "1 day", "24 hours", "1 mon", "-1 mon", "-7 days"],
    "boolean": ["true", "false"],
    "inet": ["10.1.2.3", "10.1.2.3/16", "10.1/16", "010.0.0.0/8", "0.0.0.0/0", "::1", "::FFFF:1.2.3.4/120", "1.2.3", "::/129"],
}
ITEMS = {
    "integer": ["1", "2", "10", "-3"],
    "numeric": ["1", "1.0", "2.50"],
    "text": ["a", "", "NULL", 'b "\\', "{,}"],
    "float8": ["NaN", "-Infinity", "1e20", "0.1"],
    "timestamptz": ["2024-03-10 07:00:00.5+00", "infinity", "0001-01-01 BC"],
    "interval": ["1 day", "24 hours", "-1 mon"],
    "boolean": ["true", "false"],
    "jsonb": ["1", "1.0", '{"a": []}'],
    "bytea": ["\\x00", ""],
    "inet": ["10.0.0.1/8", "10.0.0.0/24", "9.0.0.1", "::1"],
    "date": ["2024-01-01", "-infinity"],
    "timestamp": ["2024-01-01 10:00", "10000-01-01"],
}
PAGE = (Path(__file__).parents[2] / "docs/functions.md").read_text()
CALLS = re.findall(r"^\| `(.*?)` \| (rows of )?`", PAGE[PAGE.index("## Reading JSON") :], re.MULTILINE)


@pytest.fixture
def engines_in_new_york(cluster, postgres):
    with closing(engines.connect(cluster[0])) as ours, closing(engines.Connection(postgres)) as theirs:
        theirs.must("SET search_path = pg_temp")
        for db in (ours, theirs):
            db.must("SET TIME ZONE 'America/New_York'")
        yield ours, theirs


def differences(ours, theirs, queries, ordered=True):
    found = {query: difference(ours.run(query), theirs.run(query), ordered) for query in queries}
    return [f"{query}: {how}" for query, how in found.items() if how]


def argument(chance, type, item_type):
    def item():
        return f"{quoted(chance.choice([None, *ITEMS[item_type] * 2]))}::{item_type}"

    if type in ("array", "item", "any"):
        array = f"ARRAY[{', '.join(item() for _ in range(chance.randrange(4)))}]::{item_type}[]"
        array = f"NULL::{item_type}[]" if chance.random() < 0.08 else array
        return item() if type == "item" or type == "any" and chance.random() < 0.7 else array
    value = None if chance.random() < 0.04 else chance.choice(POOLS[type])
    return f"{quoted(value)}::{'integer' if type == 'bigint' else type}"


def random_call(chance, call, gives_rows):
    item_type = chance.choice(list(ITEMS))
    if "(" not in call:
        left, symbol, right = call.replace("\\", "").split()
        return f"SELECT {argument(chance, left, item_type)} {symbol} {argument(chance, right, item_type)}"
    name, parameters = call.rstrip(")").split("(")
    required, optional = (re.findall(r"\w+(?:\[\])?", part) for part in re.split(r"\[(?!\])|$", parameters)[:2])
    types = required + optional[: chance.randint(0, len(optional))]
    types += types[-1:] * (chance.randrange(4) if "..." in call else 0)
    arguments = ", ".join(argument(chance, "array" if name == "array_to_json" else type, item_type) for type in types)
    arguments = f"ROW({arguments}, 1)" if name == "row_to_json" else arguments
    return f"SELECT * FROM {name}({arguments}) WITH ORDINALITY" if gives_rows else f"SELECT {name}({arguments})"


def test_each_listed_function_agrees_with_postgresql_on_random_arguments(engines_in_new_york):
    chance = random.Random(0)
    queries = {random_call(chance, *call) for call in CALLS for _ in range(40)}
    assert len(CALLS) > 80 and differences(*engines_in_new_york, sorted(queries)) == []


def test_syntax_casts_and_comparisons_agree_with_postgresql(engines_in_new_york):
    chance = random.Random(0)
    bad_json = ["", "{", "[1,]", "01", "1.", "+1", "nul", "{'a': 1}", '{"a" 1}', '"\t"', '"\\x"', "1 2", "NaN", '"\\u12"']
    values = [f"{quoted(text)}::{type}" for text in DOCUMENTS + bad_json for type in ("json", "jsonb")]
    values += [f"{quoted(text)}::jsonb" for text in ['"\\u0000"', '"\\ud83d"']]
    targets = ["integer", "numeric", "numeric(3, 1)", "float8", "boolean", "text", "json"]
    values += [f"{quoted(text)}::jsonb::{type}" for text in DOCUMENTS for type in targets]
    values += [f"{quoted(a)}::jsonb {op} {quoted(b)}" for a, b in itertools.combinations(DOCUMENTS, 2) for op in "=<"]
    values += [f"({quoted(text)}::jsonb){steps}" for text in DOCUMENTS for steps in ["['a']", "[0]", "['a']['b'][-1]"]]
    arrays = ["", "{", "{}", " { } ", "{,}", "{a,}", '{"a" b}', '{a"b"}', "{ a b , c }", '{"",NULL,"NULL",null}', "{a}x"]
    arrays += ["{a\\,b,\\ c\\ }", '{"a\\"b"}', "{N\\ULL}", '{"a}', "{a\\}", "{1, 2.5}", "{ 1 ,02}", "{t,no}"]
    values += [f"{quoted(text)}::{type}[]" for text in arrays for type in ("text", "int", "numeric", "varchar(1)", "bool")]
    values += ["ARRAY[1.5, 2.25, 3]", "ARRAY[1.5, '2.555']", "ARRAY['a', NULL]", "ARRAY[]", "ARRAY[1, 'a']", "ARRAY[1, true]"]
    values += ["ARRAY[1.5, 2.5]::int[]", "'{1.5}'::numeric[]::int[]", "ARRAY[true]::text[]", "'{t}'::bool[]::text[]"]
    values += ["'{1.005}'::numeric(4, 2)[]", "'{2024-01-01 10:00:00.6}'::timestamp(0)[]::timestamptz[]", "1 = ANY(1)"]
    values += ["ARRAY[1] || 2.5", "ARRAY[1] || '{2}'", "ARRAY[1] = ARRAY[1]::int[][]", "'{}'::json = '{}'", "'a' || '1'::json"]
    for type, _ in itertools.product(ITEMS, range(12)):
        a, b, x = (argument(chance, each, type) for each in ("array", "array", "item"))
        op = chance.choice(["=", "<>", "<", "<=", ">", ">="])
        values += [f"{a} {op} {b}", f"{x} {op} {chance.choice(['ANY', 'ALL'])} (array_cat({a}, NULL))", f"({a})::text"]
        values += [f"({a})[{chance.choice(['0', '1', '2', 'NULL', '2:', ':1', '-1:2', '3:1', 'NULL:1', '1.6'])}]"]
        values += [f"({a})::text[]::{type}[]", f"({a})::text::{type}[]"] + [f"least({a}, {b}) < {a}"]
    assert differences(*engines_in_new_york, [f"SELECT {value}" for value in values]) == []


TABLES = "CREATE TABLE t (id INT PRIMARY KEY, g INT, j JSONB, a INT[], at TIMESTAMPTZ); CREATE TABLE u (n INT NOT NULL, s TEXT)"
QUERIES = [
    "SELECT id, e, e.value -> 'k' AS k FROM t, jsonb_array_elements(j -> 'l') e",
    "SELECT id, e.* FROM t CROSS JOIN LATERAL jsonb_each_text(j) AS e",
    "SELECT id, x, place FROM t LEFT JOIN unnest(a) WITH ORDINALITY AS i (x, place) ON x > 1",
    "SELECT id, x, y FROM t, unnest(a, ARRAY['p', 'q']) AS i (x, y)",
    "SELECT x, count(*) AS n, sum(g) AS total FROM t, unnest(a) x GROUP BY x",
    "SELECT unnest(a) AS x, count(*) AS n FROM t GROUP BY 1",
    "SELECT unnest(a) + 1 AS x, count(*) AS n FROM t GROUP BY unnest(a) + 1",
    "SELECT id, unnest(a) AS x, jsonb_object_keys(j) AS k FROM t",
    "SELECT DISTINCT jsonb_object_keys(jsonb_array_elements(j -> 'l')) AS k FROM t",
    "SELECT g, unnest(array_agg(id)) AS id FROM t GROUP BY g",
    "SELECT id, unnest(a) AS x FROM t WHERE cardinality(a) = 1 ORDER BY id LIMIT 2",
    "SELECT id, s FROM t, unnest(a) x JOIN u ON n = x",
    "SELECT id, s FROM t JOIN u ON n = ANY (a)",
    "SELECT id FROM t WHERE EXISTS (SELECT FROM jsonb_array_elements(j -> 'l') e WHERE (e ->> 'k')::int = g)",
    "SELECT id, ARRAY(SELECT x * 2 FROM unnest(a) x WHERE x IS DISTINCT FROM 2) AS twice FROM t",
    "SELECT id, ARRAY(SELECT s FROM u WHERE n = g ORDER BY s DESC) AS texts FROM t",
    "SELECT id, (SELECT jsonb_agg(e -> 'k') FROM jsonb_array_elements(j -> 'l') e) AS ks FROM t",
    "SELECT * FROM unnest((SELECT max(a) FROM t))",
    "SELECT g, array_agg(id ORDER BY id DESC) FILTER (WHERE id > 2) AS ids, array_agg(at ORDER BY id) AS times FROM t GROUP BY g",
    "SELECT array_agg(DISTINCT n * 5 ORDER BY n * 5 DESC) AS ns, array_agg(DISTINCT s) AS ss, json_agg(DISTINCT s) FROM u",
    "SELECT g, json_agg(t ORDER BY id), json_agg(a ORDER BY id) AS arrays, jsonb_agg(DISTINCT j) FROM t GROUP BY g",
    "SELECT json_object_agg(id, at ORDER BY id), jsonb_object_agg(id, j) FILTER (WHERE g = 1) FROM t",
    "SELECT id, to_jsonb(u.*) AS padded, row_to_json(t) FROM t LEFT JOIN u ON n = g",
    "SELECT j -> 'l' AS l, count(*) AS n, min(a), max(a) FROM t GROUP BY 1",
    "SELECT a, rank() OVER (ORDER BY j DESC, a) FROM t",
    "SELECT id, t.a[1], a[2:] AS rest FROM t ORDER BY a DESC, id LIMIT 3",
    "SELECT x.id, y.id AS other FROM t x JOIN t y ON x.j -> 'n' = y.j -> 'n' AND x.a && y.a",
    "SELECT j FROM t EXCEPT ALL SELECT j FROM t WHERE g = 1",
]


def test_views_of_arrays_and_json_equal_postgresql_after_every_change(engines_in_new_york):
    ours, theirs = engines_in_new_york
    chance = random.Random(0)

    def row(id):
        document = {"l": [{"k": chance.randrange(3)} for _ in range(chance.randrange(3))], "n": chance.choice([1, None, "é"])}
        array = "{" + ",".join(chance.choices(["1", "2", "10", "NULL"], k=chance.randrange(4))) + "}"
        cells = [None if chance.random() < 0.1 else cell for cell in (json.dumps(document), array, f"2024-0{id % 9 + 1}-01")]
        return f"({id}, {chance.randrange(3)}, {', '.join(map(quoted, cells))})"

    for db in (ours, theirs):
        db.must(TABLES)
    for index, query in enumerate(QUERIES):
        ours.must(f"CREATE MATERIALIZED VIEW v{index} AS {query}")
    steps = ["SELECT 1", f"INSERT INTO t VALUES {', '.join(map(row, range(12)))}"]
    steps += ["INSERT INTO u VALUES (1, 'a b'), (1, NULL), (2, ''), (2, ''), (10, 'NULL')", "DELETE FROM t WHERE id % 3 = 0"]
    steps += ["UPDATE t SET a = a || g, j = jsonb_set(j, '{l,9}', '{\"k\": 1}') WHERE id > 5", "DELETE FROM u", "DELETE FROM t"]
    for step in steps:
        for db in (ours, theirs):
            db.must(step)
        assert differences(ours, theirs, QUERIES, ordered=False) == [], step
        for index, query in enumerate(QUERIES):
            assert not difference(ours.run(f"SELECT * FROM v{index}"), theirs.run(query)), f"{query} after {step}"


def test_equal_documents_are_one_key_and_a_json_column_keeps_its_text(db):
    db.execute("CREATE TABLE t (k JSONB PRIMARY KEY, v JSON)")
    db.execute("""INSERT INTO t VALUES ('{"b": 1.0, "a": 2}', ' {"b":1, "b":2}')""")
    with pytest.raises(psycopg.errors.UniqueViolation):
        db.execute("""INSERT INTO t VALUES ('{"a":2,"b":1.00}')""")
    found = db.execute("SELECT k::text, v::text FROM t WHERE k = %b", [Jsonb({"a": 2, "b": 1})]).fetchall()
    assert found == [('{"a": 2, "b": 1.0}', ' {"b":1, "b":2}')]
    assert db.execute("SELECT %b -> 'a', %t::jsonb ? 'a'", [Json({"a": [1]}), Json({"a": 1})]).fetchone() == ([1], True)


def test_drivers_send_and_get_arrays(db):
    db.execute("CREATE TABLE t (n INT[], s TEXT[], d NUMERIC[])")
    values = ([1, None], ['a"', "", "NULL", None], [Decimal("1.50")])
    for style in "tb":
        db.execute(f"INSERT INTO t VALUES (%{style}, %{style}, %{style})", values)
        db.execute(f"INSERT INTO t (n) SELECT ARRAY[x] FROM unnest(%{style}::int[]) x WHERE x > 9", [[1, 2]])
    for binary in (False, True):
        assert db.execute("SELECT * FROM t WHERE n && %s", [[1]], binary=binary).fetchall() == [values] * 2


def test_arrow_clients_send_and_get_lists(cluster, db):
    db.execute("CREATE TABLE t (n INT[], s VARCHAR(2)[], j JSONB)")
    rows = {"n": [[1, None], None, []], "s": [["é,"], [""], None], "j": ['{"b":1,"a":2}', None, "1"]}
    with Producer(cluster[0], "t") as producer:
        producer.write(1, pa.record_batch(rows))
    got = read(cluster[0], "SELECT * FROM t ORDER BY n")[1]
    assert got.schema.types[:2] == [pa.list_(pa.int32()), pa.list_(pa.string())]
    assert got.to_pydict() == {"n": [[], [1, None], None], "s": [None, ["é,"], [""]], "j": ["1", '{"a": 2, "b": 1}', None]}
    for column, bad in [("n", [2**40]), ("n", [0.5]), ("n", ["1"]), ("s", ["abc"]), ("j", "{")]:
        with expect_status("INVALID_ARGUMENT"), Producer(cluster[0], "t", "other") as producer:
            producer.write(1, pa.record_batch({name: [bad if name == column else None] for name in rows}))


def test_json_lines_load_into_json_and_array_columns(cluster, db, tmp_path):
    db.execute("CREATE TABLE t (id INT, j JSON, a TEXT[])")
    (tmp_path / "t.jsonl").write_text('{"id": 1, "j": {"a":  [1]}, "a": ["x\\"", null, 2]}\n{"id": 2, "j": "1", "a": "{b}"}\n')
    done = deltrie("load", tmp_path / "t.jsonl", "--table", "t", "--at", cluster[0].address)
    assert done.returncode == 0, done.stderr
    assert db.execute("SELECT j::text, a FROM t ORDER BY id").fetchall() == [('{"a":  [1]}', ['x"', None, "2"]), ('"1"', ["b"])]


def test_what_is_past_a_limit_or_has_no_meaning_here_is_refused_by_name(db):
    refused = {
        "SELECT (repeat('[', 100000) || repeat(']', 100000))::jsonb": "256 levels",
        "SELECT ('[' || repeat('1e999,', 20000) || '1]')::jsonb": "16 MiB",
        "SELECT array_to_string(string_to_array(repeat('a', 100000), NULL), repeat('b', 100000))": "16 MiB",
        "SELECT '{{1},{2}}'::int[]": "several dimensions",
        "SELECT ARRAY[ARRAY[1]]": "several dimensions",
        "SELECT '[0:0]={1}'::int[]": "bounds of its own",
        "SELECT CASE WHEN true THEN unnest(ARRAY[1]) END": "returns rows in CASE",
        "SELECT 1 WHERE unnest(ARRAY[true])": "other than in FROM",
        "SELECT to_json(b) FROM (VALUES (1)) a LEFT JOIN (VALUES (NULL::int)) b ON false": "outer join may pad",
    }
    for query, why in refused.items():
        with pytest.raises(psycopg.Error, match=why):
            db.execute(query)
    assert db.execute("SELECT json_typeof((repeat('[', 100000) || repeat(']', 100000))::json)").fetchone() == ("array",)
