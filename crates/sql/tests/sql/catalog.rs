//! Creating, sharing, dropping and refusing.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{Int32Array, RecordBatch};
use repr::{ArrangementId, RelationId};
use sql::{Catalog, Change, Deferred, Rights, SqlState, Statement, User};

use crate::engine::Engine;

const TABLES: &str = "
    CREATE TABLE parcels (id BIGINT NOT NULL, route INTEGER NOT NULL, status SMALLINT NOT NULL, cents BIGINT NOT NULL,
        note TEXT) WITH (key = 'id');
    CREATE TABLE routes (route INTEGER NOT NULL, eta BIGINT NOT NULL) WITH (key = 'route', retain = '1 minute');";

fn arrangements(catalog: &Catalog) -> BTreeSet<ArrangementId> {
    catalog.plan().arrangements().map(|(id, _)| id).collect()
}

fn upstream(catalog: &Catalog, view: &str) -> Vec<ArrangementId> {
    catalog.plan().upstream(catalog.relation(view).unwrap().layout.as_ref().unwrap().arrangement)
}

/// How many arrangements `statement` adds.
fn cost(engine: &mut Engine, statement: &str) -> usize {
    let before = arrangements(&engine.catalog).len();
    engine.run(statement).unwrap();
    arrangements(&engine.catalog).len() - before
}

fn join(name: &str, outputs: &str, filter: &str) -> String {
    format!("CREATE MATERIALIZED VIEW {name} AS SELECT {outputs} FROM parcels JOIN routes USING (route) WHERE {filter}")
}

#[test]
fn a_view_of_counts_and_sums_is_one_arrangement() {
    let view = "CREATE MATERIALIZED VIEW v AS SELECT sum(cents), route, count(*) FROM parcels WHERE status <> 4 GROUP BY route";
    assert_eq!(cost(&mut Engine::new(TABLES), view), 1);
}

#[test]
fn a_join_uses_a_tables_own_key_and_arranges_only_the_columns_that_it_needs() {
    let mut engine = Engine::new(TABLES);
    assert_eq!(cost(&mut engine, &join("v", "id, route, eta - cents AS late", "status <> 4 AND eta > cents")), 2);
    let (plan, ids) = (engine.catalog.plan(), upstream(&engine.catalog, "v"));
    let input = ids[1..].iter().filter_map(|&id| plan.arrangement(id)).find(|each| each.stage == 1).unwrap();
    assert_eq!((input.schema.key().len(), input.schema.value().len()), (1, 2));
    assert_eq!(engine.catalog.relation("v").unwrap().layout.as_ref().unwrap().key, [1], "it stays where the join is");
}

#[test]
fn any_number_of_joins_on_one_key_keep_at_most_three_copies_of_their_input() {
    let mut engine = Engine::new(TABLES);
    engine.run("INSERT INTO parcels VALUES (1, 7, 1, 10, 'a'), (2, 7, 2, 20, 'b'), (3, 7, 4, 30, 'c'); INSERT INTO routes VALUES (7, 0)").unwrap();
    assert_eq!(cost(&mut engine, &join("first", "id, cents", "status <> 4")), 2);
    assert_eq!(cost(&mut engine, &join("narrower", "id", "cents > 10 AND status <> 4")), 1);
    assert_eq!(cost(&mut engine, &join("wider", "note", "status = 4")), 2);
    assert_eq!(cost(&mut engine, &join("other", "status, eta", "note < 'b'")), 2);
    assert_eq!(cost(&mut engine, &join("last", "id, status, cents, note", "cents < 20")), 1);
    let answers = ["narrower", "wider", "other", "last"].map(|view| engine.rows(&format!("SELECT * FROM {view}")));
    assert_eq!(answers, ["2", "c", "1|0", "1|1|10|a"]);
}

/// Each of these ranges counts half, though it may have every row, and no view can use an earlier one's.
#[test]
fn joins_of_ever_wider_ranges_keep_at_most_three_copies_of_their_input() {
    let mut engine = Engine::new(TABLES);
    let view = |number| join(&format!("v{number}"), "id, status, cents, note", &format!("cents < {number}"));
    let copies = Vec::from_iter((0..20).map(|number| cost(&mut engine, &view(number)) - 1));
    assert!(copies.iter().sum::<usize>() <= 3 && copies[0] == 1, "{copies:?}");
}

#[test]
fn a_view_keeps_its_arrangements_when_what_it_shared_them_with_is_dropped() {
    let mut engine = Engine::new(&format!("{TABLES} {}", join("older", "id", "status = 1")));
    let older = upstream(&engine.catalog, "older");
    assert_eq!(cost(&mut engine, "CREATE INDEX by_route ON parcels (route)"), 1);
    assert_eq!(cost(&mut engine, &join("newer", "note", "status = 2")), 1);
    let newer = upstream(&engine.catalog, "newer");
    engine.run("DROP INDEX by_route").unwrap();
    assert_eq!((upstream(&engine.catalog, "older"), upstream(&engine.catalog, "newer")), (older, newer));
    engine.run("DROP MATERIALIZED VIEW older, newer").unwrap();
    assert_eq!(arrangements(&engine.catalog).len(), 2);
}

#[test]
fn a_decoded_catalog_has_the_same_plan_and_users() {
    let views =
        [join("a", "id", "note = 'é''s' -- comment\n"), join("b", "eta", "true"), "CREATE INDEX ON b (eta)".into()];
    let engine = Engine::new(&format!("{TABLES} {}", views.join(";")));
    let ann = User {
        name: "ann".into(),
        verifier: "x".into(),
        rights: Rights::Administer,
        write_is_implied: true,
        privileges: [(RelationId::FIRST, [sql::Privilege::Select].into())].into(),
        ..User::default()
    };
    let catalog = engine.catalog.with_user(ann);
    let decoded = follow(&Catalog::default(), &catalog.entries_since(&Catalog::default()), &[]).unwrap();
    assert_eq!(arrangements(&decoded), arrangements(&catalog));
    assert_eq!(decoded.user("ann"), catalog.user("ann"));
    assert_eq!(decoded.relation("routes").unwrap().retain.unwrap().as_secs(), 60);
    assert!(follow(&decoded, &[("relation/99".into(), Some("{".into()))], &[]).is_err());
}

#[test]
fn a_user_as_the_first_edition_stored_it_keeps_read_when_it_loses_more() {
    let stored = r#"{"name":"ann","verifier":"x","rights":"Administer","was_reader":true}"#;
    let catalog = follow(&Catalog::default(), &[("user/ann".into(), Some(stored.into()))], &[]).unwrap();
    let Some(sql::Statement::User(revoke)) = sql::parse("REVOKE ADMINISTER FROM ann").unwrap().pop() else { panic!() };
    let catalog = sql::Change::User(revoke, String::new()).apply(&catalog).unwrap().catalog.unwrap();
    assert_eq!(catalog.user("ann").unwrap().rights, Rights::Read);
}

fn follow(
    catalog: &Catalog,
    entries: &[(String, Option<bytes::Bytes>)],
    blamed: &[RelationId],
) -> sql::Result<Catalog> {
    let entries = entries.iter().map(|(name, bytes)| (&**name, bytes.as_deref().map(|bytes| (repr::Time(1), bytes))));
    catalog.with_entries(entries, |id| blamed.contains(&id))
}

#[test]
fn a_change_is_only_its_own_entries_and_leads_to_the_plan_that_a_fresh_node_makes() {
    let mut engine = Engine::new(TABLES);
    let mut follower = follow(&Catalog::default(), &engine.catalog.entries_since(&Catalog::default()), &[]).unwrap();
    let retained = join("b", "note", "status = 2").replacen(" AS ", " WITH (retain = '1 hour') AS ", 1);
    for change in [
        &join("a", "note", "status = 2"),
        "CREATE INDEX i ON parcels (route)",
        &retained,
        &join("c", "id", "true"),
        "DROP INDEX i",
        "DROP MATERIALIZED VIEW b",
        "DROP MATERIALIZED VIEW a",
    ] {
        let before = engine.catalog.clone();
        engine.run(change).unwrap();
        let entries = engine.catalog.entries_since(&before);
        assert!(entries.len() <= 2, "{entries:?}");
        follower = follow(&follower, &entries, &[]).unwrap();
        let fresh = follow(&Catalog::default(), &engine.catalog.entries_since(&Catalog::default()), &[]).unwrap();
        let retention = |it: &Catalog| Vec::from_iter(it.plan().arrangements().map(|(id, it)| (id, it.retain_ms)));
        assert_eq!(retention(&follower), retention(&fresh), "{change}");
    }
}

#[test]
fn a_view_that_is_set_aside_takes_its_dependents_with_it_and_can_be_dropped() {
    let mut engine = Engine::new(&format!("{TABLES} {}; CREATE VIEW top AS SELECT * FROM a", join("a", "id", "true")));
    let blamed = ["a", "parcels"].map(|name| engine.catalog.relation(name).unwrap().id);
    let fresh = follow(&Catalog::default(), &engine.catalog.entries_since(&Catalog::default()), &blamed).unwrap();
    for catalog in [follow(&engine.catalog, &[], &blamed).unwrap(), fresh] {
        assert_eq!(Vec::from_iter(catalog.set_aside().map(|(name, _)| name)), ["a", "top"]);
        assert_eq!(arrangements(&catalog).len(), 2);
        engine.catalog = catalog.into();
        assert!(engine.refusal("SELECT * FROM top").starts_with("55000 view \"top\" is set aside"));
        engine.run("DROP MATERIALIZED VIEW a CASCADE").unwrap();
        assert_eq!(engine.catalog.set_aside().count(), 0);
    }
}

#[test]
fn definitions_of_the_first_edition_keep_their_decimals_and_floats() {
    let statements = "CREATE TABLE t (x NUMERIC PRIMARY KEY);
        CREATE VIEW plain AS SELECT x / 3 AS third, sqrt(x) AS root, 1e40 AS huge FROM t;
        CREATE MATERIALIZED VIEW kept AS SELECT var_pop(x) FROM t";
    let mut entries = Engine::new(statements).catalog.entries_since(&Catalog::default());
    for bytes in entries.iter_mut().flat_map(|(_, bytes)| bytes) {
        *bytes = str::from_utf8(bytes).unwrap().replace("Second", "First").into();
    }
    let mut engine = Engine::new("");
    engine.catalog = follow(&Catalog::default(), &entries, &[]).unwrap().into();
    engine.run("CREATE MATERIALIZED VIEW new AS SELECT sqrt(x), root FROM t, plain; INSERT INTO t VALUES (4)").unwrap();
    assert_eq!(engine.rows("SELECT * FROM t, plain, kept"), "4.0000000000000000|1.3333333333333333|2.0|1e40|0.0");
    assert_eq!(engine.rows("SELECT * FROM new"), "2.0000000000000000|2.0");
}

#[test]
fn a_stored_default_that_is_no_longer_accepted_fails_only_the_writes_that_need_it() {
    let mut engine = Engine::new("CREATE TABLE t (k INTEGER, wait INTERVAL DEFAULT '2024-01 01')");
    let mut entries = engine.catalog.entries_since(&Catalog::default());
    for bytes in entries.iter_mut().flat_map(|(_, bytes)| bytes) {
        *bytes = str::from_utf8(bytes).unwrap().replace("2024-01 01", "2024-01-01").into();
    }
    engine.catalog = follow(&Catalog::default(), &entries, &[]).unwrap().into();
    engine.run("INSERT INTO t VALUES (1, '1 day')").unwrap();
    assert!(engine.refusal("INSERT INTO t (k) VALUES (2)").starts_with("22007 the DEFAULT of column \"wait\""));
    let keys = RecordBatch::try_from_iter([("k", Arc::new(Int32Array::from(vec![3])) as _)]).unwrap();
    assert!(engine.catalog.table("t").unwrap().assign(&keys, None).is_err());
    assert_eq!(engine.rows("SELECT k FROM t"), "1");
    assert!(engine.refusal("CREATE TABLE u (wait INTERVAL DEFAULT '2024-01-01')").starts_with("22007"));
}

#[test]
fn a_failed_build_is_undone_unless_its_view_has_been_set_aside() {
    let engine = Engine::new(&format!("{TABLES} {}", join("a", "id", "true")));
    let view = engine.catalog.relation("a").unwrap();
    assert!(engine.catalog.undo(view).unwrap().catalog.unwrap().relation("a").is_err());
    assert!(follow(&engine.catalog, &[], &[view.id]).unwrap().undo(view).unwrap().catalog.is_none());
}

#[test]
fn dropping_needs_cascade_for_views_but_not_for_indexes_and_never_frees_an_id() {
    let mut engine =
        Engine::new(&format!("{TABLES} CREATE INDEX ON routes (eta); CREATE VIEW p AS SELECT * FROM parcels"));
    engine.run("CREATE MATERIALIZED VIEW m AS SELECT id FROM p").unwrap();
    let last = engine.catalog.relation("m").unwrap().id;
    assert_eq!(engine.refusal("DROP TABLE parcels"), "2BP01 cannot drop table parcels because view p depends on it");
    assert_eq!(engine.refusal("DROP VIEW m"), "42809 \"m\" is not a view");
    engine.run("DROP TABLE routes; DROP TABLE IF EXISTS routes, parcels CASCADE; CREATE TABLE m (a INTEGER)").unwrap();
    assert_eq!(engine.catalog.relations().count(), 1);
    assert!(engine.catalog.relation("m").unwrap().id > last);
}

#[test]
fn what_is_not_supported_is_refused_by_name() {
    let mut engine = Engine::new(TABLES);
    let view = |query| format!("CREATE MATERIALIZED VIEW v AS {query}");
    for (statement, named) in [
        (view("SELECT random() FROM parcels"), "random()"),
        (view("SELECT now() FROM parcels"), "now()"),
        (view("SELECT lag(id, id) OVER (ORDER BY id) FROM parcels"), "lag()"),
        (view("WITH RECURSIVE r AS (SELECT 1 UNION ALL SELECT DISTINCT * FROM r) SELECT * FROM r"), "RECURSIVE"),
        (view("SELECT to_number(note, '999') FROM parcels"), "to_number"),
        ("SELECT lag(id, NULL) OVER () FROM parcels".into(), "lag()"),
        ("SELECT nth_value(id, -1) OVER () FROM parcels".into(), "greater than zero"),
        ("SELECT array_agg((SELECT array_agg(1)))".into(), "array"),
        ("SELECT rank() FILTER (WHERE id > 1) OVER () FROM parcels".into(), "FILTER"),
        ("SELECT count(*) OVER (ORDER BY note RANGE 1 PRECEDING) FROM parcels".into(), "RANGE"),
        ("SELECT count(*) OVER (ORDER BY id::float8 RANGE 'Infinity' PRECEDING) FROM parcels".into(), "RANGE"),
        ("SELECT extract(year FROM to_timestamp(9e12))".into(), "out of range"),
        ("CREATE TABLE t (a INTEGER) INHERITS (parcels)".into(), "INHERITS"),
        ("CREATE TABLE t (a INTERVAL YEAR)".into(), "INTERVAL YEAR"),
        ("CREATE TABLE t (_diff BIGINT)".into(), "_diff"),
        ("CREATE TABLE t (a INTEGER) WITH (key = 'b')".into(), "\"b\""),
        ("COPY parcels TO '/etc/passwd'".into(), "file"),
        ("SELECT * FROM '/etc/passwd'".into(), "does not exist"),
    ] {
        let refusal = engine.refusal(&statement);
        assert!(refusal.contains(named), "{statement}: {refusal}");
    }
}

#[test]
fn statements_built_to_exhaust_the_planner_are_refused() {
    let mut engine = Engine::new(TABLES);
    let nested = |before: &str, after: &str, depth| format!("{}id{}", before.repeat(depth), after.repeat(depth));
    let doubling = (1..45).map(|n| format!("t{n} AS (SELECT id + id AS id FROM t{})", n - 1));
    let branching = (1..45).map(|n| format!("t{n} AS (SELECT a.id FROM t{0} a, t{0} b)", n - 1));
    let with = |rest: Vec<String>| format!("WITH t0 AS (SELECT id FROM parcels), {} SELECT * FROM t44", rest.join(","));
    for query in [
        format!("SELECT {} FROM parcels", nested("", " + 1", 900)),
        format!("SELECT {} FROM parcels", nested("", " + 1", 100_000)),
        format!("SELECT {} FROM parcels", nested("(", ")", 100_000)),
        format!("SELECT {} FROM parcels", nested("abs(", ")", 30)),
        format!("SELECT {} FROM parcels", nested("abs(", ")", 12)),
        format!("SELECT {} FROM parcels", nested("CAST(", " AS BIGINT) % 2", 200)),
        format!("SELECT {} FROM parcels", nested("(SELECT ", ")", 200)),
        format!("SELECT {} FROM parcels", nested("NOT (", " +)", 20)),
        format!("SELECT id FROM {}parcels{}", "(".repeat(200), ")".repeat(200)),
        format!("SELECT 1, 2{}", " UNION SELECT 1, 2".repeat(10_000)),
        format!("SELECT 1{}", ", 1".repeat(70_000)),
        format!("WITH x AS (SELECT {}) SELECT * FROM x", nested("(", &format!("{})", "+1".repeat(980)), 24)),
        with(doubling.collect()),
        with(branching.collect()),
    ] {
        assert!(matches!(&engine.refusal(&query)[..5], "54000" | "42601"), "{}", &query[..40]);
    }
    assert!(engine.refusal(&format!("SELECT 1{}", " AS OF ,".repeat(100_000))).contains("not a time"));
    assert!(engine.refusal(&format!("SELECT {} FROM parcels", nested("(", ")[1]::int", 40))).contains("[1]"));
    engine.run("INSERT INTO parcels VALUES (1, 1, 1, 1)").unwrap();
    let fields = ", id / id".repeat(40);
    let rows = |first| format!("SELECT 1 FROM parcels WHERE ({first}{fields}) < ANY (SELECT 1{fields} FROM parcels)");
    assert_eq!(engine.rows(&rows(0)), "1");
    assert_eq!(engine.rows(&rows(1)), "");
    let long = format!("SELECT {} AS n FROM parcels{}", nested("", " + 1", 10), " UNION SELECT 11".repeat(80));
    assert_eq!(engine.rows(&format!("{long}; CREATE MATERIALIZED VIEW v AS {long}; SELECT * FROM v")), "11");
    assert_eq!(engine.rows(&format!("SELECT {} FROM parcels", nested("", " + 1", 95))), "96");
}

#[test]
fn an_index_whose_name_is_taken_must_still_make_sense() {
    let mut engine = Engine::new(&format!("{TABLES} CREATE INDEX taken ON routes (eta)"));
    for (subject, error) in [("missing (eta)", "42P01"), ("routes (missing)", "42703")] {
        for unless in ["", "IF NOT EXISTS"] {
            assert_eq!(&engine.refusal(&format!("CREATE INDEX {unless} taken ON {subject}"))[..5], error);
        }
    }
    assert_eq!(cost(&mut engine, "CREATE INDEX IF NOT EXISTS taken ON parcels (cents)"), 0);
}

#[test]
fn a_commit_creates_no_more_than_writers_can_wait_for() {
    let catalog = Engine::new(TABLES).catalog;
    let mut deferred = Deferred::default();
    let mut push = |text: &str| {
        let Some(Statement::Alter(statement)) = sql::parse(text).unwrap().pop() else { panic!("{text}") };
        deferred.push(&catalog, &Change::Relation(statement))
    };
    let view = |n: usize| {
        format!(
            "CREATE MATERIALIZED VIEW v{n} AS SELECT id, count(*) FROM parcels JOIN routes ON cents = eta + {n} GROUP BY id"
        )
    };
    let (accepted, error) = (0..1000).find_map(|n| Some((n, push(&view(n)).err()?))).expect("there is a limit");
    assert_eq!(error.sqlstate, SqlState::LIMIT_EXCEEDED);
    assert!(accepted >= 250, "{accepted}");
    push("DROP MATERIALIZED VIEW v1, v2").unwrap();
    push(&view(accepted)).unwrap();
}

#[test]
fn a_view_with_one_join_that_needs_a_whole_copy_is_planned_alike_by_a_fresh_node() {
    let engine = Engine::new(
        "CREATE TABLE t (id INT PRIMARY KEY, k INT, a INT, b INT); CREATE TABLE u (k INT PRIMARY KEY);
         CREATE MATERIALIZED VIEW one AS SELECT a FROM t JOIN u USING (k) WHERE b = 1;
         CREATE MATERIALIZED VIEW two AS SELECT a FROM t JOIN u USING (k) WHERE b = 2
             UNION ALL SELECT id FROM t JOIN u USING (k)",
    );
    let fresh = follow(&Catalog::default(), &engine.catalog.entries_since(&Catalog::default()), &[]).unwrap();
    assert_eq!(arrangements(&fresh), arrangements(&engine.catalog));
}

#[test]
fn no_name_leads_past_a_temporary_schema_that_has_been_dropped() {
    let run = |catalog: &sql::Catalog, text, temporary| {
        let Some(sql::Statement::Alter(mut statement)) = sql::parse(text).unwrap().pop() else { panic!("{text}") };
        statement.path.temporary = temporary;
        catalog.alter(&statement).map(|altered| altered.catalog.unwrap())
    };
    let name = sql::QualifiedName::new("", "pg_temp_1");
    let (catalog, id) = sql::Catalog::default().with_object(name, Vec::new(), sql::Body::Schema).unwrap();
    let mut catalog = catalog.drop_ids([id].into(), true).unwrap().catalog.unwrap();
    for text in ["CREATE TABLE t (a INT)", "CREATE SEQUENCE s", "CREATE DOMAIN d AS INT"] {
        catalog = run(&catalog, text, None).unwrap();
    }
    for text in ["DROP TABLE t", "DROP SEQUENCE s", "ALTER SEQUENCE s RESTART", "DROP DOMAIN d"] {
        assert!(run(&catalog, text, None).is_ok());
        assert!(run(&catalog, text, Some((id, "pg_temp_1".into()))).is_err(), "{text}");
    }
}
