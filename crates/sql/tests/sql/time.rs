//! Views that change with time alone. Each must equal its query, in which `now()` is a plain value.

use trace::Time;

use crate::engine::{Engine, START};

const HOUR_MS: u64 = 3_600_000;

#[test]
fn a_row_becomes_late_at_exactly_the_first_tick_after_its_time() {
    let mut engine = Engine::new(
        "CREATE TABLE p (id INTEGER, due TIMESTAMPTZ); INSERT INTO p VALUES (1, '2030-01-01 00:00:01'), (2, NULL);
         CREATE MATERIALIZED VIEW late AS SELECT id FROM p WHERE due < now()",
    );
    for (after_ms, rows) in [(999, ""), (1000, ""), (1001, "1")] {
        engine.advance_to(Time(START.0 + after_ms));
        assert_eq!(engine.rows("SELECT * FROM late"), rows);
        assert_eq!(engine.rows("SELECT current_tick()"), (START.0 + after_ms).to_string());
    }
}

#[test]
fn filters_on_the_time_equal_their_queries_on_both_sides_of_every_bound() {
    let mut engine = Engine::new(&format!(
        "CREATE TABLE e (id INTEGER, at TIMESTAMP, day DATE, ms BIGINT);
         INSERT INTO e VALUES (1, '2030-01-01 01:00:00', '2030-01-02', {}), (2, '2030-01-01 01:00:00.0005', '2030-01-01', -5),
             (3, NULL, NULL, NULL), (4, '1900-01-01', '9999-12-31', {})",
        START.0 + HOUR_MS,
        i64::MAX
    ));
    let filters = [
        "at <= now()",
        "now() > at",
        "NOT (now() < at)",
        "at = now()",
        "at > now() - INTERVAL '1 hour'",
        "now() BETWEEN at AND at + INTERVAL '1 day'",
        "now() - at >= INTERVAL '1 hour'",
        "day = current_date",
        "day < current_date + 1",
        "current_date > at",
        "current_tick() >= ms",
        "current_tick() - 3600000 < ms",
        "current_tick() / 1000 > ms / 1000",
        "extract(epoch FROM now()) * 1000 > ms",
        "at IS NULL OR at > now()",
        "at < now() AND day > current_date AND ms < current_tick()",
        "now() > '2030-01-01 02:00'",
        "NOT EXISTS (SELECT 1 FROM e o WHERE o.id = e.id + 1 AND o.at < now())",
    ];
    for (number, filter) in filters.iter().enumerate() {
        engine.run(&format!("CREATE MATERIALIZED VIEW v{number} AS SELECT id FROM e WHERE {filter}")).unwrap();
    }
    for after_ms in [1, 2, 24, 25, 48].into_iter().flat_map(|hours| [0, 1, 2, 1001].map(|ms| hours * HOUR_MS - 1 + ms))
    {
        engine.advance_to(Time(START.0 + after_ms));
        for (number, filter) in filters.iter().enumerate() {
            let expected = engine.rows(&format!("SELECT id FROM e WHERE {filter}"));
            assert_eq!(engine.rows(&format!("SELECT * FROM v{number}")), expected, "{filter} after {after_ms} ms");
        }
    }
    let by_months = "CREATE MATERIALIZED VIEW m AS SELECT id FROM e WHERE at < now() - INTERVAL '1 month'";
    assert!(engine.refusal(by_months).starts_with("0A000"));
}
