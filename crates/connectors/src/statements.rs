//! `CREATE`, `ALTER` and `DROP` of sources, sinks and secrets. All need `ADMINISTER`.
//!
//! Each reaches into other systems, so none can be a part of a larger transaction.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use node::{Node, POSITION_SUFFIX};
use repr::RelationId;
use session::Frontend;
use session::access::Caller;
use sql::{
    Altered, Catalog, Connector, ConnectorAction, ConnectorChange, ConnectorDefinition, ConnectorObject, Error,
    OptionValue, PUBLIC, Result, Rights, Role, SearchPath, Source, SqlState, Statement, System, Unenforced,
    WrittenName, Zone, quote_identifier, quote_literal,
};

use crate::kinds::{self, Checked, New};
use crate::migration::COPY_FAILED;
use crate::options::{Options, invalid};
use crate::sink::REPLACE_OPTION;
use crate::task::changed_to;
use crate::writer::REJECTED_COLUMNS;
use crate::{kafka, postgres};

const DUPLICATE_OBJECT: SqlState = SqlState::new(b"42710");
/// The options of a source that are really those of its table.
const TABLE_OPTIONS: [&str; 4] = ["append_only", "expires_at", "key", "retain"];
/// It has a table of rejected records for each source that can reject any.
const REJECTED_SCHEMA: &str = "rejected_records";
const WAIT_STEP: Duration = Duration::from_millis(20);
const STATUS_PERIOD: Duration = Duration::from_secs(1);
/// A statement stops waiting for a snapshot once the source has spent so long between attempts that failed.
const MAX_RETRYING: Duration = Duration::from_secs(15);

/// Gives the notices for the client.
pub async fn execute(
    frontend: Arc<Frontend>,
    caller: Caller,
    change: ConnectorChange,
    path: SearchPath,
    zone: Zone,
    unenforced: Unenforced,
) -> Result<Vec<String>> {
    let ConnectorChange { object, name, action } = &change;
    let statement = Execution {
        frontend: &frontend,
        caller: &caller,
        change: &change,
        object: *object,
        name,
        path: &path,
        zone,
        unenforced,
    };
    let catalog = frontend.node.catalog().await?;
    match (action, statement.check_exists(&catalog)) {
        (
            ConnectorAction::Create { if_not_exists, .. } | ConnectorAction::CreateSecret { if_not_exists, .. },
            Ok(()),
        ) => {
            let exists = statement.already_exists();
            if *if_not_exists { Ok(vec![format!("{exists}, skipping")]) } else { Err(exists) }
        }
        (ConnectorAction::Create { definition, .. }, _) => statement.create(&catalog, definition).await,
        (ConnectorAction::CreateSecret { value, .. }, _) => {
            statement.commit(|catalog| statement.if_new(catalog)?.with_secret(name, Some(&value.0))).await
        }
        (ConnectorAction::Drop { if_exists: true, .. }, Err(missing)) => Ok(vec![format!("{missing}, skipping")]),
        (_, Err(missing)) => Err(missing),
        (ConnectorAction::SetSecret(value), _) => {
            statement.commit(|catalog| catalog.with_secret(name, Some(&value.0))).await
        }
        (ConnectorAction::Drop { cascade, .. }, _) if *object == ConnectorObject::Secret => {
            statement.drop_secret(&catalog, *cascade).await
        }
        (ConnectorAction::Drop { cascade, .. }, _) => {
            statement.drop(&catalog, catalog.connector(*object, name)?, *cascade).await
        }
        (ConnectorAction::SetOptions(options), _) => statement.set_options(&catalog, options).await,
        (ConnectorAction::Pause, _) => statement.edit(|connector| connector.is_paused = true).await,
        (ConnectorAction::Resume, _) => statement.edit(|it| (it.is_paused, it.failure) = (false, None)).await,
        (ConnectorAction::Check { .. }, _) => Err(Error::internal("a check gives rows")),
        (ConnectorAction::Reload, _) => statement.reload(catalog.connector(*object, name)?).await,
        (ConnectorAction::AddTable(table), _) => statement.add_table(&catalog, &WrittenName::of(table)?).await,
    }
}

struct Execution<'a> {
    frontend: &'a Frontend,
    caller: &'a Caller,
    change: &'a ConnectorChange,
    object: ConnectorObject,
    name: &'a str,
    path: &'a SearchPath,
    zone: Zone,
    unenforced: Unenforced,
}

impl Execution<'_> {
    fn check_exists(&self, catalog: &Catalog) -> Result<()> {
        match self.object {
            ConnectorObject::Secret => catalog.check_secret(self.name),
            object => catalog.connector(object, self.name).map(drop),
        }
    }

    fn already_exists(&self) -> Error {
        Error::new(DUPLICATE_OBJECT, format!("{} \"{}\" already exists", self.object.noun(), self.name))
    }

    fn if_new<'c>(&self, catalog: &'c Catalog) -> Result<&'c Catalog> {
        if self.check_exists(catalog).is_ok() { Err(self.already_exists()) } else { Ok(catalog) }
    }

    async fn commit(&self, change: impl Fn(&Catalog) -> Result<Catalog> + Send + Sync) -> Result<Vec<String>> {
        self.commit_altered(|catalog| change(catalog).map(changed_to)).await
    }

    async fn commit_altered(&self, change: impl Fn(&Catalog) -> Result<Altered> + Send + Sync) -> Result<Vec<String>> {
        let Frontend { node, access, .. } = self.frontend;
        let allowed =
            |catalog: &Catalog| access.require(self.caller, Rights::Administer).and_then(|()| change(catalog));
        let altered = node.alter(allowed).await?;
        tracing::info!(by = &*self.caller.name, command = self.change.tag(), what = self.name, "changed the catalog");
        Ok(altered.notices.into_iter().map(|(sql::Notice::Info(text) | sql::Notice::Warning(text))| text).collect())
    }

    async fn edit(&self, edit: impl Fn(&mut Connector) + Send + Sync) -> Result<Vec<String>> {
        let change = |catalog: &Catalog| {
            let mut connector = Connector::clone(catalog.connector(self.object, self.name)?);
            edit(&mut connector);
            catalog.with_connector(connector)
        };
        self.commit(change).await
    }

    async fn create(&self, catalog: &Catalog, definition: &ConnectorDefinition) -> Result<Vec<String>> {
        let (id, mut kept) = (rand::random(), definition.clone());
        if (self.object, kept.system, &kept.columns) == (ConnectorObject::Source, System::Kafka, &None) {
            let options = Options::resolve(&kept.options, catalog)?;
            kept.columns = Some(kafka::source::columns_from_registry(&options).await.map_err(|it| options.scrub(it))?);
        }
        let draft = self.with_new(catalog, id, &kept, &Checked::default())?.catalog;
        let draft = draft.as_ref().unwrap_or(catalog);
        let checked = self.check(draft, draft.connector(self.object, self.name)?, None).await?;
        kept.options.retain(|name, _| is_kept(name));
        let of_table = self.commit_altered(|catalog| self.with_new(catalog, id, &kept, &checked)).await?;
        let outcome = loaded(self.frontend, id, None).await;
        if outcome.is_err() {
            let catalog = self.frontend.node.catalog().await?;
            if let Some(source) = catalog.connector_by_id(id).filter(|source| source.failure.is_some()) {
                self.drop(&catalog, source, false).await?;
            }
        }
        Ok([of_table, checked.notices, outcome?].concat())
    }

    /// `catalog` with the connector that `definition` makes, and with a source's table or schema.
    fn with_new(
        &self,
        catalog: &Catalog,
        id: u64,
        definition: &ConnectorDefinition,
        checked: &Checked,
    ) -> Result<Altered> {
        let mut catalog = self.if_new(catalog)?.clone();
        let mut notices = Vec::new();
        let mut options = definition.options.clone();
        let name = quote_identifier(self.name);
        let role = match (&definition.from, definition.system, &definition.columns) {
            (Some(from), ..) => Role::Sink { from: catalog.relation_on(&WrittenName::of(from)?, self.path)?.lineage },
            (None, System::Postgres, None) => {
                apply(&mut catalog, &format!("CREATE SCHEMA {name}"))?;
                Role::Source { tables: Vec::new() }
            }
            (None, System::Kafka, Some(columns)) => {
                // A source's name has no schema, so its table has the same one on any path.
                let statement = format!("CREATE TABLE {PUBLIC}.{name} {columns}{}", take_table_options(&mut options)?);
                let statement = parse_change(&statement)?.within(&self.zone, self.path);
                let altered = catalog.alter(&statement.with_unenforced(self.unenforced))?;
                let table = altered.created;
                notices = altered.notices;
                catalog = altered.catalog.unwrap_or(catalog);
                apply(&mut catalog, &format!("CREATE SCHEMA IF NOT EXISTS {REJECTED_SCHEMA}"))?;
                let rejected =
                    apply(&mut catalog, &format!("CREATE TABLE {REJECTED_SCHEMA}.{name} {REJECTED_COLUMNS}"))?;
                Role::Source { tables: table.into_iter().chain(rejected).collect() }
            }
            (None, System::Postgres, Some(_)) => return Err(invalid("a PostgreSQL source takes no list of columns")),
            (None, System::Kafka, None) => return Err(Error::internal("a Kafka source has its columns by now")),
        };
        Options::resolve(&options, &catalog)?;
        let catalog = catalog.with_connector(Connector {
            id,
            name: self.name.to_owned(),
            system: definition.system,
            is_loading: matches!(&role, Role::Source { tables } if tables.is_empty()),
            role,
            options,
            tasks: checked.tasks.max(1),
            is_paused: false,
            failure: None,
            is_from_backup: false,
            created: None,
            notes: checked.notes.clone(),
            reloads: 0,
            is_behind: false,
            standstills: Vec::new(),
            unsettled: BTreeMap::new(),
            table_standstills: BTreeMap::new(),
            stored_as_text: BTreeMap::new(),
            unreadable: BTreeMap::new(),
        })?;
        Ok(Altered { notices, ..changed_to(catalog) })
    }

    async fn check(
        &self,
        catalog: &Catalog,
        connector: &Connector,
        existing: Option<&Arc<Connector>>,
    ) -> Result<Checked> {
        let relation = |id: &RelationId| catalog.current(*id).cloned();
        let new = New {
            node: self.frontend.node.clone(),
            name: connector.name.clone(),
            object: self.object,
            system: connector.system,
            options: Options::resolve(&connector.options, catalog)?,
            from: if let Role::Sink { from } = &connector.role { relation(from) } else { None },
            table: connector.tables().first().and_then(relation),
            zone: self.zone.clone(),
            draft: connector.clone(),
            existing: existing.cloned(),
        };
        kinds::check(&new).await.map_err(|error| new.options.scrub(error))
    }

    async fn set_options(&self, catalog: &Catalog, options: &BTreeMap<String, OptionValue>) -> Result<Vec<String>> {
        let mut existing = Connector::clone(catalog.connector(self.object, self.name)?);
        catalog.find_awaited(&mut existing)?;
        // What is sealed under a lost key can't be compared with its replacement.
        for (name, old) in existing.options.iter_mut() {
            if let Some(new) = options.get(name).filter(|_| catalog.option_text(name, old).is_err()) {
                *old = new.clone();
            }
        }
        let (mut draft, existing) = (existing.clone(), &Arc::new(existing));
        draft.options.extend(options.clone());
        let Checked { tasks, notes, notices } = self.check(catalog, &draft, Some(existing)).await?;
        let set = |connector: &mut Connector| {
            connector.options.extend(options.clone());
            connector.options.retain(|name, _| is_kept(name));
            connector.notes.extend(notes.clone());
            // Leave to replace a destination is for what that has now, so it must not wait for the next connection.
            connector.reloads += u32::from(notes.contains_key(Connector::REPLACES_NOTE));
            // No message is read by the old options once this has committed.
            connector.reloads +=
                u32::from((connector.object(), connector.system) == (ConnectorObject::Source, System::Kafka));
            connector.tasks = tasks.max(1);
        };
        self.edit(set).await.map(|_| notices)
    }

    async fn reload(&self, source: &Connector) -> Result<Vec<String>> {
        if source.system != System::Postgres {
            return Err(Error::unsupported("RELOAD of a Kafka source"));
        }
        // One from a backup becomes another source, with a slot of its own.
        let id = if source.is_from_backup { rand::random() } else { source.id };
        let start_over = |catalog: &Catalog| {
            let old = catalog.connector(self.object, self.name)?;
            let new = Connector { id, is_paused: false, failure: None, is_from_backup: false, ..Connector::clone(old) };
            catalog.without_connector(old.id).with_connector(Connector {
                is_loading: true,
                reloads: old.reloads + 1,
                ..new
            })
        };
        self.commit(start_over).await?;
        let mut notices = loaded(self.frontend, id, None).await?;
        if source.is_from_backup {
            notices.extend(kinds::remove(source, Ok(Options::default())).await.err().map(|left| left.in_full()));
            _ = erase_positions(&self.frontend.node, source.id, |_| true).await;
        }
        Ok(notices)
    }

    async fn add_table(&self, catalog: &Catalog, table: &WrittenName) -> Result<Vec<String>> {
        let source = catalog.connector(self.object, self.name)?;
        if source.system != System::Postgres {
            return Err(Error::unsupported("ADD TABLE for a Kafka source"));
        } else if source.is_paused {
            let message = format!("source \"{}\" is not running", self.name);
            return Err(Error::new(SqlState::new(b"55000"), message).with_hint("RESUME it first, or RELOAD it."));
        }
        // The table may come with a snapshot that is under way.
        loaded(self.frontend, source.id, None).await?;
        let options = Options::resolve(&source.options, catalog)?;
        let found = postgres::source::find_table(&options, table).await.map_err(|error| options.scrub(error))?;
        let added = std::sync::Mutex::new(None);
        let add = |catalog: &Catalog| {
            let (mut source, mut catalog) =
                (Connector::clone(catalog.connector(self.object, self.name)?), catalog.clone());
            *added.lock().map_err(Error::internal)? = Some(found(&mut catalog, &mut source)?);
            catalog.with_connector(source)
        };
        self.commit(add).await?;
        loaded(self.frontend, source.id, added.into_inner().map_err(Error::internal)?).await
    }

    async fn drop_secret(&self, catalog: &Catalog, cascade: bool) -> Result<Vec<String>> {
        let mut notices = Vec::new();
        for user in catalog.connectors().filter(|connector| cascade && connector.uses_secret(self.name)) {
            notices.push(format!("drop cascades to {} {}", user.object().noun(), user.name));
            notices.extend(self.drop(&*self.frontend.node.catalog().await?, user, true).await?);
        }
        let remove = |catalog: &Catalog| match catalog.connectors().find(|it| it.uses_secret(self.name)) {
            None => catalog.with_secret(self.name, None),
            Some(user) => {
                let (name, noun) = (self.name, user.object().noun());
                let message = format!("cannot drop secret {name} because {noun} {} depends on it", user.name);
                Err(Error::new(SqlState::DEPENDENT_OBJECTS, message)
                    .with_hint("Use DROP ... CASCADE to drop that too."))
            }
        };
        self.commit(remove).await.map(|_| notices)
    }

    /// The catalog lets go of it last, so that a failure on the way leaves nothing elsewhere that is forgotten here.
    async fn drop(&self, catalog: &Catalog, connector: &Connector, cascade: bool) -> Result<Vec<String>> {
        let id = connector.id;
        without(catalog, id, cascade)?;
        let mut notices = Vec::new();
        if connector.object() == ConnectorObject::Source {
            let pause = |catalog: &Catalog| match catalog.connector_by_id(id) {
                Some(source) => catalog.with_connector(Connector { is_paused: true, ..Connector::clone(source) }),
                None => Ok(catalog.clone()),
            };
            self.frontend.node.alter(|catalog| pause(catalog).map(changed_to)).await?;
            let options = Options::resolve(&connector.options, catalog);
            if let Err(left) = kinds::remove(connector, options.clone()).await {
                notices.push(options.unwrap_or_default().scrub(left).in_full());
            }
        }
        notices.extend(self.commit_altered(|catalog| without(catalog, id, cascade)).await?);
        // What is left after a failure here is a row for each partition.
        _ = erase_positions(&self.frontend.node, id, |_| true).await;
        Ok(notices)
    }
}

/// The others hold only for the statement that has them.
fn is_kept(option: &str) -> bool {
    ![REPLACE_OPTION, kafka::source::RESEND_OPTION].contains(&option)
}

/// Runs one statement that changes the catalog, and gives what it has created.
pub(crate) fn apply(catalog: &mut Catalog, statement: &str) -> Result<Option<RelationId>> {
    let altered = altered_by(catalog, statement)?;
    altered.catalog.into_iter().for_each(|changed| *catalog = changed);
    Ok(altered.created)
}

fn altered_by(catalog: &Catalog, statement: &str) -> Result<Altered> {
    catalog.alter(&parse_change(statement)?)
}

pub(crate) fn parse_change(statement: &str) -> Result<sql::Alter> {
    match &sql::parse(statement)?[..] {
        [Statement::Alter(alter)] => Ok(alter.clone()),
        _ => Err(Error::new(SqlState::SYNTAX_ERROR, "syntax error in the list of columns")),
    }
}

/// `catalog` without a connector, and without a source's table or schema.
fn without(catalog: &Catalog, id: u64, cascade: bool) -> Result<Altered> {
    let Some(connector) = catalog.connector_by_id(id) else { return Ok(changed_to(catalog.clone())) };
    let sinks = if cascade { catalog.sinks_made_from(connector.tables()) } else { Vec::new() };
    let mut dropped =
        changed_to(sinks.iter().fold(catalog.without_connector(id), |rest, sink| rest.without_connector(sink.id)));
    dropped.notices.extend(sinks.iter().map(|sink| sql::Notice::Info(format!("drop cascades to sink {}", sink.name))));
    let tables = connector.tables().iter().filter_map(|table| Some(catalog.current(*table)?.qualified.sql()));
    let tables = Vec::from_iter(tables).join(", ");
    let has_schema = connector.object() == ConnectorObject::Source && connector.system == System::Postgres;
    let types =
        catalog.objects().filter(|it| has_schema && it.name.schema == connector.name && it.body.noun() == "type");
    let types = Vec::from_iter(types.map(|it| it.name.sql())).join(", ");
    let statements = [
        (!tables.is_empty()).then(|| format!("DROP TABLE {tables}")),
        (!types.is_empty()).then(|| format!("DROP TYPE {types}")),
        has_schema.then(|| format!("DROP SCHEMA IF EXISTS {}", quote_identifier(&connector.name))),
    ];
    for statement in statements.into_iter().flatten() {
        let statement = if cascade { statement + " CASCADE" } else { statement };
        let altered = altered_by(dropped.catalog.as_ref().unwrap_or(catalog), &statement)?;
        dropped.catalog = altered.catalog.or(dropped.catalog);
        dropped.notices.extend(altered.notices);
    }
    Ok(dropped)
}

/// As a `WITH` clause.
fn take_table_options(options: &mut BTreeMap<String, OptionValue>) -> Result<String> {
    let taken = TABLE_OPTIONS.into_iter().filter_map(|name| match options.remove(name)? {
        OptionValue::Text(text) => Some(Ok(format!("{name} = {}", quote_literal(&text)))),
        _ => Some(Err(invalid(format!("{name} can't be a secret")))),
    });
    let taken = taken.collect::<Result<Vec<_>>>()?;
    Ok(if taken.is_empty() { String::new() } else { format!(" WITH ({})", taken.join(", ")) })
}

/// Waits until a source has its snapshot, and has caught up. Fails if it stops first, or keeps failing. Gives why any of its
/// tables has stopped. With a `table`, it also waits until that has settled, and fails if that stops.
pub(crate) async fn loaded(frontend: &Frontend, id: u64, table: Option<RelationId>) -> Result<Vec<String>> {
    let (mut last_look, mut retrying) = (Instant::now(), Duration::ZERO);
    let canceled =
        |how| Error::new(SqlState::QUERY_CANCELED, format!("the source was {how} before it had its snapshot"));
    loop {
        match frontend.node.known_catalog().connector_by_id(id) {
            None => return Err(canceled("dropped")),
            Some(source) if let Some(why) = table.and_then(|table| source.why_stopped(table)) => {
                return Err(why.clone());
            }
            Some(source)
                if !source.is_loading
                    && !source.is_behind
                    && table.is_none_or(|it| !source.unsettled.contains_key(&it)) =>
            {
                return Ok(source
                    .tables()
                    .iter()
                    .filter_map(|table| source.why_stopped(*table))
                    .map(Error::in_full)
                    .collect());
            }
            Some(source) if source.is_paused => {
                return Err(source.failure.clone().unwrap_or_else(|| canceled("paused")));
            }
            Some(source) if last_look.elapsed() >= STATUS_PERIOD => {
                last_look = Instant::now();
                let mut rows = frontend.monitor.facts().await.sources.into_iter();
                let is_failing =
                    table.and_then(|it| source.unsettled.get(&it)).is_some_and(|it| it.why.starts_with(COPY_FAILED));
                let Some(row) = rows.find(|row| row.name == source.name && (is_failing || row.state == "retrying"))
                else {
                    continue;
                };
                retrying += STATUS_PERIOD;
                if retrying >= MAX_RETRYING {
                    let message = format!("the source's snapshot keeps failing: {}", row.error.unwrap_or_default());
                    return Err(Error::new(SqlState::new(b"55000"), message)
                        .with_hint("The source exists, and goes on trying. system.sources shows how it fares."));
                }
            }
            Some(_) => tokio::time::sleep(WAIT_STEP).await,
        }
    }
}

/// The name under which the cluster keeps the position of one of a source's partitions.
pub(crate) fn position_name(source: u64, partition: u32) -> String {
    format!("{source:016x}.{partition}")
}

/// Forgets the positions of those of a source's partitions that `are_over`.
pub(crate) async fn erase_positions(node: &Node, source: u64, are_over: impl Fn(u32) -> bool) -> Result<()> {
    let now = node.read(None).await?;
    for record in node.last_numbers(now.time()).await?.into_keys() {
        let Some(name) = record.strip_suffix(POSITION_SUFFIX) else { continue };
        let partition = name.rsplit('.').next().and_then(|partition| partition.parse().ok());
        if partition.is_some_and(|partition| are_over(partition) && position_name(source, partition) == name) {
            node.position_writer(name, Arc::new(|_| Ok(()))).await?.erase().await?;
        }
    }
    Ok(())
}
