use super::*;
use crate::{Statement, parse};

const TABLES: &str = "
    CREATE TYPE stage AS ENUM ('new', 'sent');
    CREATE SEQUENCE numbers; CREATE SEQUENCE others;
    CREATE DOMAIN grams AS INTEGER DEFAULT 1 CHECK (VALUE > 0);
    CREATE TABLE parcels (id SERIAL PRIMARY KEY, depot INT, weight grams, stage stage DEFAULT 'new', tags TEXT[],
        seen TIMESTAMPTZ DEFAULT now(), code CHAR(3), price NUMERIC, token UUID DEFAULT gen_random_uuid(),
        twice INT GENERATED ALWAYS AS (depot * 2) STORED, CHECK (depot > 0)) WITH (expires_at = 'seen');
    CREATE TABLE depots (depot INT, town TEXT, n BIGINT DEFAULT nextval('numbers')) WITH (key = 'depot');
    CREATE INDEX by_town ON depots (town)";

const QUERIES: [&str; 16] = [
    "SELECT * FROM parcels",
    "SELECT * FROM parcels NATURAL JOIN depots",
    "SELECT * FROM parcels FULL JOIN depots USING (depot) WHERE stage = 'sent'",
    "SELECT DISTINCT * FROM depots",
    "SELECT DISTINCT ON (depot) * FROM parcels ORDER BY depot, seen DESC",
    "SELECT depot, count(*), sum(weight), string_agg(code, ',' ORDER BY id) FROM parcels GROUP BY ROLLUP (depot)",
    "SELECT a.id, b.id AS other FROM parcels a JOIN parcels b ON a.depot = b.weight",
    "SELECT town, (SELECT max(weight) FROM parcels p WHERE p.depot = d.depot) FROM depots d",
    "SELECT town FROM depots WHERE depot NOT IN (SELECT depot FROM parcels) OR EXISTS (SELECT FROM parcels WHERE id = n)",
    "SELECT * FROM depots d, LATERAL (SELECT id FROM parcels WHERE depot = d.depot ORDER BY weight LIMIT 2) heavy",
    "SELECT id, rank() OVER (PARTITION BY depot ORDER BY weight), lag(weight) OVER (ORDER BY id) FROM parcels",
    "SELECT depot FROM parcels UNION SELECT depot FROM depots EXCEPT SELECT 1",
    "WITH few AS (SELECT * FROM parcels ORDER BY id LIMIT 3) SELECT a.id FROM few a JOIN few b USING (depot)",
    "SELECT id, tag FROM parcels, unnest(tags) tag WHERE seen > now() - INTERVAL '1 day'",
    "SELECT to_jsonb(d) FROM depots d",
    "SELECT town, count(*) OVER () FROM (SELECT * FROM depots OFFSET 0) d",
];

fn after(catalog: Catalog, script: &str) -> Catalog {
    parse(script).unwrap().iter().fold(catalog, |catalog, statement| {
        let Statement::Alter(statement) = statement else { panic!("{statement:?} changes no definition") };
        catalog.alter(statement).unwrap().catalog.unwrap()
    })
}

fn with_views() -> Catalog {
    let view =
        |(index, query)| format!("CREATE VIEW v{index} AS {query}; CREATE MATERIALIZED VIEW m{index} AS {query}");
    let views = Vec::from_iter(QUERIES.iter().enumerate().map(view)).join(";");
    after(Catalog::default(), &format!("{TABLES}; {views}"))
}

#[test]
fn sound_definitions_are_proved_whatever_has_been_renamed() {
    let mut catalog = with_views();
    for change in [
        "CREATE SCHEMA archive",
        "ALTER TABLE depots RENAME town TO city",
        "ALTER TABLE depots RENAME TO sites",
        "ALTER SEQUENCE numbers RENAME TO counters",
        "ALTER TABLE parcels RENAME weight TO mass",
        "ALTER TABLE parcels SET SCHEMA archive",
    ] {
        catalog = after(catalog, change);
        let unproved = catalog.unproved();
        assert!(unproved.is_empty(), "after {change}: {unproved:#?}");
    }
}

#[test]
fn a_check_that_only_a_later_version_could_enforce_stays_unenforced_in_a_copy() {
    for check in ["code ~ similar_to_escape('a%')", "code ~~ like_escape('a!_%', '!')"] {
        let first = Catalog::empty_at(repr::Version::FIRST);
        let first = after(first, &format!("CREATE TABLE t (code TEXT, CHECK ({check}))"));
        let unproved = first.raise_version(repr::Version::SECOND).catalog.unwrap().unproved();
        assert!(unproved.is_empty(), "{unproved:#?}");
    }
}

#[test]
fn a_statement_that_fails_or_means_something_else_is_named() {
    let catalog = with_views();
    for (name, right, wrong, why) in [
        ("m1", "NATURAL JOIN depots", "NATURAL LEFT JOIN depots", "another query"),
        ("v6", "b.weight", "a.weight", "another query"),
        ("v7", "max(weight)", "max(id)", "another query"),
        ("v10", "ORDER BY weight", "ORDER BY id", "another query"),
        ("m3", "*", "depot", "other columns"),
        ("v0", "parcels", "packets", "does not exist"),
        ("by_town", "(town)", "(n)", "another key"),
        ("depots", "numbers", "others", "other types or sequences"),
        ("depots", "BIGINT DEFAULT nextval('numbers')", "BIGSERIAL", "more than"),
        ("parcels", "> 0", "> 1", "other checks"),
        ("others", "RESTART 1", "RESTART 2", "other values"),
    ] {
        let unproved = catalog.unproved_by(|own, sql| if own == name { sql.replace(right, wrong) } else { sql });
        assert!(matches!(&unproved[..], [it, ..] if it.name == name && it.why.contains(why)), "{name}: {unproved:#?}");
    }
}

#[test]
fn a_table_that_is_not_proved_gets_a_bare_statement_that_stores_rows_the_same_way() {
    let catalog = after(Catalog::default(), TABLES);
    let unproved = catalog.unproved_by(|_, _| "CREATE NOTHING".to_owned());
    for name in ["parcels", "depots"] {
        let bare = unproved.iter().find(|it| it.name == name).unwrap().bare.as_ref().unwrap();
        let (copy, _) = Catalog::default().recreate(bare, Edition::CURRENT.number()).unwrap();
        let stored = |catalog: &Catalog| {
            let layout = catalog.relation(name).unwrap().layout.clone().unwrap();
            (catalog.plan().arrangement(layout.arrangement).unwrap().schema.columns().to_vec(), layout.columns)
        };
        assert_eq!(stored(&copy), stored(&catalog));
    }
}
