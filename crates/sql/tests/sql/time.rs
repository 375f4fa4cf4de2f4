//! Views that change with time alone. Each must equal its query, in which `now()` is a plain value.

use repr::Time;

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
        "now() NOT BETWEEN at AND at + INTERVAL '1 day'",
        "at <> now() AND (day = current_date OR ms < current_tick())",
        "(at < now()) IS NULL",
        "CASE WHEN at < now() THEN id ELSE 3 END < 3",
        "at >= date_trunc('hour', now()) - INTERVAL '1 hour'",
        "date_trunc('day', at) = date_trunc('day', now())",
        "day >= date_trunc('month', current_date + 30)",
        "date_bin('2 hours', now(), '2030-01-01 01:00') > at",
        "mz_now() <= at + INTERVAL '1 hour' AND ms - 5 < mz_now()",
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
    let by_fields = "CREATE MATERIALIZED VIEW m AS SELECT id FROM e WHERE id < extract(hour FROM now())";
    assert!(engine.refusal(by_fields).starts_with("0A000"));
}

#[test]
fn views_follow_a_time_that_is_moved_by_months_through_the_ends_of_months() {
    let mut engine = Engine::new(
        "CREATE TABLE e (at TIMESTAMPTZ);
         INSERT INTO e SELECT * FROM generate_series(TIMESTAMPTZ '2030-01-27', '2030-03-03', '15 hours') UNION SELECT NULL",
    );
    let queries = [
        "SELECT at FROM e WHERE at > now() - INTERVAL '1 month'",
        "SELECT at FROM e WHERE now() + INTERVAL '1 month 2 hours' >= at",
        "SELECT at FROM e WHERE at <= current_date - INTERVAL '1 month'",
        "SELECT at, CASE WHEN at < now() THEN 'late' ELSE 'due' END, at = now() - INTERVAL '1 month' FROM e",
        "SELECT at < now() AS late, count(*) FILTER (WHERE at > now() - INTERVAL '1 day') FROM e GROUP BY 1",
    ];
    for (number, query) in queries.iter().enumerate() {
        engine.run(&format!("CREATE MATERIALIZED VIEW v{number} AS {query}")).unwrap();
    }
    for hours in [26, 56, 85].into_iter().flat_map(|day| (day * 24..(day + 7) * 24).step_by(7)) {
        engine.advance_to(Time(START.0 + hours * HOUR_MS));
        for (number, query) in queries.iter().enumerate() {
            assert_eq!(engine.rows(&format!("SELECT * FROM v{number}")), engine.rows(query), "{query} after {hours} h");
        }
    }
}

#[test]
fn views_follow_a_rows_own_allowance_through_the_ends_of_months_and_changes_of_clocks() {
    for zone in ["UTC", "Europe/Oslo"] {
        let mut engine = Engine::new(
            "CREATE TABLE e (sent TIMESTAMPTZ, allowed INTERVAL, due DATE);
             INSERT INTO e SELECT sent, allowed, sent::date
             FROM generate_series(TIMESTAMPTZ '2030-02-26', '2030-04-02', '11 hours') AS sent,
                 unnest('{0, 2 hours, 1 day, 1 mon, 1 mon 2 days -3 hours, -1 mon, NULL}'::interval[]) AS allowed",
        );
        engine.session.set_zone(sql::Zone::parse(zone).unwrap());
        let filters = [
            "sent < now() - allowed",
            "now() + allowed <= sent",
            "sent::timestamp >= localtimestamp - allowed",
            "current_date - due > 30",
            "due - current_date <= 2",
            "sent - now() < INTERVAL '5 hours'",
            "sent - now() >= allowed",
        ];
        for (number, filter) in filters.iter().enumerate() {
            engine.run(&format!("CREATE MATERIALIZED VIEW v{number} AS SELECT * FROM e WHERE {filter}")).unwrap();
        }
        for hours in (56 * 24..59 * 24).chain(86 * 24..92 * 24).step_by(5) {
            engine.advance_to(Time(START.0 + hours * HOUR_MS));
            for (number, filter) in filters.iter().enumerate() {
                let expected = engine.rows(&format!("SELECT * FROM e WHERE {filter}"));
                assert_eq!(engine.rows(&format!("SELECT * FROM v{number}")), expected, "{filter} at {hours} h, {zone}");
            }
        }
    }
}

#[test]
fn a_date_leaves_a_window_of_months_at_exactly_midnight() {
    let mut engine = Engine::new(
        "CREATE TABLE e (d DATE); INSERT INTO e VALUES ('2030-01-27'), ('2030-01-28'), ('2030-01-31'), ('2030-02-28'), (NULL);
         CREATE MATERIALIZED VIEW cut AS SELECT d FROM e WHERE d < date_trunc('month', now())::date;
         CREATE MATERIALIZED VIEW moved AS SELECT d FROM e WHERE d < (now() - INTERVAL '1 month')::date",
    );
    let (january, all) = ("2030-01-27; 2030-01-28; 2030-01-31", "2030-01-27; 2030-01-28; 2030-01-31; 2030-02-28");
    // The days from 1 January to 1 February, 28 February, 1 March, 31 March and 1 April.
    for (days, cut, moved) in [
        (31, ["", january], ["", ""]),
        (58, [january, january], ["", "2030-01-27"]),
        (59, [january, all], ["2030-01-27", january]),
        (89, [all, all], [january, january]),
        (90, [all, all], [january, all]),
    ] {
        for side in [0, 1] {
            engine.advance_to(Time(START.0 + days * 24 * HOUR_MS - 1 + side as u64));
            assert_eq!(engine.rows("SELECT * FROM cut"), cut[side], "day {days}, side {side}");
            assert_eq!(engine.rows("SELECT * FROM moved"), moved[side], "day {days}, side {side}");
        }
    }
}

#[test]
fn views_follow_dates_that_are_cut_or_moved_by_months_through_the_ends_of_months() {
    let mut engine = Engine::new(
        "CREATE TABLE e (at TIMESTAMP, d DATE, n INT);
         INSERT INTO e SELECT at, at::date, extract(hour FROM at) % 4
             FROM generate_series(TIMESTAMP '2030-01-27', '2030-03-03', '18 hours') s (at);
         INSERT INTO e VALUES (NULL, NULL, 1), ('9999-12-31', '9999-12-31', NULL), ('0001-01-01', '0001-01-01', 0)",
    );
    let tests = [
        "d < date_trunc('month', now())::date",
        "d = (now() - INTERVAL '1 month')::date",
        "d >= (now() + INTERVAL '1 month 12 hours')::date",
        "d <> date_trunc('month', current_date)::date - 1",
        "d > (current_date - INTERVAL '1 month')::date + n",
        "at <= (now() - INTERVAL '1 month')::date",
        "at > (date_trunc('week', now())::date - INTERVAL '1 month')::date + INTERVAL '6 hours'",
        "at >= date_trunc('month', now()) - INTERVAL '1 month'",
        "at > date_bin('1 day', now(), '2030-01-01 06:00') - INTERVAL '1 month'",
        "d >= now() - INTERVAL '1 month'",
        "at > current_date - INTERVAL '1 month' + INTERVAL '1 month'",
        "coalesce(at < now() AND NOT d < current_date - n, false)",
    ];
    let shown = tests.map(|test| format!("SELECT at, {test} FROM e"));
    let queries = [shown, tests.map(|test| format!("SELECT at FROM e WHERE {test}"))].concat();
    for (number, query) in queries.iter().enumerate() {
        engine.run(&format!("CREATE MATERIALIZED VIEW v{number} AS {query}")).expect(query);
    }
    for hours in [27, 30, 31, 58, 59, 87, 88, 89, 90].into_iter().flat_map(|day| [day * 24, day * 24 + 12]) {
        for time in [START.0 + hours * HOUR_MS - 1, START.0 + hours * HOUR_MS] {
            engine.advance_to(Time(time));
            for (number, query) in queries.iter().enumerate() {
                assert_eq!(engine.rows(&format!("SELECT * FROM v{number}")), engine.rows(query), "{query} at {time}");
            }
        }
    }
}

#[test]
fn a_view_may_count_by_several_windows_of_months() {
    let mut engine = Engine::new("CREATE TABLE e (at TIMESTAMP); INSERT INTO e VALUES ('2029-09-15'), ('2029-12-15')");
    for (clock, windows, counts) in [("now()", 6, "1|1|1|2|2|2"), ("current_date", 12, "1|1|1|2|2|2|2|2|2|2|2|2")] {
        let count = |months| format!("count(*) FILTER (WHERE at > {clock} - INTERVAL '{months} months') AS c{months}");
        let outputs = Vec::from_iter((1..=windows).map(count)).join(", ");
        let view = format!("CREATE MATERIALIZED VIEW v{windows} AS SELECT {outputs} FROM e");
        assert_eq!(engine.rows(&format!("{view}; SELECT * FROM v{windows}")), counts);
    }
}

#[test]
fn a_view_may_require_many_comparisons_with_the_time_at_once() {
    let mut engine = Engine::new("CREATE TABLE e (n INT, d DATE); INSERT INTO e VALUES (1, '2029-12-25'), (2, NULL)");
    let all = Vec::from_iter((1..=10).map(|days| format!("d + {} < current_date", days * 11 % 23))).join(" AND ");
    engine.run(&format!("CREATE MATERIALIZED VIEW shown AS SELECT n, coalesce({all}, false) FROM e")).unwrap();
    engine.run(&format!("CREATE MATERIALIZED VIEW kept AS SELECT n FROM e WHERE {all}")).unwrap();
    // The most that is added is 22 days, which gives 16 January.
    for (after_ms, shown, kept) in [(16 * 24 * HOUR_MS - 1, "1|f; 2|f", ""), (16 * 24 * HOUR_MS, "1|t; 2|f", "1")] {
        engine.advance_to(Time(START.0 + after_ms));
        assert_eq!(engine.rows("SELECT * FROM shown"), shown);
        assert_eq!(engine.rows("SELECT * FROM kept"), kept);
    }
}
