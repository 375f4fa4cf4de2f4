//! What Flight SQL asks about the server and its tables.

use arrow::array::RecordBatch;
use arrow_flight::sql::metadata::SqlInfoDataBuilder;
use arrow_flight::sql::{Command, SqlInfo, SqlSupportedTransaction};
use session::Frontend;
use sql::{Error, Kind, Result};

pub const CATALOG: &str = "deltrie";
const KINDS: [&str; 3] = ["TABLE", "VIEW", "MATERIALIZED VIEW"];

pub async fn of(frontend: &Frontend, command: Command) -> Result<RecordBatch> {
    let listing = match command {
        Command::CommandGetSqlInfo(request) => {
            let mut facts = SqlInfoDataBuilder::new();
            facts.append(SqlInfo::FlightSqlServerName, "Deltrie");
            facts.append(SqlInfo::FlightSqlServerVersion, env!("CARGO_PKG_VERSION"));
            facts.append(SqlInfo::FlightSqlServerTransaction, SqlSupportedTransaction::None as i32);
            facts.build().and_then(|facts| request.into_builder(&facts).build())
        }
        Command::CommandGetCatalogs(request) => {
            let mut rows = request.into_builder();
            rows.append(CATALOG);
            rows.build()
        }
        Command::CommandGetDbSchemas(request) => {
            let mut rows = request.into_builder();
            rows.append(CATALOG, sql::PUBLIC);
            frontend.node.catalog().await?.schemas().for_each(|(_, schema)| rows.append(CATALOG, schema));
            rows.build()
        }
        Command::CommandGetTableTypes(request) => {
            let mut rows = request.into_builder();
            KINDS.iter().for_each(|kind| rows.append(kind));
            rows.build()
        }
        Command::CommandGetTables(request) => {
            let mut rows = request.into_builder();
            for relation in frontend.node.catalog().await?.relations() {
                let kind = match relation.kind {
                    Kind::Table | Kind::UpsertTable => KINDS[0],
                    Kind::View => KINDS[1],
                    Kind::MaterializedView => KINDS[2],
                    Kind::Index { .. } | Kind::Function => continue,
                };
                rows.append(
                    CATALOG,
                    &relation.qualified.schema,
                    &relation.qualified.name,
                    kind,
                    &sql::schema_for_arrow_clients(relation.schema_for_arrow()),
                )
                .map_err(Error::internal)?;
            }
            rows.build()
        }
        other => return Err(super::unsupported(&other)),
    };
    listing.map_err(|error| super::invalid(error.to_string()))
}
