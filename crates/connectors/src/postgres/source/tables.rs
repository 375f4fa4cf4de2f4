//! Which of our tables follows which upstream table. The source's notes keep that, with each table's last known shape.

use std::sync::Arc;

use sql::{
    Altered, Body, Catalog, Connector, Error, OptionValue, QualifiedName, Relation, Result, Role, SearchPath, SqlState,
    Unreadable, quote_literal,
};

use super::shape::{Column, Shape};
use crate::options::invalid;
use crate::statements::{apply, parse_change};
use crate::task::Task;

pub const EXPIRES_AT: &str = "expires_at";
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
    pub fn running(catalog: &Catalog, source: &Connector) -> Result<Vec<Self>> {
        let mut tables = Self::all(catalog, source)?;
        tables.retain(|table| source.why_stopped(table.relation.lineage).is_none());
        Ok(tables)
    }

    /// Adds a table for `shape` to `source`.
    pub fn create(catalog: &mut Catalog, source: &mut Connector, shape: &Shape) -> Result<()> {
        let relation = &create_table(catalog, &source.name, shape, expires_at(source)?)?;
        source.role = Role::Source { tables: [source.tables(), &[relation.lineage]].concat() };
        source.unreadable.insert(relation.lineage, Unreadable::Loading);
        Self { relation: relation.clone(), shape: shape.clone() }.save(source)
    }

    /// Gives our table the columns that `shape` has after its own, with their values in its rows, and `shape` as its own.
    /// No write of the source may be under way. `also` changes the source at the same time. A table that can't have them stops.
    pub async fn widen(&self, task: &Task, shape: &Shape, also: impl Fn(&mut Connector) + Send + Sync) -> Result<()> {
        match self.try_to_widen(task, shape, also).await {
            Err(error) if is_about_a_value(&error) => self.stop_for(task, &error.message).await,
            outcome => outcome,
        }
    }

    async fn try_to_widen(
        &self,
        task: &Task,
        shape: &Shape,
        also: impl Fn(&mut Connector) + Send + Sync,
    ) -> Result<()> {
        let widened = Self { relation: self.relation.clone(), shape: shape.clone() };
        let note = |source: &mut Connector| widened.save(source).map(|()| also(source));
        let added = &shape.columns[self.shape.columns.len()..];
        let schema = &task.connector.name;
        task.alter(|catalog, source| {
            add_enums(catalog, schema, shape)?;
            if added.is_empty() { note(source) } else { Ok(()) }
        })
        .await?;
        if added.is_empty() {
            return Ok(());
        }
        let add = |column: &Column| {
            let default = column.missing.as_deref().map_or_else(|| "NULL".to_owned(), quote_literal);
            format!("ADD COLUMN {} DEFAULT {default}", column.definition(schema, false))
        };
        let actions = Vec::from_iter(added.iter().map(add)).join(", ");
        let statement = parse_change(&format!("ALTER TABLE {} {actions}", self.relation.qualified.sql()))?;
        let change = |catalog: &Catalog| {
            let mut source = Connector::clone(task.current(catalog)?);
            note(&mut source)?;
            let altered = catalog.without_connector(source.id).alter(&statement)?;
            Ok(Altered { catalog: altered.catalog.map(|it| it.with_connector(source)).transpose()?, ..altered })
        };
        let frontend = &task.frontend;
        let rewrite = frontend.prepare_rewrite(&statement, change, &frontend.session, task.permission()).await?;
        frontend.switch(rewrite.ok_or_else(|| Error::internal("a table was not rewritten"))?, change).await.map(drop)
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

pub fn expires_at(source: &Connector) -> Result<Option<&str>> {
    match source.options.get(EXPIRES_AT) {
        None => Ok(None),
        Some(OptionValue::Text(text)) => Ok(Some(text)),
        Some(OptionValue::Secret(_)) => Err(invalid("expires_at can't be a secret")),
    }
}

/// It gets the upstream's name, unless another has that. Then the upstream's schema comes before it.
/// Its rows expire if it has all the columns that `expires_at` names.
pub fn create_table(
    catalog: &mut Catalog,
    schema: &str,
    shape: &Shape,
    expires_at: Option<&str>,
) -> Result<Arc<Relation>> {
    let names = [shape.name.clone(), format!("{}_{}", shape.schema, shape.name)];
    let [plain, prefixed] = names.map(|name| QualifiedName::new(schema, &name));
    let name = if catalog.relation(&plain.to_string()).is_err() { plain } else { prefixed };
    let statement = format!("CREATE TABLE {} {}", name.sql(), shape.definition(schema));
    let expiring = expires_at.map(|text| format!("{statement} WITH ({EXPIRES_AT} = {})", quote_literal(text)));
    let create = |catalog: &mut Catalog| match expiring.map(|expiring| apply(catalog, &expiring)) {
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
fn add_enums(catalog: &mut Catalog, schema: &str, shape: &Shape) -> Result<()> {
    for upstream in shape.columns.iter().filter_map(|column| column.enum_type.as_ref()) {
        let name = QualifiedName::new(schema, &upstream.name);
        let labels = Vec::from_iter(upstream.labels.iter().map(|(_, label)| quote_literal(label)));
        let Ok(ours) = catalog.object_named("type", &(&name).into(), &SearchPath::DEFAULT) else {
            apply(catalog, &format!("CREATE TYPE {} AS ENUM ({})", name.sql(), labels.join(", ")))?;
            continue;
        };
        let known = if let Body::Enum(known) = &ours.body { known.clone() } else { Vec::new() };
        // From the last, so that the one after each is there already.
        for (position, _) in upstream.labels.iter().enumerate().rev().filter(|(_, (_, label))| !known.contains(label)) {
            let place = labels.get(position + 1).map_or_else(String::new, |next| format!(" BEFORE {next}"));
            apply(catalog, &format!("ALTER TYPE {} ADD VALUE {}{place}", name.sql(), labels[position]))?;
        }
    }
    Ok(())
}

fn note_name(table: &Relation) -> String {
    format!("{NOTE_PREFIX}{}", table.qualified.name)
}

/// Whether `error`, from making a batch or a column, is about a value or a name, and so would come again.
pub fn is_about_a_value(error: &Error) -> bool {
    let is_of_class = |class: &&str| error.sqlstate.as_str().starts_with(class);
    ["0A", "22", "23", "54", "42P16"].iter().any(is_of_class)
}
