//! While a count is negative, a one-off query gives what its view holds, or is refused.

use crate::engine::Engine;

const TABLES: &str = "
    CREATE TABLE t (k INT, v INT, s TEXT); CREATE TABLE u (k INT, w INT); CREATE TABLE p (k INT PRIMARY KEY, name TEXT);
    CREATE MATERIALIZED VIEW copy AS SELECT k, v FROM t WHERE v > 0;
    INSERT INTO p VALUES (1, 'one'), (2, 'two')";

const ANSWERED: [&str; 36] = [
    "SELECT k, count(DISTINCT s) FILTER (WHERE v > 1) AS a, count(DISTINCT s) FILTER (WHERE v < 2) AS b FROM t GROUP BY k",
    "SELECT count(DISTINCT k), count(DISTINCT k) FILTER (WHERE v = 1) AS a, sum(DISTINCT k) FILTER (WHERE v > 1) FROM t",
    "SELECT s, min(v), max(v), min(k) AS least, count(DISTINCT v), sum(DISTINCT k) FROM t GROUP BY s",
    "SELECT k FROM t ORDER BY v, k LIMIT 3",
    "SELECT k FROM t GROUP BY k ORDER BY max(v)",
    "SELECT s, (SELECT count(*) FROM p o WHERE o.k < t.v + p.k) FROM t LEFT JOIN p USING (k)",
    "SELECT s, (SELECT count(*) FROM p WHERE p.k < t.v) FROM t WHERE k IN (SELECT k FROM p)",
    "SELECT k FROM t",
    "SELECT 1 AS one FROM t",
    "SELECT k + v AS total FROM t WHERE v <> 2",
    "SELECT k FROM copy",
    "SELECT DISTINCT k FROM t",
    "SELECT max(v) FROM t",
    "SELECT min(k), max(v), count(DISTINCT s) FROM t",
    "SELECT k, min(v), max(s), sum(DISTINCT v), count(*), count(DISTINCT s) AS d FROM t GROUP BY k",
    "SELECT k, v * w AS product FROM t JOIN u USING (k)",
    "SELECT k FROM t UNION ALL SELECT w FROM u",
    "SELECT k FROM t UNION SELECT w FROM u",
    "SELECT v FROM t ORDER BY v LIMIT 3",
    "SELECT k FROM (SELECT k FROM t OFFSET 0) s",
    "SELECT k, v FROM (SELECT k, v, rank() OVER (PARTITION BY k ORDER BY v) AS r FROM t) s WHERE r = 1",
    "SELECT sum(v) FROM t LEFT JOIN p USING (k)",
    "SELECT name, v FROM t LEFT JOIN p USING (k)",
    "SELECT sum(v) FROM t WHERE k IN (SELECT k FROM p)",
    "SELECT v FROM t WHERE NOT EXISTS (SELECT FROM p WHERE p.k = t.k)",
    "SELECT v FROM t WHERE v < (SELECT max(w) FROM u)",
    "SELECT name, (SELECT max(v) FROM t WHERE t.k = p.k) AS most FROM p",
    "SELECT max(total) FROM (SELECT sum(v) AS total FROM t GROUP BY k) s",
    "SELECT most FROM (SELECT max(v) AS most, min(k), min(s) AS least FROM t) s",
    "SELECT k, total FROM (SELECT k, sum(v) AS total, string_agg(s, ',') FROM t GROUP BY k) s",
    "SELECT k FROM t ORDER BY v",
    "SELECT s FROM t ORDER BY s DESC, k + v",
    "(SELECT k FROM t ORDER BY s) UNION ALL SELECT w FROM u",
    "SELECT v, (SELECT count(*) FROM p WHERE p.k < t.k) AS below FROM t",
    "SELECT s, name FROM t, LATERAL (SELECT name FROM p WHERE p.k < t.v ORDER BY k LIMIT 1) first",
    "SELECT * FROM t",
];

const MAY_BE_REFUSED: [&str; 14] = [
    "SELECT k FROM (SELECT k, v FROM t ORDER BY k LIMIT 3) s ORDER BY v",
    "SELECT k, rank() OVER (ORDER BY k) FROM t ORDER BY v + 1",
    "SELECT k, min(v) FROM t GROUP BY k ORDER BY max(s)",
    "SELECT w, (SELECT count(*) FROM p WHERE p.k < t.v) FROM u LEFT JOIN t USING (k)",
    "SELECT sum(v) FROM p LEFT JOIN t USING (k)",
    "SELECT v, w FROM t FULL JOIN u USING (k)",
    "SELECT name FROM p WHERE k IN (SELECT v FROM t)",
    "SELECT k FROM p WHERE k NOT IN (SELECT v FROM t)",
    "SELECT v FROM t WHERE EXISTS (SELECT FROM p WHERE p.k > t.v)",
    "SELECT sum(v), string_agg(s, ',' ORDER BY s) FROM t",
    "SELECT DISTINCT sum(v) OVER () FROM t",
    "SELECT k FROM t EXCEPT ALL SELECT w FROM u",
    "SELECT k FROM t EXCEPT SELECT w FROM u",
    "SELECT k FROM t INTERSECT ALL SELECT w FROM u",
];

#[test]
fn a_query_equals_its_view_while_counts_are_negative() {
    let mut engine = Engine::new(TABLES);
    let queries = Vec::from_iter(ANSWERED.into_iter().chain(MAY_BE_REFUSED));
    for (number, query) in queries.iter().enumerate() {
        engine.run(&format!("CREATE MATERIALIZED VIEW v{number} AS {query}")).unwrap();
    }
    let mut draws = (0_u64..).map(|index| xxhash_rust::xxh3::xxh3_64(&index.to_le_bytes()) as usize);
    let mut pick = |choices: &[&'static str]| choices[draws.next().unwrap() % choices.len()];
    let (keys, values, counts) = (["1", "2", "3", "NULL"], ["1", "2", "3", "4"], ["-2", "-1", "1", "1", "2"]);
    let mut wrong = Vec::new();
    for step in 0..8 {
        for _ in 0..3 {
            let t = [pick(&keys), pick(&values), pick(&["'a'", "'b'"]), pick(&counts)].join(", ");
            let u = [pick(&keys), pick(&values), pick(&counts)].join(", ");
            let inserts =
                format!("INSERT INTO t (k, v, s, _diff) VALUES ({t}); INSERT INTO u (k, w, _diff) VALUES ({u})");
            engine.run(&inserts).unwrap();
        }
        for (number, query) in queries.iter().enumerate() {
            let mut sorted = |query: &str| engine.run(query).map(|mut rows| (rows.sort(), rows).1);
            match (sorted(query), sorted(&format!("SELECT * FROM v{number}")).unwrap()) {
                (Ok(once), kept) if once == kept => {}
                (Err(error), _) if number >= ANSWERED.len() && error.message.contains("count is negative") => {}
                (once, kept) => wrong.push(format!("after step {step}, {query} gave {once:?} and its view {kept:?}")),
            }
        }
    }
    assert!(wrong.is_empty(), "{} wrong:\n{}", wrong.len(), wrong.join("\n"));
}

#[test]
fn a_negative_row_that_a_query_does_not_read_refuses_nothing() {
    let mut engine = Engine::new(&format!(
        "{TABLES}; INSERT INTO t (k, v, s, _diff) VALUES (1, 1, 'a', 2), (1, 2, 'b', 1), (2, 3, 'c', -1)"
    ));
    assert_eq!(engine.rows("SELECT string_agg(s, '' ORDER BY s) FROM t WHERE k = 1"), "aab");
    assert_eq!(engine.rows("SELECT string_agg(s, '' ORDER BY s) FROM t WHERE k % 2 = 1"), "aab");
    assert_eq!(engine.rows("DELETE FROM t WHERE v > 1 AND k IN (SELECT k FROM p)"), "1");
    assert_eq!(engine.rows("UPDATE t SET v = 5; SELECT * FROM t"), "1|5|a; 1|5|a");
}

/// The subquery is computed for the distinct values of `f`, which must include a negative row's.
#[test]
fn a_correlated_subquery_sees_an_outer_row_whose_count_is_negative() {
    let query = "SELECT i FROM t
        WHERE f >= (SELECT t.f FROM u HAVING TIMESTAMPTZ '1960-01-01' < now() OR count(*) > 1) GROUP BY i";
    let mut engine = Engine::new(&format!(
        "CREATE TABLE t (f INT, i INT); CREATE TABLE u (i INT); CREATE MATERIALIZED VIEW v AS {query};
         INSERT INTO t (f, i, _diff) VALUES (1, 3, 1), (0, 3, -1)"
    ));
    assert_eq!(engine.rows("SELECT * FROM v"), engine.rows(query), "the view differs");
}

#[test]
fn a_negative_row_does_not_take_a_subquerys_value_from_another_row() {
    let query = "SELECT i, (SELECT count(*) FROM u WHERE u.i < t.f) AS below FROM t";
    let mut engine = Engine::new(&format!(
        "CREATE TABLE t (f INT, i INT); CREATE TABLE u (i INT); CREATE MATERIALIZED VIEW v AS {query};
         INSERT INTO u VALUES (0); INSERT INTO t (f, i, _diff) VALUES (1, 3, 1), (1, 4, -1)"
    ));
    assert_eq!([engine.rows("SELECT * FROM v"), engine.rows(query)], ["3|1"; 2]);
    assert_eq!(engine.rows("INSERT INTO t VALUES (1, 4), (0, 5); SELECT * FROM v ORDER BY i"), "3|1; 5|0");
}

#[test]
fn a_negative_row_on_a_padded_side_does_not_take_a_subquerys_value() {
    let mut engine = Engine::new(
        "CREATE TABLE t (f INT, i INT); CREATE TABLE u (i INT);
         CREATE MATERIALIZED VIEW v AS SELECT i, (SELECT count(*) FROM u w WHERE w.i > t.f) FROM u LEFT JOIN t USING (i);
         INSERT INTO u VALUES (3), (4); INSERT INTO t (f, i, _diff) VALUES (1, 3, 1), (1, 4, -1)",
    );
    assert_eq!(engine.rows("SELECT * FROM v WHERE i = 3"), "3|2", "the value is missing");
}

/// The rows that the subquery is computed for are kept in a view of their own, and a query of that must agree.
#[test]
fn a_negative_row_takes_no_subquerys_value_above_any_join_or_a_window() {
    let subquery = "(SELECT count(*) FROM p WHERE p.k <= coalesce(v, 1))";
    let mut engine = Engine::new(&format!(
        "{TABLES}; INSERT INTO u (k, w, _diff) VALUES (1, 1, 1), (2, 2, 1), (3, 3, -1), (4, 4, 1);
         INSERT INTO t (k, v, _diff) VALUES (1, 1, 1), (2, 1, -1), (3, 2, 1), (4, 2, -1), (5, 2, 1), (6, 2, -1)"
    ));
    let sources = [
        "SELECT k, v FROM u LEFT JOIN t USING (k)",
        "SELECT k, v FROM u FULL JOIN t USING (k)",
        "SELECT t.k, w AS v FROM t LEFT JOIN u ON u.k > t.k",
        "SELECT k, v FROM t WHERE NOT EXISTS (SELECT FROM u WHERE u.k > t.k AND u.w <> t.v)",
        "SELECT k + sum(k) OVER (PARTITION BY v IS NULL) AS k, v FROM t",
    ];
    for (n, source) in sources.iter().enumerate() {
        let views = format!(
            "CREATE MATERIALIZED VIEW s{n} AS {source};
             CREATE MATERIALIZED VIEW v{n} AS SELECT k, v, {subquery} FROM ({source}) s"
        );
        engine.run(&views).unwrap();
        let expected = engine.rows(&format!("SELECT k, v, {subquery} FROM s{n} ORDER BY k, v"));
        assert_eq!(engine.rows(&format!("SELECT * FROM v{n} ORDER BY k, v")), expected, "{source}");
    }
}

#[test]
fn a_negative_row_does_not_take_a_match_from_another_row() {
    let mut engine = Engine::new(&format!(
        "{TABLES}; CREATE MATERIALIZED VIEW padded AS SELECT v, w FROM t LEFT JOIN u ON u.k > t.k;
         CREATE MATERIALIZED VIEW found AS SELECT v FROM t WHERE EXISTS (SELECT FROM u WHERE u.k > t.k AND w <> t.k);
         INSERT INTO u VALUES (2, 7); INSERT INTO t (k, v, _diff) VALUES (1, 3, 1), (1, 4, -1)"
    ));
    assert_eq!([engine.rows("SELECT * FROM padded"), engine.rows("SELECT * FROM found")], ["3|7", "3"]);
}

#[test]
fn dropping_signs_computes_no_column_that_the_view_would_not() {
    let mut engine = Engine::new(&format!(
        "{TABLES}; INSERT INTO t (k, v) VALUES (1, 0), (2, 3); INSERT INTO u VALUES (2, 2);
         CREATE MATERIALIZED VIEW v AS SELECT k, (SELECT count(*) FROM p WHERE p.k < w) FROM (
             SELECT *, share + 1 AS unused FROM (SELECT k, 6 / v AS share, now() AS seen FROM t) s LEFT JOIN u USING (k)
         ) s WHERE seen > TIMESTAMPTZ '1960-01-01'"
    ));
    assert_eq!(engine.rows("SELECT * FROM v ORDER BY k"), "1|0; 2|1");
}

#[test]
fn rows_cancel_whatever_they_are_sorted_by() {
    let mut engine = Engine::new(
        "CREATE TABLE t (k INT, v INT);
         INSERT INTO t (k, v, _diff) VALUES (1, 1, 2), (2, 2, 1), (1, 3, 2), (1, 4, -1), (3, 5, 1), (3, 0, -1)",
    );
    assert_eq!(engine.run("SELECT k FROM t ORDER BY v").unwrap(), [["1"], ["1"], ["2"], ["1"]]);
}

#[test]
fn truncate_cancels_negative_rows_too() {
    let mut engine = Engine::new("CREATE TABLE t (id INT); INSERT INTO t (id, _diff) VALUES (1, -2), (3, 2)");
    assert_eq!(engine.rows("TRUNCATE t; SELECT * FROM negative_rows('t')"), "");
    assert_eq!(engine.rows("INSERT INTO t VALUES (1), (2); SELECT * FROM t"), "1; 2");
}

/// Each query has a part that is computed twice, and must give what it does over a view of that part.
#[test]
fn a_part_that_is_computed_twice_cancels_the_same_rows() {
    let mut engine = Engine::new(
        "CREATE TABLE t (a INT, b INT); CREATE TABLE u (n INT); INSERT INTO u VALUES (0);
         INSERT INTO t (a, b, _diff) VALUES (1, 1, 1), (2, 1, -1), (3, 2, 1)",
    );
    let parts = [
        "SELECT b FROM t WHERE a > 0 ORDER BY b LIMIT 1",
        "SELECT b FROM (SELECT b, a + 1 AS unused FROM t ORDER BY b LIMIT 1) s",
        "SELECT b FROM t JOIN u ON a > n ORDER BY b LIMIT 1",
        "SELECT DISTINCT ON (b / 9) b FROM t WHERE a > 0 ORDER BY b / 9, b",
        "SELECT b FROM (SELECT b, row_number() OVER (ORDER BY b) AS r FROM t WHERE a > 0) s WHERE r = 1",
        "SELECT b FROM u, LATERAL (SELECT b FROM t WHERE a > n ORDER BY b LIMIT 1) s",
        "SELECT b FROM (SELECT b FROM t WHERE a > 0 ORDER BY b LIMIT 1) s LEFT JOIN u ON n = b",
        "SELECT b FROM (SELECT * FROM t WHERE a > 0 UNION ALL SELECT n, 7 FROM u) s ORDER BY b LIMIT 1",
        "SELECT b + 0 * a AS b FROM (SELECT * FROM t ORDER BY b LIMIT 1) s",
        "SELECT string_agg(b::text, '')::int AS b FROM t WHERE a > 0",
    ];
    let uses = [
        "WITH w AS (PART) SELECT b FROM w UNION ALL SELECT b FROM w",
        "SELECT b FROM (PART) w WHERE (SELECT count(*) FROM u WHERE n < b) > 0",
        "SELECT b, count(*) FROM (PART) w GROUP BY ROLLUP (b)",
        "SELECT n FROM u WHERE n + 2 NOT IN (PART)",
    ];
    for (n, part) in parts.iter().enumerate() {
        engine.run(&format!("CREATE MATERIALIZED VIEW p{n} AS {part}")).unwrap();
        for (m, around) in uses.iter().enumerate() {
            let query = around.replace("PART", part);
            engine.run(&format!("CREATE MATERIALIZED VIEW v{n}_{m} AS {query}")).unwrap();
            let mut sorted = |query: &str| engine.run(query).map(|mut rows| (rows.sort(), rows).1);
            let expected = sorted(&around.replace("PART", &format!("SELECT b FROM p{n}"))).unwrap();
            assert_eq!(sorted(&format!("SELECT * FROM v{n}_{m}")).unwrap(), expected, "a view of {query}");
            match sorted(&query) {
                Ok(rows) => assert_eq!(rows, expected, "{query}"),
                Err(error) => assert!(n > 0 && error.message.contains("count is negative"), "{query}: {error}"),
            }
        }
    }
}

/// Only one use reads `a`, without which the first two rows would cancel.
#[test]
fn all_uses_of_a_rank_see_the_same_rows() {
    let mut engine = Engine::new(
        "CREATE TABLE t (a INT, b INT); CREATE TABLE u (n INT); INSERT INTO u VALUES (0);
         INSERT INTO t (a, b, _diff) VALUES (1, 1, 1), (2, 1, -1), (3, 2, 1)",
    );
    let first = "SELECT a, b FROM t ORDER BY b FETCH FIRST ROW WITH TIES";
    for (query, expected) in [
        (format!("WITH w AS ({first}) SELECT a + b FROM w UNION ALL SELECT b + 1 FROM w"), "2; 2"),
        (format!("SELECT a, (SELECT count(*) FROM u WHERE n < b) FROM ({first}) w"), "1|1"),
    ] {
        assert_eq!(engine.rows(&query), expected, "{query}");
        let view = format!("CREATE MATERIALIZED VIEW v AS {query}; SELECT * FROM v");
        assert_eq!(engine.rows(&view), expected, "{view}");
        engine.run("DROP MATERIALIZED VIEW v").unwrap();
    }
}
