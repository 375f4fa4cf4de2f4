//! What differs between the kinds of sources and sinks.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use node::Node;
use sql::{Connector, ConnectorObject, Relation, Result, System, Zone};

use crate::options::Options;
use crate::task::{Failure, Task};
use crate::{kafka, postgres, sink};

/// A source or a sink that is being created, or given other options.
pub struct New {
    pub node: Node,
    pub name: String,
    pub object: ConnectorObject,
    pub system: System,
    pub options: Options,
    /// What a sink reads.
    pub from: Option<Arc<Relation>>,
    /// That of a source with a list of columns.
    pub table: Option<Arc<Relation>>,
    /// That of the session that runs the statement.
    pub zone: Zone,
    /// What it is to be, but for what the check adds.
    pub draft: Connector,
    /// What it was so far, if it exists.
    pub existing: Option<Arc<Connector>>,
}

#[derive(Default)]
pub struct Checked {
    /// At least one is run.
    pub tasks: u32,
    /// These are added to the connector's.
    pub notes: BTreeMap<String, String>,
    /// For the client.
    pub notices: Vec<String>,
}

/// Fails, and says what to do, unless the other system can be used as the options say.
pub async fn check(new: &New) -> Result<Checked> {
    match (new.object, new.system) {
        (ConnectorObject::Source, System::Postgres) => postgres::source::check(new).await,
        (ConnectorObject::Source, System::Kafka) => kafka::source::check(new).await,
        (_, System::Postgres) => sink::postgres::check(new).await,
        (_, System::Kafka) => kafka::sink::check(new).await,
    }
}

pub async fn run(task: &Task) -> Result<Infallible, Failure> {
    match (task.connector.object(), task.connector.system) {
        (ConnectorObject::Source, System::Postgres) => postgres::source::run(task).await,
        (ConnectorObject::Source, System::Kafka) => kafka::source::run(task).await,
        (_, System::Postgres) => sink::run::<sink::postgres::Table>(task).await,
        (_, System::Kafka) => sink::run::<kafka::sink::Sink>(task).await,
    }
}

/// Removes what a paused connector keeps in the other system, before it is dropped.
pub async fn remove(connector: &Connector, options: Result<Options>) -> Result<()> {
    match (connector.object(), connector.system) {
        (ConnectorObject::Source, System::Postgres) => postgres::source::remove(connector, options).await,
        _ => Ok(()),
    }
}
