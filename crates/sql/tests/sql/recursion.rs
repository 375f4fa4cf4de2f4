//! What recursions do that PostgreSQL's recorded answers can't show.

use crate::engine::Engine;

#[test]
fn a_limit_ends_a_recursion_that_would_not_end() {
    let mut engine = Engine::new("CREATE TABLE lanes (src INT, dst INT); INSERT INTO lanes VALUES (0, 1), (1, 0)");
    let doubling = "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n * 2 FROM r)";
    // The next level would overflow.
    assert_eq!(engine.rows(&format!("{doubling} SELECT max(n) FROM (SELECT n FROM r LIMIT 31) first")), "1073741824");
    let circling = "WITH RECURSIVE r (n) AS (SELECT 0 UNION ALL SELECT dst FROM r JOIN lanes ON src = n)";
    assert_eq!(engine.rows(&format!("{circling} SELECT n FROM r WHERE n > 0 LIMIT 3")), "1; 1; 1");
}

#[test]
fn a_change_to_a_cyclic_graph_costs_what_it_changes() {
    let work_of_a_change = |depots: usize| {
        let mut engine = Engine::new(&format!(
            "CREATE TABLE lanes (src INT, dst INT) WITH (key = 'src');
             INSERT INTO lanes SELECT n, (2 * n + m) % {depots} FROM generate_series(0, {depots} - 1) n, generate_series(0, 1) m;
             INSERT INTO lanes VALUES (5, -1), (-1, -2), (-2, -1), (-2, 5);
             CREATE MATERIALIZED VIEW v AS
                 WITH RECURSIVE r (n) AS (SELECT 0 UNION SELECT dst FROM r JOIN lanes ON src = n) SELECT * FROM r"
        ));
        assert_eq!(engine.rows("SELECT count(*) FROM v"), (depots + 2).to_string());
        let before = engine.work_updates();
        engine.run("INSERT INTO lanes (src, dst, _diff) VALUES (5, -1, -1)").unwrap();
        assert_eq!(engine.rows("SELECT count(*) FROM v"), depots.to_string());
        engine.work_updates() - before
    };
    // All the depots are one strongly connected component.
    let (small, large) = (work_of_a_change(1 << 8), work_of_a_change(1 << 16));
    assert!(large <= 2 * small, "{small} and {large}");
}

#[test]
fn the_forms_that_are_not_supported_are_refused_by_name() {
    let mut engine = Engine::new("CREATE TABLE t (n INT)");
    let with = "WITH RECURSIVE r (a, b) AS (SELECT 1, 1 UNION SELECT b, a FROM r)";
    for (statement, name) in [
        (format!("{with} SEARCH DEPTH FIRST BY a SET place SELECT * FROM r"), "SEARCH"),
        (format!("{with} CYCLE a, b SET is_cycle USING path SELECT * FROM r"), "CYCLE"),
        ("CREATE RECURSIVE VIEW r (n) AS SELECT 1".to_owned(), "RECURSIVE VIEW"),
    ] {
        let refusal = engine.refusal(&statement);
        assert!(refusal.starts_with("0A000") && refusal.contains(name), "{refusal}");
    }
    assert_eq!(engine.rows(&format!("{with} SELECT (a) cycle, b FROM r")), "1|1");
}

#[test]
fn the_numbers_in_an_array_may_gain_digits() {
    let query = "WITH RECURSIVE r (n, costs) AS (
        SELECT 1, ARRAY[1.5] UNION ALL SELECT n + 1, costs || n * 10.25 FROM r WHERE n < 3) SELECT n, costs::text FROM r";
    let mut engine = Engine::new(&format!("CREATE MATERIALIZED VIEW v AS {query}"));
    for query in [query, "SELECT * FROM v"] {
        assert_eq!(engine.rows(query), "1|{1.5}; 2|{1.5,10.25}; 3|{1.5,10.25,20.50}");
    }
}

#[test]
fn a_left_join_that_a_view_cannot_keep_is_refused_by_name() {
    let mut engine = Engine::new("CREATE TABLE lanes (src INT, dst INT)");
    let view = |on: &str| {
        let step = format!("SELECT dst FROM r LEFT JOIN lanes ON src = n AND {on}");
        format!("CREATE MATERIALIZED VIEW v AS WITH RECURSIVE r (n) AS (SELECT 0 UNION {step}) SELECT * FROM r")
    };
    let refusal = engine.refusal(&view("dst > n"));
    assert!(refusal.starts_with("0A000") && refusal.contains("LEFT JOIN"), "{refusal}");
    engine.run(&view("dst > 0 AND n < 9")).unwrap();
}
