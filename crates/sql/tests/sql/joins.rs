//! Semijoins that sink, `EXISTS` with `<>`, and groups that need no count: what they keep, and that answers and errors stay.

use crate::engine::Engine;

const TABLES: &str = "CREATE TABLE orders (id INT PRIMARY KEY, parts INT NOT NULL);
    CREATE TABLE items (id INT PRIMARY KEY, of INT NOT NULL, maker BIGINT);
    CREATE TABLE flags (id INT PRIMARY KEY, is_set BOOLEAN);";
const FLAGGED: &str = "o.id IN (SELECT id FROM flags WHERE is_set)";

/// What keeps the view `v` up to date, besides tables.
fn kept(engine: &Engine) -> Vec<&'static str> {
    let plan = engine.catalog.plan();
    let ids = plan.upstream(engine.catalog.relation("v").unwrap().layout.as_ref().unwrap().arrangement);
    let mut nouns = Vec::from_iter(ids.into_iter().map(|id| plan.arrangement(id).unwrap().noun()));
    nouns.retain(|noun| *noun != "table");
    nouns.sort_unstable();
    nouns
}

#[test]
fn a_change_to_a_row_that_a_semijoin_drops_is_not_paired() {
    for join in ["orders o JOIN items i", "items i JOIN orders o", "orders o LEFT JOIN items i"] {
        let mut engine = Engine::new(&format!(
            "{TABLES} CREATE MATERIALIZED VIEW v AS SELECT sum(parts), count(maker) FROM {join} ON o.id = of WHERE {FLAGGED};
             INSERT INTO orders VALUES (1, 1), (2, 5); INSERT INTO flags VALUES (1, false), (2, true);
             INSERT INTO items SELECT g, 1 + (g = 1)::int, g FROM generate_series(1, 100000) g"
        ));
        let before = engine.work_updates();
        engine.run("UPDATE orders SET parts = 2 WHERE id = 1").unwrap();
        let work = engine.work_updates() - before;
        assert!(work < 50_000, "{join}: {work} updates");
        assert_eq!(engine.rows("SELECT * FROM v"), "5|1");
        engine.run("UPDATE flags SET is_set = NOT is_set").unwrap();
        assert_eq!(engine.rows("SELECT * FROM v"), "199998|99999");
    }
}

/// A filter of a table that is arranged already fails only on the rows that are paired in its first join.
#[test]
fn a_semijoin_does_not_move_where_a_view_would_have_other_errors() {
    let failing_flags = "o.id IN (SELECT id FROM flags WHERE 1 / id > 0)";
    for (condition, items, fails) in [
        (format!("1 / parts > 0 AND {FLAGGED}"), "(1, 0, 1)", true),
        (format!("maker / parts > 0 AND {FLAGGED}"), "(1, 0, 1)", true),
        (failing_flags.to_owned(), "(1, 7, 1)", false),
    ] {
        let mut engine = Engine::new(&format!(
            "{TABLES} CREATE MATERIALIZED VIEW v AS SELECT i.id FROM orders o JOIN items i ON o.id = of WHERE {condition};
             INSERT INTO orders VALUES (0, 0); INSERT INTO flags VALUES (0, false); INSERT INTO items VALUES {items}"
        ));
        assert_eq!(engine.run("SELECT * FROM v").is_err(), fails, "{condition}");
    }
}

#[test]
fn whether_another_value_exists_is_exact_at_the_ends_of_bigint_and_keeps_no_rows() {
    let mut engine = Engine::new(&format!(
        "{TABLES} CREATE MATERIALIZED VIEW v AS SELECT id FROM items a
             WHERE EXISTS (SELECT FROM items b WHERE b.of = a.of AND b.maker <> a.maker)"
    ));
    assert!(!kept(&engine).contains(&"ordered rows"), "{:?}", kept(&engine));
    let (least, most) = (i64::MIN.to_string(), i64::MAX.to_string());
    let next = (i64::MAX - 1).to_string();
    let values = [&least[..], &most, &next, "-1", "0", "1", "NULL"];
    let pairs = values.iter().flat_map(|first| values.iter().map(move |second| (first, second)));
    engine.run("INSERT INTO items SELECT g, 1, NULL FROM generate_series(1, 6) g").unwrap();
    // In the fourth row is the mean of the others whenever they are -1 and 1.
    for ((first, second), third) in pairs.flat_map(|pair| [(pair, "0"), (pair, "NULL")]) {
        let makers = [first, first, first, third, second, second];
        let rows = Vec::from_iter((1..).zip(makers).map(|(id, maker)| format!("({id}, 1, '{maker}')")));
        let rows = rows.join(", ").replace("'NULL'", "NULL");
        engine
            .run(&format!("INSERT INTO items VALUES {rows} ON CONFLICT (id) DO UPDATE SET maker = excluded.maker"))
            .unwrap();
        let present = Vec::from_iter(makers.into_iter().filter(|maker| *maker != "NULL"));
        let expected = if present.iter().any(|maker| *maker != present[0]) { present.len() } else { 0 };
        assert_eq!(engine.rows("SELECT count(*) FROM v"), expected.to_string(), "{makers:?}");
    }
}

#[test]
fn a_row_that_leaves_a_keys_values_various_is_not_paired_with_the_keys_rows() {
    let mut engine = Engine::new(&format!(
        "{TABLES} CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM orders o
             WHERE EXISTS (SELECT FROM items WHERE of = parts AND maker <> o.id);
         INSERT INTO orders SELECT g, 1 FROM generate_series(1, 100000) g; INSERT INTO items VALUES (1, 1, 1), (2, 1, 2)"
    ));
    let before = engine.work_updates();
    engine.run("INSERT INTO items VALUES (3, 1, 3)").unwrap();
    assert!(engine.work_updates() - before < 50_000);
    assert_eq!(engine.rows("SELECT * FROM v"), "100000");
}

#[test]
fn groups_are_counted_beside_their_extremes_only_if_rows_may_be_negative() {
    for (table, is_counted) in [("items", false), ("bag", true)] {
        let mut engine = Engine::new(&format!(
            "{TABLES} CREATE TABLE bag (id INT, of INT NOT NULL, maker BIGINT);
             CREATE MATERIALIZED VIEW v AS SELECT of, max(maker) FROM {table} GROUP BY of;
             INSERT INTO {table} VALUES (1, 1, 5), (2, 1, 7), (3, 2, NULL), (4, 3, 9); DELETE FROM {table} WHERE id IN (2, 4)"
        ));
        assert_eq!(kept(&engine).contains(&"counts and sums"), is_counted);
        assert_eq!(engine.rows("SELECT count(*), sum(of), sum(max) FROM v"), "2|3|5");
    }
}

#[test]
fn a_query_parts_many_batches_among_small_groups_and_a_large_one() {
    let mut engine = Engine::new(&format!(
        "{TABLES} INSERT INTO items SELECT g, CASE WHEN g > 30000 THEN -1 ELSE g % 10000 END, g FROM generate_series(1, 50001) g"
    ));
    // Sorted rows let the first groups be given before the last have come.
    for rows in ["items", "(SELECT * FROM items ORDER BY of LIMIT 60000) sorted"] {
        let groups = format!(
            "SELECT of, percentile_disc(0.5) WITHIN GROUP (ORDER BY maker) AS median,
                 string_agg(maker::text, ',' ORDER BY id DESC) AS makers FROM {rows} GROUP BY of"
        );
        let is_right = "CASE WHEN of = -1 THEN median = 40001 AND makers LIKE '50001,50000,%,30002,30001' AND length(makers) = 120005
            ELSE median = coalesce(nullif(of, 0), 10000) + 10000 AND makers = concat_ws(',', median + 10000, median, median - 10000) END";
        assert_eq!(engine.rows(&format!("SELECT count(*), bool_and({is_right})::int FROM ({groups}) g")), "10001|1");
    }
}

#[test]
fn a_querys_lists_in_one_order_match_item_by_item_where_rows_tie() {
    let mut engine =
        Engine::new(&format!("{TABLES} INSERT INTO items SELECT g, g % 3, g % 2 FROM generate_series(1, 30000) g"));
    // The mirrored texts sort the other way round.
    let mirror = |text: &str| format!("translate({text}, '0123456789', '9876543210')");
    for (order, rows) in [("ORDER BY maker", "items"), ("", "(SELECT * FROM items ORDER BY maker) sorted")] {
        for groups in ["", "GROUP BY of"] {
            let list = |text: &str| format!("string_agg({text}, ',' {order})");
            let (first, second) = (mirror(&list("id::text")), list(&mirror("id::text")));
            let matches = format!("SELECT {first} = {second} AS matches FROM {rows} {groups}");
            assert_eq!(engine.rows(&format!("SELECT bool_and(matches)::int FROM ({matches}) g")), "1", "{matches}");
        }
    }
}
