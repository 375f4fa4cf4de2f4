//! What writes and incoming batches may hold.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, Decimal256Array, DictionaryArray, Float64Array, Int64Array, RecordBatch, StringArray,
    TimestampNanosecondArray,
};
use arrow::datatypes::{Int8Type, i256};

use crate::engine::{Engine, cells};

const TABLE: &str = "CREATE TABLE t (n INTEGER NOT NULL, s VARCHAR(3) DEFAULT 'new', at TIMESTAMP) WITH (key = 'at')";

fn check(columns: Vec<(&str, ArrayRef)>) -> Result<String, String> {
    let checked = Engine::new(TABLE).catalog.table("t").unwrap().check(&RecordBatch::try_from_iter(columns).unwrap());
    checked.map(|signed| cells(&signed).concat().join("|")).map_err(|error| error.message)
}

fn numbers(values: &[Option<i64>]) -> ArrayRef {
    Arc::new(Int64Array::from(values.to_vec()))
}

fn nanos(values: &[i64]) -> ArrayRef {
    Arc::new(TimestampNanosecondArray::from(values.to_vec()))
}

#[test]
fn a_batch_may_hold_columns_in_any_order_and_any_type_that_loses_nothing() {
    let texts = Arc::new(DictionaryArray::<Int8Type>::from_iter(["añb"]));
    let batch = vec![
        ("_diff", numbers(&[Some(-2)])),
        ("at", nanos(&[1000])),
        ("s", texts),
        ("n", Arc::new(Float64Array::from(vec![7.0]))),
    ];
    assert_eq!(check(batch).unwrap(), "7|añb|1970-01-01 00:00:00.000001|-2");
    assert_eq!(check(vec![("n", numbers(&[Some(1)])), ("at", nanos(&[0]))]).unwrap(), "1|new|1970-01-01 00:00:00|1");
}

#[test]
fn a_bad_batch_is_refused_with_its_column_and_row() {
    let refusal = |n, at| check(vec![("n", n), ("at", at)]).unwrap_err();
    let expected = "column \"n\" of table \"t\" is INTEGER, but row 2 holds 3000000000";
    assert_eq!(refusal(numbers(&[Some(1), Some(2), Some(3_000_000_000)]), nanos(&[0; 3])), expected);
    assert!(refusal(numbers(&[Some(1), None]), nanos(&[0; 2])).contains("NOT NULL, but row 1"));
    assert!(refusal(numbers(&[Some(1)]), nanos(&[1])).contains("TIMESTAMP, but row 0"));
    assert!(refusal(Arc::new(Float64Array::from(vec![0.5])), nanos(&[0])).contains("holds 0.5"));
    assert!(refusal(Arc::new(StringArray::from(vec!["1"])), nanos(&[0])).contains("holds Utf8"));
    assert!(check(vec![("n", numbers(&[Some(1)]))]).unwrap_err().contains("lacks column \"at\""));
    assert!(check(vec![("m", numbers(&[Some(1)]))]).unwrap_err().contains("\"m\""));
}

#[test]
fn a_decimal_of_256_bits_is_rounded_like_any_other() {
    let units = |hundredths| i256::from_i128(hundredths) * i256::from_i128(10_i128.pow(36));
    let wide = Decimal256Array::from_iter_values([-2993, 150, 149].map(units)).with_precision_and_scale(76, 38);
    let wide: ArrayRef = Arc::new(wide.unwrap());
    let batch = RecordBatch::try_from_iter([("n", wide.clone()), ("f", wide)]).unwrap();
    let engine = Engine::new("CREATE TABLE w (n INTEGER, f DOUBLE PRECISION)");
    let stored = engine.catalog.table("w").unwrap().assign(&batch, None).unwrap();
    assert_eq!(cells(&stored), [["-30", "-29.93", "1"], ["2", "1.5", "1"], ["1", "1.49", "1"]]);
}

/// Programs pair what is returned with what they sent by position, as they can with PostgreSQL.
#[test]
fn on_conflict_returns_rows_in_the_order_that_they_were_given() {
    let ids = Vec::from_iter((0..300).map(|place| (place * 37 % 300).to_string()));
    let values = Vec::from_iter(ids.iter().map(|id| format!("({id}, 1)"))).join(", ");
    for (action, returns_old) in [
        ("DO UPDATE SET n = excluded.n", true),
        ("DO UPDATE SET n = (SELECT max(n) FROM u o WHERE o.id > excluded.id) WHERE u.n = 0", true),
        ("DO UPDATE SET id = excluded.id + 1000 - 1000", true),
        ("DO NOTHING", false),
    ] {
        let mut engine = Engine::new(
            "CREATE TABLE u (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO u SELECT 10 * g, 0 FROM generate_series(0, 29) g",
        );
        let returned = engine.run(&format!("INSERT INTO u VALUES {values} ON CONFLICT (id) {action} RETURNING id"));
        let expected = Vec::from_iter(ids.iter().filter(|id| returns_old || !id.ends_with('0')).cloned());
        assert_eq!(returned.unwrap().concat(), expected, "{action}");
    }
}

#[test]
fn on_conflict_may_follow_a_select_that_has_no_from() {
    let mut engine = Engine::new("CREATE TABLE u (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO u VALUES (1, 0)");
    engine.run("INSERT INTO u SELECT 1, 5 UNION SELECT 2, 6 ON CONFLICT DO NOTHING").unwrap();
    engine.run("INSERT INTO u SELECT 2, 1 ON CONFLICT (id) DO UPDATE SET n = u.n + excluded.n").unwrap();
    assert_eq!(engine.rows("SELECT * FROM u"), "1|0; 2|7");
}

#[test]
fn a_date_with_a_fourth_field_is_refused() {
    let mut engine = Engine::new("CREATE TABLE e (day DATE, at TIMESTAMPTZ)");
    for column in ["day", "at"] {
        for text in ["2024-01-02-05", "2024-01-02-10:30", "01-02-2024-05"] {
            assert!(engine.run(&format!("INSERT INTO e ({column}) VALUES ('{text}')")).is_err(), "{text}");
        }
    }
    engine.run("INSERT INTO e VALUES ('2024-01-02 -05', '2024-01-02+05')").unwrap();
    assert_eq!(engine.rows("SELECT * FROM e"), "2024-01-02|2024-01-01 19:00:00+00");
}

#[test]
fn an_insert_fills_in_defaults_and_keeps_constraints() {
    let mut engine = Engine::new(&format!("{TABLE}; CREATE TABLE d (at TIMESTAMPTZ DEFAULT now())"));
    assert_eq!(engine.rows("INSERT INTO t VALUES (1.5, DEFAULT), ('3', NULL); SELECT n, s FROM t"), "2|new; 3|NULL");
    assert_eq!(engine.rows("INSERT INTO d DEFAULT VALUES; SELECT at::date FROM d"), "2030-01-01");
    for (statement, sqlstate) in [
        ("INSERT INTO t (s) VALUES ('a')", "23502"),
        ("INSERT INTO t VALUES (1, 'long')", "22001"),
        ("INSERT INTO t VALUES (1), (3000000000)", "22003"),
        ("INSERT INTO t VALUES (true)", "42804"),
        ("INSERT INTO t VALUES (1), (2, 'a')", "42601"),
        ("UPDATE t SET n = NULL", "23502"),
    ] {
        assert!(engine.refusal(statement).starts_with(sqlstate), "{statement}");
    }
}

#[test]
fn an_update_may_move_every_primary_key_onto_the_next() {
    let mut engine = Engine::new(
        "CREATE TABLE u (v TEXT NOT NULL, id INTEGER PRIMARY KEY); INSERT INTO u SELECT g, g FROM generate_series(1, 3) g",
    );
    assert_eq!(engine.rows("UPDATE u SET id = id + 1"), "3");
    assert_eq!(
        engine.rows("INSERT INTO u (id, _diff) VALUES (3, -1); INSERT INTO u VALUES ('x', 4); SELECT * FROM u"),
        "1|2; x|4"
    );
    assert_eq!(engine.rows("DELETE FROM u USING u o WHERE o.id = u.id + 2; SELECT * FROM u"), "x|4");
}

/// The answers are PostgreSQL's.
#[test]
fn on_conflict_update_from_and_returning_change_each_row_once() {
    let mut engine = Engine::new(
        "CREATE TABLE u (id INTEGER PRIMARY KEY, n INTEGER DEFAULT 0); INSERT INTO u VALUES (1, 10), (2, 20);
         CREATE TABLE bag (id INTEGER, n INTEGER); INSERT INTO bag VALUES (1, 5), (1, 5), (9, 9)",
    );
    for (statement, returned) in [
        ("INSERT INTO u VALUES (2, 0), (3, 31), (3, 30) ON CONFLICT DO NOTHING RETURNING *", "3|31"),
        (
            "INSERT INTO u AS o VALUES (1, 1), (2, 2), (4, 4) ON CONFLICT (id) DO UPDATE SET n = o.n + excluded.n WHERE o.n < 20 RETURNING n, id",
            "11|1; 4|4",
        ),
        ("UPDATE u SET n = u.n + bag.n FROM bag WHERE bag.id = u.id RETURNING u.n * 2", "32"),
        ("UPDATE bag b SET n = u.n FROM u WHERE u.id = b.id RETURNING b.*", "1|16; 1|16"),
        ("DELETE FROM u WHERE id > 2 RETURNING n", "31; 4"),
        ("WITH w AS (SELECT 8 AS id) INSERT INTO u VALUES ((SELECT id FROM w)) RETURNING *", "8|0"),
        ("WITH w AS (SELECT 8 AS id) DELETE FROM u WHERE id IN (SELECT id FROM w)", "1"),
        ("TABLE u", "1|16; 2|20"),
        ("TRUNCATE bag; SELECT count(*) FROM bag", "0"),
    ] {
        assert_eq!(engine.rows(statement), returned, "{statement}");
    }
    let twice = "INSERT INTO u VALUES (7), (7) ON CONFLICT (id) DO UPDATE SET n = 1";
    assert!(engine.refusal(twice).starts_with("21000") && engine.prepare(twice).unwrap().needs_lock());
    assert!(engine.rows(&format!("EXPLAIN {twice}")).contains("Lookup of 1 key"));
    assert!(engine.refusal("INSERT INTO u VALUES (7) ON CONFLICT (n) DO NOTHING").starts_with("42P10"));
}
