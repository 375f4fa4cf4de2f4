//! Draws granted views and a reader's failing expressions, and shows that no answer or error depends on a hidden row.
//!
//! Two engines have the same rows that the view shows, and one also has rows that it hides. Each trap fails for just those.
//! `BARRIER_SEEDS=0..5000` runs other seeds.

use rand::prelude::*;

use crate::engine::{Engine, Rows};

const TABLES: &str = "CREATE TABLE pay (id INT PRIMARY KEY, team INT, cents INT, note TEXT, doc JSONB, price NUMERIC);
    CREATE INDEX ON pay (cents);
    CREATE TABLE open (team INT PRIMARY KEY); INSERT INTO open VALUES (1);
    CREATE TABLE own (id INT PRIMARY KEY, cents INT);
    INSERT INTO own VALUES (1, 101), (2, 102), (30, 777), (31, 777);
    INSERT INTO pay SELECT n, 1, 100 + n, n::text, '{\"team\": 1}', 1.5 FROM generate_series(1, 24) n;
    CREATE USER ann PASSWORD 'x'; GRANT CREATE ON SCHEMA public TO ann; GRANT SELECT ON own TO ann;";
/// Few, so that it never pays to leave them out of a batch.
const HIDDEN: &str =
    "INSERT INTO pay VALUES (30, 2, 777, 'secret', '{\"team\": 2}', 7.77), (31, NULL, 777, 'secret', '{}', 7.77)";

/// Each is false for the first hidden row, and most are NULL for the second.
const CONDITIONS: &[&str] = &[
    "team = 1",
    "NOT team > 1",
    "team IN (1, 5)",
    "coalesce(team, 0) = 1",
    "doc ->> 'team' = '1'",
    "team + 1 = 2",
    "lower(team::text) = '1'",
    "team::text LIKE '1%'",
    "team = 1 AND id > 0 AND id > -1 AND id > -2 AND id > -3 AND id > -4 AND id > -5 AND id > -6 AND id > -7 AND cents > 0",
    "to_timestamp(team * 1e9) < now()",
    "team IN (SELECT team FROM open)",
    "team = (SELECT max(team) FROM open)",
    "EXISTS (SELECT FROM open WHERE open.team >= pay.team)",
];
/// Each keeps the rows of `pay` for which `{}` is true.
const VIEWS: &[&str] = &[
    "SELECT * FROM pay WHERE {}",
    "SELECT * FROM pay WHERE {}",
    "SELECT * FROM (SELECT * FROM pay WHERE {}) pay WHERE id > 0",
    "SELECT pay.* FROM pay JOIN (SELECT id FROM pay WHERE {}) kept USING (id)",
    "SELECT pay.* FROM pay LEFT JOIN own USING (id) WHERE id IN (SELECT id FROM pay WHERE {})",
    "SELECT * FROM pay WHERE id NOT IN (SELECT id FROM pay EXCEPT SELECT id FROM pay WHERE {})",
    "SELECT * FROM pay WHERE id < 9 AND {} UNION ALL SELECT * FROM pay WHERE id >= 9 AND {}",
    "SELECT DISTINCT ON (id) * FROM pay WHERE {}",
    "SELECT id, team, cents, note, doc, price FROM (SELECT *, {} AS kept FROM pay) pay GROUP BY 1, 2, 3, 4, 5, 6 HAVING bool_and(kept)",
];
/// Conditions on `s`. The view computes `share`, which can fail.
const TRAPS: &[&str] = &[
    "1 / (s.cents - 777) = 0",
    "s.note::int > 0",
    "s.cents * 3000000 > 0",
    "1 / (s.price - 7.77) < 0",
    "s.share = 0",
    "(s.cents < 500 OR s.share = 0)",
    "'a' ~ CASE WHEN s.cents = 777 THEN '(' ELSE 'a' END",
    "'a' LIKE CASE WHEN s.cents = 777 THEN {pattern} ELSE 'a' END",
    "(s.note <> 'secret' OR 'a' ILIKE CASE WHEN s.id > 0 THEN {pattern} END)",
    "(s.cents < 500 OR 1 / 0 = 1)",
];
const BESIDE: &[&str] = &[
    "true",
    "true",
    "s.id > 0",
    "s.id IN (1, 30, 31)",
    "s.cents IN (101, 777)",
    "s.note <> ''",
    "s.note LIKE '%e%' IS NOT NULL",
    "s.price > 1",
];
/// `{}` is a trap.
const PROBES: &[&str] = &[
    "SELECT id FROM shown s WHERE {}",
    "SELECT count(*), sum(cents) FROM shown s WHERE {}",
    "SELECT id FROM shown s WHERE {} ORDER BY cents DESC LIMIT 3",
    "SELECT id FROM (SELECT id, {} AS holds FROM shown s) s WHERE holds",
    "SELECT {}, count(*) FROM shown s GROUP BY 1",
    "SELECT count(*) FILTER (WHERE {}) FROM shown s",
    "SELECT DISTINCT team FROM shown s WHERE id < 0 OR {}",
    "SELECT s.id FROM shown s JOIN own USING (id) WHERE {}",
    "SELECT own.id, s.id FROM own LEFT JOIN shown s ON own.cents = s.cents AND {}",
    "SELECT own.id, s.id FROM own FULL JOIN shown s ON own.id = CASE WHEN {} THEN s.id END",
    "SELECT s.id FROM shown s JOIN shown t ON s.id = t.id AND t.cents > 0 AND {}",
    "SELECT id FROM own WHERE id IN (SELECT id FROM shown s WHERE {})",
    "SELECT id FROM own WHERE NOT EXISTS (SELECT FROM shown s WHERE s.id >= own.id AND {})",
    "SELECT id, (SELECT max(s.id) FROM shown s WHERE s.cents = own.cents AND {}) FROM own",
    "SELECT id FROM shown s WHERE EXISTS (SELECT FROM own WHERE own.id >= s.id AND {})",
    "SELECT own.id, l.id FROM own, LATERAL (SELECT id FROM shown s WHERE s.id <= own.id AND {} ORDER BY id DESC LIMIT 1) l",
    "SELECT id, n FROM shown s, unnest(ARRAY[1, team]) n WHERE {}",
    "SELECT id FROM (SELECT * FROM shown UNION ALL SELECT * FROM shown) s WHERE {}",
    "SELECT id, rank() OVER (ORDER BY {}, id) FROM shown s",
    "WITH s AS (SELECT * FROM shown) SELECT id FROM s WHERE {} EXCEPT SELECT id + 5 FROM s",
    "WITH RECURSIVE r (id) AS (SELECT 29 UNION SELECT s.id FROM r JOIN shown s ON s.id = r.id + 1 WHERE {}) TABLE r",
    // The reader's own rows are read by the view's keys, if those are few.
    "SELECT own.id FROM own JOIN shown s USING (id) WHERE s.cents IN (101, 777) AND 'a' LIKE CASE WHEN own.id = 30 THEN {pattern} END",
];

/// One that is too large.
fn with_pattern(text: &str) -> String {
    text.replace("{pattern}", &format!("'{}'", "_%".repeat(20_000)))
}

fn outcome(engine: &mut Engine, text: &str) -> Result<Rows, String> {
    let mut rows = engine.run(&with_pattern(text)).map_err(|error| format!("{} {error}", error.sqlstate.as_str()))?;
    rows.sort();
    Ok(rows)
}

/// How many of the probes had an answer.
fn check(seed: u64) -> usize {
    let mut random = StdRng::seed_from_u64(seed);
    let mut draw = |choices: &[&'static str]| *choices.choose(&mut random).unwrap();
    let view = draw(VIEWS).replace("{}", &format!("({})", draw(CONDITIONS)));
    let setup = format!(
        "{TABLES} CREATE VIEW shown AS SELECT *, 1 / (cents - 777) AS share FROM ({view}) kept; GRANT SELECT ON shown TO ann"
    );
    let mut engines = [Engine::new(&setup), Engine::new(&format!("{setup}; {HIDDEN}"))];
    engines.iter_mut().for_each(|engine| engine.user = Some("ann".into()));
    let mut answered = 0;
    for _ in 0..4 {
        let query = draw(PROBES).replace("{}", &format!("({} AND {})", draw(BESIDE), draw(TRAPS)));
        let materialized = format!("CREATE MATERIALIZED VIEW m (a) AS {query}; TABLE m");
        for text in [&query, &materialized] {
            let [without, with] = engines.each_mut().map(|engine| outcome(engine, text));
            assert_eq!(without, with, "seed {seed}: {text}, where shown is {view}");
            answered += usize::from(with.is_ok());
        }
        engines.iter_mut().for_each(|engine| _ = engine.run("DROP MATERIALIZED VIEW m"));
    }
    answered
}

#[test]
fn no_answer_or_error_depends_on_a_hidden_row() {
    let seeds = std::env::var("BARRIER_SEEDS").unwrap_or_else(|_| "0..60".to_owned());
    let (first, end) = seeds.split_once("..").unwrap();
    let seeds = first.parse::<u64>().unwrap()..end.parse().unwrap();
    let answered: usize = seeds.clone().map(check).sum();
    assert!(answered >= 6 * seeds.count(), "only {answered} probes had an answer");
}

#[test]
fn each_trap_fails_for_the_hidden_rows_and_for_no_other() {
    let mut engine = Engine::new(&format!("{TABLES} {HIDDEN}"));
    for trap in TRAPS {
        let query = |rows| format!("SELECT {trap} FROM (SELECT *, 1 / (cents - 777) AS share FROM pay WHERE {rows}) s");
        assert!(outcome(&mut engine, &query("id >= 30")).is_err(), "{trap}");
        assert!(outcome(&mut engine, &query("id < 30")).is_ok(), "{trap}");
    }
}

#[test]
fn a_key_passes_a_barrier_and_a_failing_filter_still_reaches_the_owners() {
    let mut engine = Engine::new(&format!(
        "{TABLES} CREATE VIEW plain AS SELECT * FROM pay WHERE team = 1;
         CREATE VIEW joined AS SELECT pay.* FROM pay JOIN open USING (team); GRANT SELECT ON plain, joined TO ann"
    ));
    for view in ["plain", "joined"] {
        let plan = engine.rows(&format!("EXPLAIN SELECT * FROM {view} WHERE id = 1 AND 1 / cents = 0"));
        assert!(plan.contains("Lookup"), "{plan}");
        assert_eq!(plan.contains("Barrier"), view == "joined", "{plan}");
    }
    for (pattern, is_guarded) in [("1%", false), ("1_%", true)] {
        let plan = engine.rows(&format!("EXPLAIN SELECT id FROM plain WHERE note LIKE '{pattern}'"));
        assert_eq!(plan.contains("case("), is_guarded, "{plan}");
    }
}
