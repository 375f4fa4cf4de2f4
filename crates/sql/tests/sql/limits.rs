//! Statements that are long, deep or slow. They are answered or refused, on a test's small stack, and never crash.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use repr::Time;
use sql::budget::Budget;
use sql::{Catalog, Error, SqlState, Statement};

use crate::engine::Engine;

const TABLE: &str = "CREATE TABLE t (a INT, b INT); INSERT INTO t VALUES (1, 0), (7, 2), (5000, 1), (NULL, 3)";

fn listed(count: usize, between: &str, item: impl Fn(usize) -> String) -> String {
    Vec::from_iter((0..count).map(item)).join(between)
}

/// The values of `a` that pass `condition`, which must be the same in a query and in a view.
fn passing(engine: &mut Engine, condition: &str) -> String {
    let query = format!("SELECT a FROM t WHERE {condition}");
    let rows = engine.rows(&query);
    assert_eq!(engine.rows(&format!("CREATE MATERIALIZED VIEW v AS {query}; SELECT * FROM v")), rows);
    engine.run("DROP MATERIALIZED VIEW v").unwrap();
    rows
}

#[test]
fn long_lists_and_many_conditions_are_answered() {
    let mut engine = Engine::new(TABLE);
    let numbers = listed(5000, ",", |n| n.to_string());
    assert_eq!(passing(&mut engine, &format!("a > ALL (ARRAY[{numbers}])")), "5000");
    assert_eq!(passing(&mut engine, &format!("a < ANY ('{{{numbers}}}')")), "1; 7");
    assert_eq!(passing(&mut engine, &format!("a NOT IN ({numbers})")), "5000");
    assert_eq!(passing(&mut engine, &format!("(a, b) IN ({})", listed(2000, ",", |n| format!("({n}, 2)")))), "7");
    assert_eq!(passing(&mut engine, &listed(3000, " AND ", |n| format!("a <> {n}"))), "5000");
    assert_eq!(passing(&mut engine, &listed(1500, " OR ", |n| format!("a BETWEEN {n} AND {n} AND b > 0"))), "7");
}

#[test]
fn conditions_nested_by_turns_are_answered_and_spare_the_rows_that_would_fail() {
    let mut engine = Engine::new(TABLE);
    for pairs in [7, 80] {
        let opening = listed(pairs, "", |n| format!("a = {} OR (b <> 0 AND (", 5000 + n));
        assert_eq!(passing(&mut engine, &format!("{opening}14 / b = a{}", "))".repeat(pairs))), "5000; 7");
    }
    let coalesced = format!("{}a{}", "coalesce(".repeat(60), ", 1 / b)".repeat(60));
    assert_eq!(passing(&mut engine, &format!("{coalesced} < 2")), "1; NULL");
}

#[test]
fn conditions_that_gather_through_plain_views_make_a_shallow_plan() {
    let mut engine = Engine::new(&format!("{TABLE}; CREATE VIEW v0 AS SELECT * FROM t"));
    for level in 0..25 {
        let conditions = listed(200, " AND ", |n| format!("a <> {}", 200 * level + n));
        engine.run(&format!("CREATE VIEW v{} AS SELECT * FROM v{level} WHERE {conditions}", level + 1)).unwrap();
    }
    assert_eq!(engine.rows("CREATE MATERIALIZED VIEW v AS SELECT a FROM v25; SELECT * FROM v"), "5000");
}

#[test]
fn what_is_small_as_text_and_huge_as_a_plan_is_refused() {
    let mut engine = Engine::new(TABLE);
    let through = |levels, level: &str| (0..levels).fold("t".to_owned(), |below, _| level.replace("{}", &below));
    for query in [
        format!("SELECT num_nulls({}) FROM t", listed(50_000, ",", |_| "a".to_owned())),
        format!("SELECT * FROM {} WHERE a > 0", through(40, "(SELECT a + a AS a FROM {} GROUP BY a + a) s")),
        format!("SELECT 1 FROM t WHERE {}", listed(5000, " + ", |_| "CASE WHEN a > 0 AND b > 0 THEN 1 END".to_owned())),
        format!("SELECT a{} FROM t", " BETWEEN true AND true".repeat(50_000)),
        format!("SELECT a{} FROM t", " + and".repeat(50_000)),
        format!("SELECT a{} FROM t", " OPERATOR(+) and".repeat(50_000)),
    ] {
        assert!(engine.refusal(&query).starts_with("54000"), "{}", &query[..60]);
    }
}

fn has_too_long_a_chain(text: &str) -> bool {
    sql::parse(text).is_err_and(|error| error.to_string().contains("too long a chain"))
}

#[test]
fn a_chain_is_refused_whatever_seems_to_end_it() {
    let sum = " + a".repeat(200);
    let tests = " ISNULL".repeat(200);
    for (start, link, end) in [
        ("SELECT a", format!("{sum} + f() OVER and"), ""),
        ("SELECT CASE WHEN true THEN a", format!("{sum} + f() OVER when"), " END"),
        ("SELECT 1 FROM t CONNECT BY a", format!("{sum} + PRIOR or"), ""),
        ("SELECT a", format!("{sum} + t.union"), ""),
        ("SELECT a", format!("{tests} OPERATOR(+) union"), ""),
        ("SELECT a", format!("{tests} OPERATOR()) and"), " AND true"),
        ("SELECT a", format!("{tests} OPERATOR(]) or"), " AND true"),
        ("SELECT 1 FROM t", " UNPIVOT (a FOR b IN (c)) and".repeat(10), ""),
        ("SELECT 1 FROM t", " PIVOT (sum(a) FOR b IN (1)) AS or".repeat(10), ""),
        ("SELECT 1, 2", " MINUS SELECT 1, 2".repeat(10), ""),
        ("SELECT a::INT", "[][1]".repeat(100), ""),
    ] {
        assert!(has_too_long_a_chain(&format!("{start}{}{end}", link.repeat(300))), "{link}");
    }
    assert!(sql::parse(&format!("SELECT 1{}", " AS OF 1".repeat(100_000))).is_err());
    assert!(sql::parse(&format!("{}SELECT 1", "EXPLAIN VERBOSE ".repeat(100_000))).is_err());
    assert!(sql::parse(&listed(40, " UNION ", |_| format!("SELECT a{sum}"))).is_ok());
}

#[test]
fn chains_that_are_short_enough_by_themselves_count_together() {
    let sum = " + a".repeat(100);
    for around in
        ["({})", "f(1, {}, 2)", "(SELECT 1 FROM t JOIN u ON {})", "CASE WHEN b THEN {} WHEN c THEN 1 END", "(b OR {})"]
    {
        let nested = |levels| (0..levels).fold("a".to_owned(), |below, _| around.replace("{}", &below) + &sum);
        assert!(sql::parse(&format!("SELECT {}", nested(5))).is_ok(), "{around}");
        assert!(has_too_long_a_chain(&format!("SELECT {}", nested(50))), "{around}");
    }
}

/// JDBC's `getUDTs` has an arm for each type.
#[test]
fn the_arms_of_a_case_are_no_chain() {
    let mut engine = Engine::new("CREATE TABLE t (a INT); INSERT INTO t VALUES (699)");
    let case = |arms| format!("CASE {} END", listed(arms, " ", |n| format!("WHEN t.a = {n} THEN {n} + 1")));
    assert_eq!(engine.rows(&format!("SELECT {} FROM t", case(700))), "700");
    assert_eq!(engine.rows(&format!("SELECT {} FROM t", case(5000))), "700");
    assert_eq!(
        engine.rows(&format!("CREATE MATERIALIZED VIEW v AS SELECT {} FROM t; SELECT * FROM v", case(700))),
        "700"
    );
    let chain = " + a".repeat(600);
    for too_deep in [
        format!("CASE WHEN true THEN a{chain} WHEN false THEN 1 END{chain}"),
        format!("a + CASE WHEN true THEN 1 WHEN false THEN a{chain} END{chain}"),
        format!("CASE WHEN true THEN a{} END", format!("{} OPERATOR(+) when", " ISNULL".repeat(600)).repeat(100)),
    ] {
        assert_eq!(sql::parse(&format!("SELECT {too_deep} FROM t")).unwrap_err().sqlstate.as_str(), "54000");
    }
}

#[test]
fn a_view_whose_flows_multiply_at_each_level_is_refused() {
    let mut engine = Engine::new(TABLE);
    let through = |levels, level: &str| (0..levels).fold("t".to_owned(), |below, _| level.replace("{}", &below));
    for level in [
        "(SELECT a + n AS a FROM {}, (VALUES (1), (2), (3), (4)) v (n)) s",
        "(SELECT s.a FROM {} LEFT JOIN (SELECT 1 AS n) v ON s.a > n) s",
    ] {
        let view = |levels| {
            format!(
                "CREATE MATERIALIZED VIEW v AS SELECT a FROM {}",
                through(levels, level).replacen("FROM t", "FROM t s", 1)
            )
        };
        assert!(engine.refusal(&view(60)).starts_with("54000"), "{level}");
        engine.run(&format!("{}; DROP MATERIALIZED VIEW v", view(3))).unwrap();
    }
}

#[test]
fn patterns_that_would_take_too_much_are_refused_and_simple_ones_search_long_texts() {
    let mut engine = Engine::new("CREATE TABLE w (s TEXT); INSERT INTO w VALUES (repeat('ab cd ', 500000))");
    for pattern in [r"repeat('\p{L}', 30000)", r"repeat('[\S]', 5000)", r"repeat('(\w{20})', 9)", "'(a{1000}){1000}'"] {
        assert!(engine.refusal(&format!("SELECT 'x' ~* {pattern}")).starts_with("2201B"), "{pattern}");
    }
    for slow in ["regexp_count(s, '.*x|a')", "btrim(s, repeat('x', 100000) || 'ab cd')"] {
        assert!(engine.refusal(&format!("SELECT {slow} FROM w")).starts_with("54000"), "{slow}");
    }
    let quick = r"regexp_count(s, '\s+'), s ~ '[a-z]{20}x', s LIKE '%c_________cd %', substring(s, '(c)d $'),
        left(regexp_replace(s, '(\w)(\w)', '\2\1', 'g'), 8)";
    assert_eq!(engine.rows(&format!("SELECT {quick} FROM w")), "1000000|f|f|c|ba dc ba");
}

#[test]
fn a_row_that_takes_a_view_too_much_text_fails_alone_until_it_is_retracted() {
    let mut engine = Engine::new(
        "CREATE TABLE w (n INT); INSERT INTO w SELECT generate_series(1, 100);
         CREATE MATERIALIZED VIEW v AS
         SELECT max(length(greatest(repeat('a', n), repeat('b', n), repeat('c', n)))) FROM w;
         INSERT INTO w VALUES (15000000), (5000000), (6000000), (7000000)",
    );
    assert!(engine.refusal("SELECT * FROM v").starts_with("54000"));
    assert_eq!(engine.rows("DELETE FROM w WHERE n = 15000000; SELECT * FROM v"), "7000000");
}

#[test]
fn work_that_is_no_longer_wanted_stops_wherever_it_is() {
    let mut engine = Engine::new(TABLE);
    let backtracking = format!("SELECT * FROM {}", "((SELECT * FROM ".repeat(60));
    for endless in [
        &backtracking,
        r"SELECT count(regexp_replace('a', '\w{0,20}' || g, '')) FROM generate_series(1, 100000000) g",
        "SELECT count(*) FROM generate_series(1, 1000000) a, generate_series(1, 100000000000) b",
    ] {
        let asked = Arc::new(AtomicUsize::new(0));
        let budget = Budget::new(move || match asked.fetch_add(1, Ordering::Relaxed) {
            ..3 => Ok(()),
            _ => Err(Error::new(SqlState::QUERY_CANCELED, "stopped")),
        });
        assert_eq!(budget.run(|| engine.refusal(endless)), "57014 stopped");
    }
}

#[test]
fn parsing_can_be_stopped_at_each_link_of_a_chain() {
    // Each link walks all that is below it, which may be megabytes. Here time slices are made to end instead.
    let outlast_a_slice = || std::thread::sleep(std::time::Duration::from_millis(11));
    for link in [" ISNULL", " !", " + 1", "::INT"] {
        let asked = AtomicUsize::new(0);
        let budget = Budget::new(move || {
            outlast_a_slice();
            match asked.fetch_add(1, Ordering::Relaxed) {
                ..20 => Ok(()),
                _ => Err(Error::new(SqlState::QUERY_CANCELED, "stopped")),
            }
        });
        let outcome = budget.run(|| {
            outlast_a_slice();
            sql::parse(&format!("SELECT (SELECT 1 FROM t, t){}", link.repeat(30)))
        });
        assert_eq!(outcome.err().map(|error| error.sqlstate), Some(SqlState::QUERY_CANCELED), "{link}");
    }
}

#[test]
fn explain_of_a_long_chain_of_views_stops_when_it_is_no_longer_wanted() {
    let mut catalog = Engine::new("CREATE TABLE v0 (a INT)").catalog;
    let parsed = |text: &str| sql::parse(text).unwrap().remove(0);
    for n in 0..300 {
        let text = format!("CREATE MATERIALIZED VIEW v{} AS SELECT a FROM v{n}", n + 1);
        let Statement::Alter(create) = parsed(&text) else { panic!("{text}") };
        catalog = catalog.alter(&create).unwrap().catalog.unwrap().into();
    }
    let subject = parsed("SUBSCRIBE v300");
    let asked = AtomicUsize::new(0);
    let budget = Budget::new(move || match asked.fetch_add(1, Ordering::Relaxed) {
        ..3 => Ok(()),
        _ => Err(Error::new(SqlState::QUERY_CANCELED, "stopped")),
    });
    let outcome = budget.run(|| catalog.explain(&subject, &sql::Session::default(), &Default::default()));
    assert_eq!(outcome.err().map(|error| error.sqlstate), Some(SqlState::QUERY_CANCELED));
}

#[test]
fn a_chain_of_over_a_thousand_levels_is_refused_but_one_that_was_saved_still_loads() {
    let mut catalog = Engine::new("CREATE TABLE v0 (a INT)").catalog;
    let alter = |catalog: &Catalog, text: &str| {
        let Statement::Alter(statement) = sql::parse(text).unwrap().remove(0) else { panic!("{text}") };
        catalog.alter(&statement).map(|altered| altered.catalog.unwrap())
    };
    for n in 0..100 {
        let groups = |below, _| format!("(SELECT count(*) AS a FROM {below} GROUP BY a) s");
        let ten_levels = (0..9).fold(format!("v{n}"), groups);
        let text = format!("CREATE MATERIALIZED VIEW v{} AS SELECT a FROM {ten_levels}", n + 1);
        catalog = alter(&catalog, &text).unwrap().into();
    }
    let one_more = "CREATE MATERIALIZED VIEW w AS SELECT a + 1 AS a FROM v100";
    assert_eq!(alter(&catalog, one_more).err().map(|error| error.sqlstate), Some(SqlState::LIMIT_EXCEEDED));

    // An entry such as earlier versions could save.
    let saved = alter(&catalog, &one_more.replace("v100", "v99")).unwrap().entries_since(&catalog);
    let saved = saved.into_iter().map(|(name, bytes)| (name, String::from_utf8(bytes.unwrap().into()).unwrap()));
    let saved = Vec::from_iter(saved.map(|(name, text)| (name, text.replace("FROM v99", "FROM v100"))));
    let entries = saved.iter().map(|(name, text)| (name.as_str(), Some((Time(1), text.as_bytes()))));
    let loaded = catalog.with_entries(entries, |_| false).unwrap();
    let arrangement = loaded.relation("w").unwrap().layout.as_ref().unwrap().arrangement;
    assert_eq!(loaded.plan().arrangement(arrangement).unwrap().stage, 1001);
    alter(&loaded, "CREATE MATERIALIZED VIEW beside AS SELECT a + 1 AS a FROM v1").unwrap();
}

#[test]
fn a_view_may_join_as_many_tables_as_a_query() {
    let each = |from: usize, part: &dyn Fn(usize) -> String, separator: &str| {
        Vec::from_iter((from..64).map(part)).join(separator)
    };
    let table =
        |n| format!("CREATE TABLE t{n} (a INT PRIMARY KEY, b INT, x TEXT); INSERT INTO t{n} VALUES (1, 1, '{n}')");
    let outputs = each(0, &|n| format!("t{n}.a AS a{n}, t{n}.b AS b{n}, t{n}.x AS x{n}"), ", ");
    for joins in [
        each(1, &|n| format!("JOIN t{n} ON t{}.b = t{n}.a", n - 1), " "),
        each(1, &|n| format!("JOIN t{n} ON t0.b = t{n}.a"), " "),
        each(1, &|n| format!("JOIN t{n} ON t{}.b = t{n}.b", n / 2), " "),
        each(1, &|n| format!("LEFT JOIN t{n} ON t{}.b = t{n}.a", n - 1), " "),
    ] {
        let mut engine = Engine::new(&each(0, &table, "; "));
        engine.rows(&format!("CREATE MATERIALIZED VIEW v AS SELECT {outputs} FROM t0 {joins}"));
        assert_eq!(engine.rows("SELECT * FROM v"), each(0, &|n| format!("1|1|{n}"), "|"));
    }
}

#[test]
fn the_columns_of_large_enums_have_a_limit() {
    let labels = listed(5000, ",", |n| format!("'{n:040}'"));
    let columns = listed(10, ",", |n| format!("c{n} code"));
    let mut engine = Engine::new(&format!("CREATE TYPE code AS ENUM ({labels})"));
    let outcomes = (0..20).map(|n| engine.run(&format!("CREATE TABLE t{n} ({columns})")).map(drop));
    assert_eq!(outcomes.take_while(Result::is_ok).count(), 15);
    assert!(engine.refusal("CREATE VIEW v AS SELECT * FROM t0").contains("too many columns of large enums"));
    engine.run("DROP TABLE t1; CREATE VIEW v AS SELECT * FROM t0; ALTER TYPE code ADD VALUE 'one more'").unwrap();
}
