//! Which of our tables follows which upstream table. The source's notes keep that, with each table's last known shape.

use std::collections::BTreeMap;
use std::sync::Arc;

use node::Node;
use sql::{
    Altered, Body, Catalog, Connector, Error, OptionValue, QualifiedName, Relation, Result, Role, SearchPath, SqlState,
    SqlType, Unreadable, Zone, quote_literal,
};

use super::shape::{Enum, Shape};
use crate::options::invalid;
use crate::statements::{apply, parse_change};
use crate::task::Task;

pub const EXPIRES_AT: &str = "expires_at";
/// The note with the zone in which `expires_at` was written. It is UTC if there is none.
pub const ZONE: &str = "timezone";
pub const KEYS_CLASH: &str = "two of its citext keys differ upstream, but have the same lower case here";
const NOTE_PREFIX: &str = "table ";
const TABLE_STOPPED: SqlState = SqlState::new(b"55000");

#[derive(Clone)]
pub struct Followed {
    pub relation: Arc<Relation>,
    pub shape: Shape,
}

impl Followed {
    /// All of a source's tables, those that have stopped too.
    pub fn all(catalog: &Catalog, source: &Connector) -> Result<Vec<Self>> {
        let followed = |relation: &Arc<Relation>| {
            let note = source.notes.get(&note_name(relation)).map_or("", String::as_str);
            Ok(Self { relation: relation.clone(), shape: serde_json::from_str(note).map_err(Error::internal)? })
        };
        source.tables().iter().filter_map(|table| catalog.current(*table)).map(followed).collect()
    }

    /// Those that have not.
    pub fn running(task: &Task) -> Result<Vec<Self>> {
        let catalog = &task.node.known_catalog();
        let source = task.current(catalog)?;
        let mut tables = Self::all(catalog, source)?;
        tables.retain(|table| source.why_stopped(table.relation.lineage).is_none());
        Ok(tables)
    }

    /// Adds a table for `shape` to `source`.
    pub fn create(catalog: &mut Catalog, source: &mut Connector, shape: &Shape) -> Result<()> {
        let zone = source.notes.get(ZONE).map(|name| Zone::parse(name)).transpose()?.unwrap_or_default();
        let relation = create_table(catalog, &source.name, shape, expires_at(source)?, &zone)?;
        source.role = Role::Source { tables: [source.tables(), &[relation.lineage]].concat() };
        source.unreadable.insert(relation.lineage, Unreadable::Loading);
        let table = Self { relation, shape: shape.clone() };
        shape.flaw().iter().for_each(|why| table.stop(source, why));
        table.save(source)
    }

    pub fn save(&self, source: &mut Connector) -> Result<()> {
        source.notes.insert(note_name(&self.relation), serde_json::to_string(&self.shape).map_err(Error::internal)?);
        Ok(())
    }

    /// Commits [`Self::stop`].
    pub async fn stop_for(&self, task: &Task, why: &str) -> Result<()> {
        let stop = |_: &mut Catalog, source: &mut Connector| {
            self.stop(source, why);
            Ok(())
        };
        task.alter(stop).await
    }

    /// Has every read of it fail from now on.
    pub fn stop(&self, source: &mut Connector, why: &str) {
        let (ours, theirs) = (&self.relation, &self.shape);
        let message = format!("table \"{}\" no longer follows {}.{}: {why}", ours.name, theirs.schema, theirs.name);
        let hint = format!(
            "ALTER SOURCE {} RELOAD copies it again. If its columns or its key differ now, DROP TABLE {} first.",
            QualifiedName::new("", &source.name).sql(),
            ours.qualified.sql()
        );
        source.unreadable.insert(ours.lineage, Unreadable::Stopped(Error::new(TABLE_STOPPED, message).with_hint(hint)));
    }
}

/// The first release followed the table in which sinks keep their times, which no source can. A copy that is in use stops instead.
pub async fn drop_copies_of_sinks_table(task: &Task) -> Result<()> {
    for table in Followed::running(task)?.iter().filter(|table| table.shape.name == "deltrie_sinks") {
        let drop_it = |catalog: &mut Catalog, source: &mut Connector| {
            table.stop(source, "that belongs to sinks, so drop this copy");
            *catalog = catalog.with_connector(source.clone())?;
            if apply(catalog, &format!("DROP TABLE {}", table.relation.qualified.sql())).is_ok() {
                source.clone_from(task.current(catalog)?);
            }
            Ok(())
        };
        task.alter(drop_it).await?;
    }
    Ok(())
}

/// Tells the catalog which of our `TEXT` columns stand for stored types, as those of a source that an earlier release made do.
pub async fn note_stored_as_text(node: &Node, source: u64) -> Result<()> {
    let find = |catalog: &Catalog, source: &Connector| {
        let mut found = BTreeMap::<_, BTreeMap<_, _>>::new();
        for Followed { relation, shape } in Followed::all(catalog, source)? {
            for (position, (field, column)) in relation.schema.fields().iter().zip(&shape.columns).enumerate() {
                if SqlType::of_field(field) == SqlType::Text
                    && let Some(stored) = column.stored_type_name(shape.key().contains(&position))
                {
                    found.entry(relation.qualified.name.clone()).or_default().insert(column.name.clone(), stored);
                }
            }
        }
        Ok::<_, Error>(found)
    };
    let noted = |catalog: &Catalog| {
        let Some(source) = catalog.connector_by_id(source) else { return Ok(None) };
        let stored_as_text = find(catalog, source)?;
        let is_new = stored_as_text != source.stored_as_text;
        is_new.then(|| catalog.with_connector(Connector { stored_as_text, ..Connector::clone(source) })).transpose()
    };
    if noted(&node.known_catalog())?.is_none() {
        return Ok(());
    }
    node.alter(|catalog| Ok(Altered { catalog: noted(catalog)?, created: None, notices: Vec::new() })).await.map(drop)
}

pub fn expires_at(source: &Connector) -> Result<Option<&str>> {
    match source.options.get(EXPIRES_AT) {
        None => Ok(None),
        Some(OptionValue::Text(text)) => Ok(Some(text)),
        Some(_) => Err(invalid("expires_at can't be a secret")),
    }
}

/// It gets the upstream's name, unless another has that. Then the upstream's schema comes before it.
/// Its rows expire if it has all the columns that `expires_at` names.
pub fn create_table(
    catalog: &mut Catalog,
    schema: &str,
    shape: &Shape,
    expires_at: Option<&str>,
    zone: &Zone,
) -> Result<Arc<Relation>> {
    let names = [shape.name.clone(), format!("{}_{}", shape.schema, shape.name)];
    let [plain, prefixed] = names.map(|name| QualifiedName::new(schema, &name));
    let name = if catalog.relation(&plain.to_string()).is_err() { plain } else { prefixed };
    let statement = format!("CREATE TABLE {} {}", name.sql(), shape.definition(schema));
    let expiring = expires_at.map(|text| format!("{statement} WITH ({EXPIRES_AT} = {})", quote_literal(text)));
    let in_zone = |catalog: &mut Catalog, statement: &str| {
        let altered = catalog.alter(&parse_change(statement)?.within(zone, &SearchPath::DEFAULT))?;
        altered.catalog.into_iter().for_each(|changed| *catalog = changed);
        Ok::<_, Error>(altered.created)
    };
    let create = |catalog: &mut Catalog| match expiring.map(|expiring| in_zone(catalog, &expiring)) {
        Some(Err(error)) if error.sqlstate == SqlState::UNDEFINED_COLUMN => apply(catalog, &statement),
        Some(outcome) => outcome,
        None => apply(catalog, &statement),
    };
    let created = add_enums(catalog, schema, shape).and_then(|()| create(catalog)).map_err(|error| {
        Error { message: format!("cannot make a table for {}: {error}", shape.sql_name()), ..error }
            .with_hint("Leave that table, or that column, out of the publication.")
    })?;
    created.and_then(|id| catalog.by_id(id).cloned()).ok_or_else(|| Error::internal("no table was made"))
}

/// Gives `schema` the enums that `shape` uses, with all their labels in the upstream's order.
pub fn add_enums(catalog: &mut Catalog, schema: &str, shape: &Shape) -> Result<()> {
    let mut enums = shape.columns.iter().filter_map(|column| column.enum_type.as_ref());
    enums.try_for_each(|upstream| add_enum(catalog, &QualifiedName::new(schema, &upstream.name), upstream))
}

/// While a type is in use it can only gain labels.
fn add_enum(catalog: &mut Catalog, name: &QualifiedName, upstream: &Enum) -> Result<()> {
    let labels = Vec::from_iter(upstream.labels.iter().map(|(_, label)| label.clone()));
    let quoted = Vec::from_iter(labels.iter().map(|label| quote_literal(label)));
    let known = match catalog.object_named("type", &name.into(), &SearchPath::DEFAULT).map(|ours| ours.body.clone()) {
        Ok(Body::Enum(known)) if known == labels => return Ok(()),
        Ok(Body::Enum(known)) if apply(catalog, &format!("DROP TYPE {}", name.sql())).is_err() => known,
        _ => return apply(catalog, &format!("CREATE TYPE {} AS ENUM ({})", name.sql(), quoted.join(", "))).map(drop),
    };
    if !known.iter().filter(|it| labels.contains(it)).eq(labels.iter().filter(|it| known.contains(it))) {
        let message =
            format!("the labels of {} are in another order upstream, so all that uses it must be dropped", name.sql());
        return Err(Error::new(SqlState::INVALID_DEFINITION, message));
    }
    // From the last, so that the one after each is there already.
    for position in (0..labels.len()).rev().filter(|&position| !known.contains(&labels[position])) {
        let place = quoted.get(position + 1).map_or_else(String::new, |next| format!(" BEFORE {next}"));
        apply(catalog, &format!("ALTER TYPE {} ADD VALUE {}{place}", name.sql(), quoted[position]))?;
    }
    Ok(())
}

fn note_name(table: &Relation) -> String {
    format!("{NOTE_PREFIX}{}", table.qualified.name)
}

/// Whether `error`, from making a batch or a column, is about a value or a name, and so would come again.
pub fn is_about_a_value(error: &Error) -> bool {
    let is_of_class = |class: &&str| error.sqlstate.as_str().starts_with(class);
    ["0A", "22", "23", "42", "54"].iter().any(is_of_class)
}
