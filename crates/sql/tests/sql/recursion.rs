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
