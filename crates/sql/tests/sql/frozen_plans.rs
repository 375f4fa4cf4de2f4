//! Freezes how each version plans views.
//!
//! Every node plans a view for itself, so builds can be mixed, and use each other's saved views, only if they plan alike.

use repr::Version;
use sql::{Catalog, Result, Statement};

/// The files of `answers/` whose queries are on the tables of `steps.sql`.
const FILES: [&str; 9] =
    ["aggregates", "clauses", "expressions", "functions", "guards", "joins", "orders", "sets", "subqueries"];
/// What those have none of.
const MORE_TABLES: &str =
    "CREATE TABLE events (id INT PRIMARY KEY, at TIMESTAMPTZ, body JSONB, tags TEXT[], sum NUMERIC)";
const MORE_QUERIES: [&str; 7] = [
    "SELECT sum(sum) OVER (ORDER BY at), lag(id) OVER (PARTITION BY tags ORDER BY id) FROM events",
    "SELECT tags, percentile_cont(0.5) WITHIN GROUP (ORDER BY id) FROM events GROUP BY tags",
    "SELECT id FROM events WHERE at > now() - INTERVAL '1 hour'",
    "SELECT id FROM events WHERE at AT TIME ZONE 'Asia/Tokyo' < TIMESTAMP '2030-01-01'",
    "SELECT body ->> 'kind', sum(sum), max(sum) FROM events GROUP BY 1",
    "SELECT DISTINCT tag FROM events, unnest(tags) AS tag",
    "SELECT body, count(*) FROM events GROUP BY body",
];

fn altered(catalog: &Catalog, statements: &str) -> Result<Catalog> {
    sql::parse(statements)?.iter().try_fold(catalog.clone(), |catalog, statement| match statement {
        Statement::Alter(alter) => Ok(catalog.alter(alter)?.catalog.unwrap()),
        _ => Ok(catalog),
    })
}

/// An arrangement's id is a digest of its definition and of its inputs' ids. This adds how the view is kept and read.
fn digest(tables: &Catalog, query: &str) -> Result<u64> {
    let columns = sql::Session::default().prepare(&tables.clone().into(), &sql::parse(query)?[0], &[])?.schema();
    let names = Vec::from_iter((0..columns.fields().len()).map(|column| format!("c{column}"))).join(", ");
    let catalog = altered(tables, &format!("CREATE MATERIALIZED VIEW frozen ({names}) AS {query}"))?;
    let layout = catalog.relation("frozen")?.layout.as_ref().unwrap();
    let plan = catalog.plan();
    let arrangements = Vec::from_iter(plan.arrangements().map(|(id, it)| (id.0, it.stage, it.may_spread)));
    Ok(xxhash_rust::xxh3::xxh3_64(format!("{arrangements:?} {:?} {:?}", layout.columns, layout.key).as_bytes()))
}

#[test]
fn every_version_plans_views_as_in_its_samples() {
    let files = FILES.map(|name| std::fs::read_to_string(format!("tests/sql/answers/{name}.txt")).unwrap());
    let lines = files.iter().flat_map(|file| file.lines()).filter(|line| !line.is_empty() && !line.starts_with(' '));
    let queries = Vec::from_iter(lines.map(|line| line.trim_start_matches("sorted ")).chain(MORE_QUERIES));
    let setup = include_str!("answers/steps.sql").split("\n\n").next().unwrap();
    for version in Version::OLDEST.0..=Version::NEWEST.0 {
        let empty = Catalog::empty_at(Version(version));
        let tables = altered(&empty, &format!("{MORE_TABLES}; {setup}")).unwrap();
        // A query that is refused has no line, so one that comes to be accepted shows too.
        let lines = queries.iter().filter_map(|query| Some(format!("{:016x} {query}", digest(&tables, query).ok()?)));
        samples::Samples::default().lines(lines).assert_unchanged(&format!("plans-{version}"));
    }
}
