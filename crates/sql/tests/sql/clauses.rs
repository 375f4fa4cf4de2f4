//! No part of a write or of a definition is passed over. `answers/clauses.txt` has the same for queries.
//!
//! The expected rows, and every SQLSTATE but 0A000, are PostgreSQL's.

use crate::engine::Engine;

const TABLES: &str = "
    CREATE TABLE orders (id INT PRIMARY KEY, n INT); INSERT INTO orders VALUES (1, 10), (2, 20), (3, 30);
    CREATE TABLE returns (id INT, order_id INT, n INT); INSERT INTO returns VALUES (1, 1, 5)";

fn assert_refused(cases: &[(&str, &str)]) {
    let mut engine = Engine::new(TABLES);
    let wrong = cases.iter().filter_map(|(statement, sqlstate)| match engine.run(statement) {
        Err(error) if error.sqlstate.as_str() == *sqlstate => None,
        other => Some(format!("{statement}: {other:?}")),
    });
    assert_eq!(Vec::from_iter(wrong), Vec::<String>::new());
    assert_eq!(engine.rows("SELECT * FROM orders ORDER BY id"), "1|10; 2|20; 3|30");
}

#[test]
fn a_write_inside_with_is_refused_even_if_nothing_reads_it() {
    assert_refused(&[
        ("WITH logged AS (INSERT INTO returns VALUES (2)) UPDATE orders SET n = 1", "0A000"),
        ("WITH cleared AS (DELETE FROM orders) INSERT INTO orders VALUES (9)", "0A000"),
        ("WITH changed AS (UPDATE orders SET n = 5 RETURNING n) SELECT 1", "0A000"),
        ("SELECT (WITH cleared AS (DELETE FROM orders) SELECT 1)", "0A000"),
        ("CREATE VIEW v AS WITH cleared AS (DELETE FROM orders) SELECT 1", "0A000"),
        ("WITH RECURSIVE a AS (SELECT * FROM b), b AS (DELETE FROM orders) SELECT * FROM a", "0A000"),
    ]);
}

#[test]
fn a_write_resolves_names_among_all_its_tables_alike() {
    assert_refused(&[
        ("DELETE FROM orders USING returns WHERE id = order_id", "42702"),
        ("UPDATE orders SET n = n - 1 FROM returns WHERE orders.id = order_id", "42702"),
        ("DELETE FROM orders USING returns WHERE EXISTS (SELECT 1 WHERE id = 1)", "42702"),
        ("DELETE FROM orders USING orders WHERE orders.id = 1", "42712"),
        ("DELETE FROM orders USING (SELECT orders.id AS o) s WHERE o = 1", "42P01"),
        ("UPDATE orders SET returns.n = 1 FROM returns", "42703"),
        ("INSERT INTO orders (returns.id) VALUES (7)", "42703"),
    ]);
}

#[test]
fn a_clause_that_nothing_acts_on_is_refused() {
    assert_refused(&[
        ("WITH w AS (SELECT 1) DELETE FROM orders RETURNING id OFFSET 1", "42601"),
        ("DELETE FROM orders TABLESAMPLE BERNOULLI (0)", "0A000"),
        ("DELETE FROM orders WITH (nolock)", "0A000"),
        ("CREATE VIEW v AS WITH \"only\" AS (SELECT 1) SELECT * FROM ONLY orders", "0A000"),
        ("DELETE FROM orders WITH DATA", "42601"),
        ("UPDATE OR IGNORE orders SET n = 0", "0A000"),
        ("INSERT INTO orders VALUES (1, 1) FOR UPDATE", "0A000"),
        ("SELECT * FROM orders WITH ORDINALITY", "0A000"),
        ("SELECT 1 MINUS SELECT 1", "0A000"),
        ("SELECT 'a' LIKE 'a' ESCAPE 'xy'", "22025"),
        ("SELECT elsewhere.abs(1)", "42883"),
        ("CREATE TABLE t (a INT) ON COMMIT DELETE ROWS", "0A000"),
        ("CREATE TABLE t (a INT) ORDER BY a", "0A000"),
        ("CREATE TABLE t (a INT PRIMARY KEY DEFERRABLE)", "0A000"),
        ("CREATE TABLE t (a INT DEFAULT 1 DEFAULT 2)", "42601"),
        ("CREATE TABLE t (a INT NULL NOT NULL)", "42601"),
        ("CREATE TABLE t (a INT) WITH (retain = '1 hour', retain = '1 second')", "22023"),
        ("CREATE INDEX ON orders (n) INCLUDE (nothing)", "42703"),
        ("DROP TABLE orders PURGE", "0A000"),
        ("CREATE USER somebody PASSWORD NULL", "42601"),
    ]);
}

#[test]
fn a_literal_may_go_on_in_the_next_line() {
    assert_eq!(Engine::new(TABLES).rows("SELECT 'one'\n'two'"), "onetwo");
}

#[test]
fn copy_goes_the_way_that_to_or_from_says() {
    assert!(matches!(sql::parse("COPY t TO STDIN").unwrap()[..], [sql::Statement::CopyTo(_)]));
    assert!(matches!(sql::parse("COPY t FROM STDOUT").unwrap()[..], [sql::Statement::CopyFrom(_)]));
}

#[test]
fn of_rows_with_one_key_do_nothing_keeps_the_first_in_their_order() {
    let insert = "INSERT INTO orders SELECT 5, g FROM generate_series(1, 9) g ORDER BY g DESC ON CONFLICT DO NOTHING";
    assert_eq!(Engine::new(TABLES).rows(&format!("{insert}; SELECT n FROM orders WHERE id = 5")), "9");
}

#[test]
fn do_update_evaluates_its_subqueries_only_for_rows_that_it_updates() {
    let mut engine = Engine::new(TABLES);
    let insert = "INSERT INTO orders VALUES (7, 0), (1, 0), (2, 5) ON CONFLICT (id)
        DO UPDATE SET n = (SELECT 10 / excluded.n) WHERE (SELECT 1 / (excluded.id - 7) + excluded.n) > 0";
    assert_eq!(engine.rows(&format!("{insert}; SELECT * FROM orders ORDER BY id")), "1|10; 2|2; 3|30; 7|0");
}

#[test]
fn all_uses_of_a_with_query_in_a_write_see_the_same_rows() {
    let mut engine = Engine::new("CREATE TABLE jobs (id INT, token TEXT); CREATE TABLE ledger (id INT, amount INT)");
    engine.run("INSERT INTO jobs SELECT g, md5(g::text) FROM generate_series(1, 500) g").unwrap();
    for next in ["SELECT * FROM jobs LIMIT 10", "SELECT * FROM jobs ORDER BY random() LIMIT 10"] {
        let ids = "SELECT id FROM jobs WHERE token IN (SELECT token FROM next)";
        let entries = format!("SELECT id, 5 FROM next UNION ALL SELECT id, -5 FROM ({ids}) s");
        engine.run(&format!("WITH next AS ({next}) INSERT INTO ledger {entries}")).unwrap();
    }
    assert_eq!(engine.rows("SELECT count(*) FROM ledger"), "40");
    assert_eq!(engine.rows("SELECT id FROM ledger GROUP BY id HAVING sum(amount) <> 0"), "");
}

#[test]
fn a_draw_that_copies_share_differs_from_run_to_run() {
    let mut engine = Engine::new(TABLES);
    let query = "WITH r AS (SELECT random() AS x) SELECT a.x FROM r a JOIN r b USING (x) WHERE x >= 0 AND x < 1";
    assert_ne!(engine.rows(query), engine.rows(query));
}

#[test]
fn only_before_a_table_means_that_table() {
    let mut engine = Engine::new(TABLES);
    engine.run("DELETE FROM ONLY orders WHERE id = 1; UPDATE ONLY public.orders SET n = 0 WHERE id = 2").unwrap();
    assert_eq!(engine.rows("WITH \"only\" AS (SELECT 1) SELECT * FROM ONLY orders ORDER BY 1"), "2|0; 3|30");
}
