"""Each operator and form of syntax keeps its meaning in a definition, through a restart and every way to copy a cluster."""

import pytest
from harness.upstream import Upstream
from random_ddl.trial import Trial

TABLE = "CREATE TABLE {} (n INT, s TEXT, b BOOL, f FLOAT8, ts TIMESTAMP, a INT[], j JSONB, ip INET{})"
ROWS = r"""INSERT INTO {} (n, s, b, f, ts, a, j, ip) VALUES
    (3, 'a%''b\', true, 2.5, '2024-03-06 10:00', '{{1,2,3}}', '{{"k": [1, "x"]}}', '10.0.0.1'),
    (8, 'ab', false, 27, '1999-12-31', '{{3}}', '{{"x": null}}', '10.0.0.0/8'),
    (NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)"""
EXPRESSIONS = r"""
    s SIMILAR TO 'a(b|c)%'; s NOT SIMILAR TO '_b'; s SIMILAR TO 'a!%%' ESCAPE '!'; s SIMILAR TO 'a''%%' ESCAPE ''''
    s LIKE 'a\%%'; s LIKE 'a!%%' ESCAPE '!'; s NOT ILIKE '%B\' ESCAPE ''; s LIKE '%\\' ESCAPE '\'; s LIKE '' ESCAPE NULL
    s LIKE ANY (ARRAY['_b', 'c']); s ILIKE ANY (ARRAY['A_']); s ~~ '_b'; s !~~ '_b'; s ~~* '_B'; s !~~* '_B'
    s ~ '^a\w'; s ~* 'B$'; s !~ 'b$'; s !~* 'B$'; s ^@ 'ab'; s || ''''''; s || E'\n\\\''; s || $q$'\$q$; s || U&'\00e9'
    - -n; -(-n); + n; n - -1; ~ n; ~ -n; @ -n; |/ f; ||/ f; n % 2 * 3 / 2; n ^ 2; n << 1 >> 2; n & 1 | 4 # 2; 1e3 + .5
    n OPERATOR(pg_catalog.+) 1; NOT NOT b; b AND n > 1 OR n != 3; b IS TRUE; b IS NOT FALSE; b IS UNKNOWN; n NOTNULL
    n IS NOT NULL; n IS DISTINCT FROM 3; n IS NOT DISTINCT FROM NULL; n NOT BETWEEN 1 AND 4; n NOT IN (1, 3)
    (n, s) < (4, 'b'); ROW(n, f) = ROW(3, 2.5); (n, b) IN ((3, true), (1, false)); n = ANY (a); n > ALL (a); n = SOME (a)
    CASE n WHEN 3 THEN 'x' END; CASE WHEN b THEN 1 ELSE 2 END; coalesce(n, 0); nullif(n, 3); greatest(n, f)
    CAST(f AS NUMERIC(5, 1)); s::CHARACTER VARYING(2); n::DOUBLE PRECISION; a::TEXT[]; ts::TIME(0); (-n)::TEXT
    s COLLATE "C"; a[1]; a[2:3]; a[:1]; (a || 4)[2]; ARRAY[n, 1]; ARRAY[]::INT[]; a @> '{1}'; a <@ '{3}'; a && '{2}'
    j -> 'k' ->> 1; j #> '{k,0}'; j #>> '{k,1}'; j ? 'x'; j ?| ARRAY['k']; j ?& ARRAY['k']; j - 'k'; j #- '{k,0}'; j['k']
    j @> '{"x": null}'; j || '[1]'; ip << '10.0.0.0/8'; ip >>= '10.0.0.1'; extract(dow FROM ts); extract('year' FROM ts)
    ts AT TIME ZONE 'Asia/Tokyo'; ts + INTERVAL '1' DAY; ts - INTERVAL '1-2' YEAR TO MONTH; ts > DATE '2000-01-01'
    ts + INTERVAL '3' MONTH; ts + INTERVAL '90' MINUTE; ts - INTERVAL '1 2' DAY TO HOUR; INTERVAL '1:2' MINUTE TO SECOND
    ts < TIMESTAMP WITHOUT TIME ZONE '2000-01-01'; ceil(f); floor(f); position('b' IN s); substring(s FROM 2 FOR 1)
    substring(s FOR 1); substring(s, 2); substr(s, 2, 1); substring(s FROM '(.)b'); overlay(s PLACING 'x' FROM 1 FOR 2)
    trim(LEADING 'a' FROM s); trim('a' FROM s); trim(s, 'a'); trim(s); pg_catalog.lower(s)
    regexp_replace(s, '(a)', '\1''', 'g'); '\x00ff'::BYTEA; 'NaN'::FLOAT8; format('%L', s)"""
QUERIES = """
    SELECT DISTINCT ON (b) n FROM t ORDER BY b, n DESC NULLS LAST
    SELECT ALL n FROM t ORDER BY 1 OFFSET 1 ROW FETCH FIRST 1 ROW ONLY
    SELECT n FROM t ORDER BY n FETCH FIRST 1 ROW WITH TIES; SELECT n FROM t ORDER BY n LIMIT ALL OFFSET 1
    SELECT n FROM t ORDER BY n FETCH FIRST (1) ROWS WITH TIES; SELECT n FROM t ORDER BY n FETCH NEXT (1 + 1) ROWS ONLY
    VALUES (1, 'a'), (2, 'b'); SELECT * FROM (VALUES (1), (2)) AS v (x); SELECT to_jsonb(t) FROM t
    SELECT n FROM t UNION ALL (SELECT 3 EXCEPT SELECT 4) INTERSECT ALL SELECT 3
    WITH w (x) AS MATERIALIZED (SELECT n FROM t), y AS NOT MATERIALIZED (SELECT 1) SELECT x FROM w, y
    SELECT n FROM t FULL JOIN t AS u USING (n); SELECT u.n FROM t NATURAL LEFT JOIN t AS u CROSS JOIN t AS v
    SELECT x, i FROM t, unnest(a) WITH ORDINALITY AS u (x, i); SELECT key FROM t, LATERAL jsonb_each(j)
    SELECT n, b, grouping(n, b), count(*) FROM t GROUP BY GROUPING SETS ((n, b), n, ())
    SELECT n, b, count(*) FROM t GROUP BY ROLLUP (n), CUBE (b) HAVING count(*) > 0
    SELECT count(DISTINCT n) FILTER (WHERE b), string_agg(s, '''' ORDER BY n DESC) FROM t
    SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY f) FROM t
    SELECT sum(n) OVER (w ROWS BETWEEN 1 PRECEDING AND CURRENT ROW) FROM t WINDOW w AS (PARTITION BY b ORDER BY n)
    SELECT count(*) OVER (ORDER BY ts RANGE INTERVAL '1 day' PRECEDING) FROM t
    SELECT ARRAY(SELECT n FROM t ORDER BY n), (SELECT max(n) FROM t), NOT EXISTS (SELECT FROM t) AS is_empty
    SELECT n FROM t WHERE n NOT IN (SELECT 3) AND n >= ALL (SELECT 1) -- A remark.
    SELECT n /* A /* nested */ remark. */ FROM t WHERE s SIMILAR TO 'a_' AND s LIKE '!a%' ESCAPE '!'"""


def forms(text):
    return [form.strip() for line in text.strip().splitlines() for form in line.split(";")]


def views():
    queries = [f"SELECT {form} AS x FROM t" for form in forms(EXPRESSIONS)] + forms(QUERIES)
    return [TABLE.format("t", ""), ROWS.format("t"), *(f"CREATE VIEW v{n} AS {it}" for n, it in enumerate(queries))]


def rules():
    columns = (
        f", g{n} TEXT GENERATED ALWAYS AS (({form})::TEXT) STORED CHECK (({form})::TEXT <> 'never')"
        for n, form in enumerate(forms(EXPRESSIONS))
    )
    return [TABLE.format("t", "".join(columns)), ROWS.format("t")]


@pytest.mark.parametrize("changes", [[], ["RENAME s TO words", "ADD s INT", "RENAME TO other"]], ids=["new", "altered"])
@pytest.mark.parametrize("definitions", [views, rules])
def test_every_form_of_syntax_keeps_its_meaning_in(definitions, changes):
    trial = Trial().replay(definitions() + [f"ALTER TABLE t {change}" for change in changes])
    assert (trial.refused, trial.failures) == ([], [])


def test_every_form_of_syntax_means_the_same_as_postgresql_prints_it(db):
    with Upstream() as upstream, upstream.connect() as postgres:
        for statement in views():
            postgres.execute(statement)
            db.execute(statement)
        printed = postgres.execute("SELECT viewname, definition FROM pg_views WHERE schemaname = 'public'").fetchall()
    for name, query in printed:
        assert sorted(map(str, db.execute(query))) == sorted(map(str, db.execute(f"TABLE {name}"))), query


def test_fetch_takes_an_expression_for_its_count(db):
    db.execute("CREATE TABLE ranks (n INT); INSERT INTO ranks VALUES (1), (2), (2), (3)")
    query = "SELECT n FROM ranks ORDER BY n FETCH FIRST ({}) ROWS {}"
    assert db.execute(query.format("%s::INTEGER", "WITH TIES"), [2]).fetchall() == [(1,), (2,), (2,)]
    db.execute(f"CREATE MATERIALIZED VIEW tied AS {query.format('1 + 1', 'WITH TIES')}")
    db.execute(f"CREATE MATERIALIZED VIEW cut AS {query.format('1 + 1', 'ONLY')}")
    assert db.execute("SELECT (SELECT count(*) FROM tied), (SELECT count(*) FROM cut)").fetchall() == [(3, 2)]
    assert "FETCH FIRST (1 + 1) ROWS WITH TIES" in db.execute("SELECT pg_get_viewdef('tied'::regclass)").fetchone()[0]
