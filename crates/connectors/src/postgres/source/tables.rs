//! Which of our tables follows which upstream table. The source's notes keep that, with each table's last known shape.

use std::sync::Arc;

use sql::{Catalog, Connector, Error, QualifiedName, Relation, Result, Role, SqlState, Unreadable};

use super::shape::Shape;
use crate::statements::apply;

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

    /// Adds a table for `shape` to `source`, under the upstream's name. If two schemas have that, the second's comes before it.
    pub fn create(catalog: &mut Catalog, source: &mut Connector, shape: &Shape) -> Result<()> {
        let names = [shape.name.clone(), format!("{}_{}", shape.schema, shape.name)];
        let [plain, prefixed] = names.map(|name| QualifiedName::new(&source.name, &name));
        let name = if catalog.relation(&plain.to_string()).is_err() { plain } else { prefixed };
        let created =
            apply(catalog, &format!("CREATE TABLE {} {}", name.sql(), shape.definition())).map_err(|error| {
                Error { message: format!("cannot make a table for {}: {error}", shape.sql_name()), ..error }
                    .with_hint("Leave that table, or that column, out of the publication.")
            })?;
        let relation = created.and_then(|id| catalog.by_id(id)).ok_or_else(|| Error::internal("no table was made"))?;
        source.role = Role::Source { tables: [source.tables(), &[relation.lineage]].concat() };
        source.unreadable.insert(relation.lineage, Unreadable::Loading);
        Self { relation: relation.clone(), shape: shape.clone() }.save(source)
    }

    pub fn save(&self, source: &mut Connector) -> Result<()> {
        source.notes.insert(note_name(&self.relation), serde_json::to_string(&self.shape).map_err(Error::internal)?);
        Ok(())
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

fn note_name(table: &Relation) -> String {
    format!("{NOTE_PREFIX}{}", table.qualified.name)
}

/// Whether `error`, from making a batch, is about a value and so would come again.
pub fn is_about_a_value(error: &Error) -> bool {
    ![SqlState::OUT_OF_MEMORY, SqlState::QUERY_CANCELED].contains(&error.sqlstate)
}
