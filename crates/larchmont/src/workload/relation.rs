//! Larchmont's tables and views, and the SQL that creates them.

use super::{DELIVERED, DEPOTS, Format, WAITING, wide};

const REGIONS: i64 = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Relation {
    Parcels,
    Routes,
    DepotInventory,
    LateParcels,
    CustomerTotals,
    /// Only with the hot mix.
    Worklist,
}

impl Relation {
    pub const ALL: [Self; 6] =
        [Self::Parcels, Self::Routes, Self::DepotInventory, Self::LateParcels, Self::CustomerTotals, Self::Worklist];

    pub fn name(self) -> &'static str {
        match self {
            Self::Parcels => "parcels",
            Self::Routes => "routes",
            Self::DepotInventory => "depot_inventory",
            Self::LateParcels => "late_parcels",
            Self::CustomerTotals => "customer_totals",
            Self::Worklist => "worklist",
        }
    }

    /// Whether each row is a group's key, count and sum.
    pub fn is_grouped(self) -> bool {
        matches!(self, Self::DepotInventory | Self::CustomerTotals)
    }
}

/// The rows of `depots`: each depot and its region.
pub fn depots() -> Vec<[i64; 2]> {
    (0..DEPOTS.into()).map(|depot| [depot, region(depot)]).collect()
}

pub(super) fn region(depot_id: i64) -> i64 {
    depot_id % REGIONS
}

/// The statements that create the tables and views; with `hot`, also those that keep rows by depot.
pub fn statements(format: Format, hot: bool) -> Vec<String> {
    let (parcel, depot, status, money, known) = match format {
        Format::Integers => ("BIGINT", "INTEGER", "SMALLINT", "BIGINT", " NOT NULL"),
        Format::Text => ("TEXT", "TEXT", "TEXT", "DECIMAL(12, 2)", ""),
        Format::Wide => ("TEXT", "INTEGER", "SMALLINT", "BIGINT", " NOT NULL"),
    };
    let (customer, others) =
        if format == Format::Wide { ("TEXT", wide::definitions()) } else { ("INTEGER", String::new()) };
    let charge = format.charge();
    let (waiting, delivered) = (format.status_literal(WAITING), format.status_literal(DELIVERED));
    let mut statements = vec![
        format!(
            "CREATE TABLE parcels (parcel_id {parcel} NOT NULL, customer_id {customer}{known}, \
             depot_id {depot} NOT NULL, route_id INTEGER{known}, status {status} NOT NULL, weight_g INTEGER{known}, \
             {charge} {money} NOT NULL, promised_at BIGINT NOT NULL{others}) WITH (key = 'parcel_id')"
        ),
        format!(
            "CREATE TABLE routes (route_id INTEGER NOT NULL, dest_depot {depot} NOT NULL, eta BIGINT NOT NULL) \
             WITH (key = 'route_id')"
        ),
        format!(
            "CREATE MATERIALIZED VIEW depot_inventory AS \
             SELECT depot_id, status, count(*) AS parcels, sum(weight_g) AS weight_g \
             FROM parcels WHERE status <> {delivered} GROUP BY depot_id, status"
        ),
        format!(
            "CREATE MATERIALIZED VIEW late_parcels AS \
             SELECT p.parcel_id, p.customer_id, p.depot_id, r.route_id, r.eta - p.promised_at AS late_by \
             FROM parcels p JOIN routes r ON p.route_id = r.route_id \
             WHERE p.status <> {delivered} AND r.eta > p.promised_at"
        ),
        format!(
            "CREATE MATERIALIZED VIEW customer_totals AS \
             SELECT customer_id, count(*) AS parcels, sum({charge}) AS {charge} FROM parcels GROUP BY customer_id"
        ),
    ];
    if hot {
        statements.extend([
            format!("CREATE TABLE depots (depot_id {depot} NOT NULL, region TEXT NOT NULL) WITH (key = 'depot_id')"),
            "CREATE INDEX parcels_by_depot ON parcels (depot_id)".to_owned(),
            format!(
                "CREATE MATERIALIZED VIEW worklist AS SELECT d.region, p.depot_id, p.parcel_id \
                 FROM parcels p JOIN depots d ON p.depot_id = d.depot_id WHERE p.status = {waiting}"
            ),
        ]);
    }
    statements
}
