//! A view that shares an arrangement does not pair the rows of it that it has no use for.

use crate::engine::Engine;

const ROWS: u64 = 6_000;

#[test]
fn a_filter_of_one_side_is_applied_before_a_shared_hot_key_is_paired() {
    let many = String::from_iter((1..=12).map(|number| format!(" AND t.a <> -{number} AND u.id + t.a <> -{number}")));
    for more in ["", &many] {
        for join in ["t JOIN u", "u JOIN t", "t LEFT JOIN u"] {
            let mut engine = Engine::new(&format!(
                "CREATE TABLE t (k INT, a INT) WITH (key = 'k');
                 CREATE TABLE u (id INT PRIMARY KEY, g INT);
                 CREATE INDEX by_g ON u (g);
                 CREATE MATERIALIZED VIEW v AS
                     SELECT count(*) FROM {join} ON t.k = u.g AND u.id % 3000 = 0 AND u.id + t.a > 0 {more};
                 INSERT INTO t SELECT 1, g FROM generate_series(1, {ROWS}) g;
                 INSERT INTO u SELECT g, 1 FROM generate_series(1, {ROWS}) g;
                 DELETE FROM t WHERE a > 1000"
            ));
            assert_eq!(engine.rows("SELECT * FROM v"), "2000");
            let work = engine.work_updates();
            assert!(work < ROWS * ROWS / 20, "{join}{more}: {work} updates");
        }
    }
}

/// The work that one more row of `u` takes, once `t` has a view for each of `conditions`.
fn work_of_one_row(conditions: impl Iterator<Item = String>) -> u64 {
    let view = |(number, condition)| {
        format!("CREATE MATERIALIZED VIEW v{number} AS SELECT t.id FROM t JOIN u USING (k) WHERE {condition};")
    };
    let mut engine = Engine::new(&format!(
        "CREATE TABLE t (id INT PRIMARY KEY, k INT NOT NULL, kind INT NOT NULL); CREATE TABLE u (k INT PRIMARY KEY);
         {} INSERT INTO t SELECT g, 1, g % 1000 FROM generate_series(1, 100000) g",
        String::from_iter(conditions.enumerate().map(view))
    ));
    let before = engine.work_updates();
    engine.run("INSERT INTO u VALUES (1)").unwrap();
    assert_eq!(engine.rows("SELECT count(*) FROM v9"), "100");
    engine.work_updates() - before
}

#[test]
fn joins_whose_filters_exclude_each_other_read_only_their_own_rows() {
    let by_value = work_of_one_row((0..10).map(|kind| format!("t.kind = {kind}")));
    let by_range = work_of_one_row((0..10).map(|kind| format!("t.kind >= {kind} AND t.kind < {}", kind + 1)));
    assert!(by_value.max(by_range) < 100_000, "{by_value} and {by_range} updates");
}

#[test]
fn extremes_of_every_summable_type_come_back_unchanged() {
    let mut engine = Engine::new(
        "CREATE TABLE t (id INT PRIMARY KEY, s SMALLINT, b BIGINT NOT NULL, n DECIMAL(38, 2), d DATE, at TIMESTAMPTZ);
         CREATE MATERIALIZED VIEW v AS SELECT min(s) AS s, min(b) AS least, max(b) AS most, max(n) AS n, min(d) AS d,
             max(d) AS last, min(at) AS at, max(at) AS latest, max(s) FILTER (WHERE id > 9) AS none FROM t;
         INSERT INTO t VALUES (1, -32768, -9223372036854775807, 1e35, '-infinity', '1969-12-31 23:59:59.5+00'),
             (2, NULL, 9223372036854775807, -0.5, '2024-02-29', 'infinity'), (3, 7, 0, NULL, NULL, NULL)",
    );
    let query =
        "SELECT min(s), min(b), max(b), max(n), min(d), max(d), min(at), max(at), max(s) FILTER (WHERE id > 9) FROM t";
    for id in 0..=3 {
        engine.run(&format!("DELETE FROM t WHERE id = {id}")).unwrap();
        assert_eq!(engine.rows("SELECT * FROM v"), engine.rows(query));
    }
}

#[test]
fn views_that_share_an_index_each_get_their_own_rows_of_one_probe() {
    let query = |kind| format!("SELECT t.id, u.n FROM t JOIN u USING (k) WHERE t.kind = {kind} AND u.n <> {kind}");
    let views = (0..8).map(|kind| format!("CREATE MATERIALIZED VIEW v{kind} AS {};", query(kind)));
    let mut engine = Engine::new(&format!(
        "CREATE TABLE t (id INT PRIMARY KEY, k INT, kind INT); CREATE TABLE u (k INT, n INT) WITH (key = 'k');
         CREATE INDEX by_k ON t (k); {} INSERT INTO t SELECT g, g % 3, g % 8 FROM generate_series(1, 200) g",
        String::from_iter(views)
    ));
    for change in
        ["INSERT INTO u VALUES (0, 2), (1, 9), (2, 5)", "UPDATE t SET kind = 7 - kind", "DELETE FROM u WHERE k = 1"]
    {
        engine.run(change).unwrap();
        for kind in 0..8 {
            let ordered = |query: String| format!("SELECT * FROM ({query}) q ORDER BY id, n");
            assert_eq!(engine.rows(&ordered(format!("SELECT * FROM v{kind}"))), engine.rows(&ordered(query(kind))));
        }
    }
}
