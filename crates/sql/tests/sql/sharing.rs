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
