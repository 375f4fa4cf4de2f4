//! Which of our tables follows which upstream table. The source's notes keep that, with each table's last known shape.

use std::collections::BTreeMap;
use std::sync::Arc;

use node::Node;
use repr::RelationId;
use sql::{
    Altered, Body, Catalog, Connector, Error, OptionValue, QualifiedName, Relation, Result, Role, SearchPath, SqlState,
    SqlType, Unreadable, Zone, quote_literal,
};

use super::drift::Loss;
use super::names;
use super::pgoutput::Oid;
use super::review::Members;
use super::shape::{Enum, Shape};
use crate::migration::{aside, current, unsettle};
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
        source.tables().iter().filter_map(|table| catalog.current(*table)).map(|it| Self::saved(source, it)).collect()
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
    pub fn create(catalog: &mut Catalog, source: &mut Connector, shape: &Shape) -> Result<Self> {
        // Those that have its names may be about to give them up.
        let interim = || aside(&shape.name, |name| names::is_taken(catalog, &source.name, name));
        let name = names::free_name(catalog, &source.name, shape).unwrap_or_else(interim);
        let name = QualifiedName::new(&source.name, &name);
        let relation = create_table(catalog, &name, shape, expires_at(source)?, &zone(source)?)?;
        source.role = Role::Source { tables: [source.tables(), &[relation.lineage]].concat() };
        source.unreadable.insert(relation.lineage, Unreadable::Loading);
        let table = Self { relation, shape: shape.clone() };
        shape.flaw().iter().for_each(|why| table.stop(source, why));
        table.save(catalog, source).map(|()| table)
    }

    /// Has `source` copy the table of this `shape` while it goes on with the others. Gives our table for it, which may be one that
    /// exists, or one that has followed a table of the same name which is no longer among the publication's `members`.
    pub fn add(catalog: &mut Catalog, source: &mut Connector, shape: &Shape, members: &Members) -> Result<RelationId> {
        let all = Self::all(catalog, source)?;
        let is_stopped = |table: &Self| source.why_stopped(table.relation.lineage).is_some();
        // One that has been revived keeps its old shape until its copy is published.
        let is_free = |table: &Self| {
            !members.contains_key(&table.shape.oid)
                && (is_stopped(table) || source.unsettled.contains_key(&table.relation.lineage))
        };
        let namesakes = all.iter().filter(|it| is_free(it) && it.shape.sql_name() == shape.sql_name());
        let namesake = || namesakes.min_by_key(|it| is_stopped(it));
        let table = match all.iter().find(|it| it.shape.oid == shape.oid).or_else(namesake) {
            Some(table) if !is_stopped(table) && source.unsettled.contains_key(&table.relation.lineage) => {
                return Ok(table.relation.lineage);
            }
            Some(table) => {
                table.revive(source);
                table.clone()
            }
            None => Self::create(catalog, source, shape)?,
        };
        table.lose(catalog, source, &Loss::Republished(format!("{} is to be copied", shape.sql_name())))?;
        Ok(table.relation.lineage)
    }

    /// If it has stopped, it waits for a snapshot instead.
    pub fn revive(&self, source: &mut Connector) {
        if source.why_stopped(self.relation.lineage).is_some() {
            source.unreadable.insert(self.relation.lineage, Unreadable::Loading);
        }
    }

    /// Stops it, or has it copied again.
    pub fn lose(&self, catalog: &Catalog, source: &mut Connector, loss: &Loss) -> Result<()> {
        let lineage = self.relation.lineage;
        let Some(relation) = catalog.current(lineage).filter(|_| source.why_stopped(lineage).is_none()) else {
            return Ok(());
        };
        // This one may be a successor that is given up.
        let mut saved = Self::saved(source, relation)?;
        match loss {
            Loss::Stop(why) => saved.stop(source, why),
            Loss::Reload(why) => _ = unsettle(source, lineage, why),
            Loss::Republished(why) => {
                unsettle(source, lineage, why);
                saved.shape.require_slot();
            }
        }
        saved.save(catalog, source)
    }

    fn saved(source: &Connector, relation: &Arc<Relation>) -> Result<Self> {
        let note = source.notes.get(&note_name(relation)).map_or("", String::as_str);
        Ok(Self { relation: relation.clone(), shape: serde_json::from_str(note).map_err(Error::internal)? })
    }

    /// Saves `all` of a source's tables under the names that they and their columns have now.
    pub fn save_all(catalog: &Catalog, source: &mut Connector, all: &[Self]) -> Result<()> {
        source.notes.retain(|name, _| !name.starts_with(NOTE_PREFIX));
        all.iter().try_for_each(|table| table.save(catalog, source))?;
        stored_as_text(catalog, source).map(|found| source.stored_as_text = found)
    }

    /// Takes the ids out of all shapes, once the upstream may have given them to other tables and columns.
    pub fn forget_ids(catalog: &Catalog, source: &mut Connector) -> Result<()> {
        Self::all(catalog, source)?.into_iter().try_for_each(|mut table| {
            table.shape.forget_ids();
            table.save(catalog, source)
        })
    }

    /// An online change of schema fills another table, drops the old one, and gives its name to the new. Views are then to follow
    /// that, as they would a table that was created under the name. So this drops our table for it, unless that has readers too.
    /// `published` has the present shapes. Gives the ids of those that are to be added again.
    pub fn make_way(
        catalog: &mut Catalog,
        source: &mut Connector,
        published: &[&Shape],
        is_member: impl Fn(Oid) -> bool,
    ) -> Result<Vec<Oid>> {
        let (all, mut freed) = (Self::all(catalog, source)?, Vec::new());
        for left in all.iter().filter(|it| !is_member(it.shape.oid)) {
            let is_namesake = |it: &&&Shape| (&it.schema, &it.name) == (&left.shape.schema, &left.shape.name);
            let Some(heir) = published.iter().find(is_namesake) else { continue };
            let is_renamed = |it: &&Self| it.shape.oid == heir.oid && it.shape.sql_name() != heir.sql_name();
            if let Some(shadow) = all.iter().find(is_renamed).filter(|_| !freed.contains(&heir.oid))
                && left.dropped(catalog, source)?.is_none()
                && let Some(without) = shadow.dropped(catalog, source)?
            {
                (*catalog, *source) = without;
                freed.push(heir.oid);
            }
        }
        Ok(freed)
    }

    /// Both without it, unless something is made from it.
    fn dropped(&self, catalog: &Catalog, source: &Connector) -> Result<Option<(Catalog, Connector)>> {
        let (mut catalog, mut source) = (catalog.clone(), source.clone());
        self.drop_or_stop(&mut catalog, &mut source, "it was dropped")?;
        Ok((!source.tables().contains(&self.relation.lineage)).then_some((catalog, source)))
    }

    /// It only stops if something is made from it.
    pub fn drop_or_stop(&self, catalog: &mut Catalog, source: &mut Connector, why: &str) -> Result<()> {
        self.stop(source, why);
        *catalog = catalog.with_connector(source.clone())?;
        let relation = current(catalog, self.relation.lineage)?;
        if apply(catalog, &format!("DROP TABLE {}", relation.qualified.sql())).is_ok() {
            source.clone_from(catalog.connector_by_id(source.id).ok_or_else(|| Error::internal("a source is gone"))?);
            source.notes.remove(&note_name(&relation));
        }
        Ok(())
    }

    /// The note goes by the table's name in `catalog`. The one that we know it by may have passed to another.
    pub fn save(&self, catalog: &Catalog, source: &mut Connector) -> Result<()> {
        let relation = current(catalog, self.relation.lineage)?;
        source.notes.insert(note_name(&relation), serde_json::to_string(&self.shape).map_err(Error::internal)?);
        Ok(())
    }

    /// Has every read of it fail from now on.
    pub fn stop(&self, source: &mut Connector, why: &str) {
        let (ours, theirs) = (&self.relation, &self.shape);
        let hint = format!(
            "Once that is mended, ALTER SOURCE {} ADD TABLE {} copies it again. Or, once it is out of the publication, DROP TABLE {}.",
            QualifiedName::new("", &source.name).sql(),
            QualifiedName::new(&theirs.schema, &theirs.name).sql(),
            ours.qualified.sql()
        );
        self.stop_with_hint(source, why, hint);
    }

    fn stop_with_hint(&self, source: &mut Connector, why: &str, hint: String) {
        let Relation { name, lineage, .. } = &*self.relation;
        let message = format!("table \"{name}\"{}{why}", self.what_has_stopped());
        source.unsettled.remove(lineage);
        source.unreadable.insert(*lineage, Unreadable::Stopped(Error::new(TABLE_STOPPED, message).with_hint(hint)));
    }

    fn what_has_stopped(&self) -> String {
        format!(" no longer follows {}.{}: ", self.shape.schema, self.shape.name)
    }

    /// Makes the errors of the stopped tables fit the names that all have now.
    pub fn restate_stops(catalog: &Catalog, source: &mut Connector) -> Result<()> {
        let all = Self::all(catalog, source)?;
        for table in &all {
            let Some(message) = source.why_stopped(table.relation.lineage).map(|it| it.message.clone()) else {
                continue;
            };
            let Some((_, why)) = message.split_once(&table.what_has_stopped()) else { continue };
            let is_heir = |it: &&Self| {
                it.shape.sql_name() == table.shape.sql_name() && source.why_stopped(it.relation.lineage).is_none()
            };
            let Some(heir) = all.iter().find(is_heir) else {
                table.stop(source, why);
                continue;
            };
            let [heir, own] = [heir, table].map(|it| it.relation.qualified.sql());
            let hint = format!("Have its views read {heir}, by CREATE OR REPLACE, and then DROP TABLE {own}.");
            table.stop_with_hint(source, why, hint);
        }
        Ok(())
    }
}

/// The first release followed the table in which sinks keep their times, which no source can. A copy that is in use stops instead.
pub async fn drop_copies_of_sinks_table(task: &Task) -> Result<()> {
    for table in Followed::running(task)?.iter().filter(|table| table.shape.name == "deltrie_sinks") {
        task.alter(|catalog, source| table.drop_or_stop(catalog, source, "that belongs to sinks, so drop this copy"))
            .await?;
    }
    Ok(())
}

/// Which of our `TEXT` columns stand for stored types, as those of a source that an earlier release made do.
pub fn stored_as_text(catalog: &Catalog, source: &Connector) -> Result<BTreeMap<String, BTreeMap<String, String>>> {
    let mut found = BTreeMap::<_, BTreeMap<_, _>>::new();
    for Followed { relation, shape } in Followed::all(catalog, source)? {
        for (position, (field, column)) in relation.schema.fields().iter().zip(&shape.columns).enumerate() {
            if SqlType::of_field(field) == SqlType::Text
                && let Some(stored) = column.stored_type_name(shape.key().contains(&position))
            {
                found.entry(relation.qualified.name.clone()).or_default().insert(field.name().clone(), stored);
            }
        }
    }
    Ok(found)
}

/// Tells the catalog of [those](stored_as_text).
pub async fn note_stored_as_text(node: &Node, source: u64) -> Result<()> {
    let noted = |catalog: &Catalog| {
        let Some(source) = catalog.connector_by_id(source) else { return Ok(None) };
        let stored_as_text = stored_as_text(catalog, source)?;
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

/// The zone in which `expires_at` was written.
pub fn zone(source: &Connector) -> Result<Zone> {
    Ok(source.notes.get(ZONE).map(|name| Zone::parse(name)).transpose()?.unwrap_or_default())
}

/// Its rows expire if it has all the columns that `expires_at` names.
pub fn create_table(
    catalog: &mut Catalog,
    name: &QualifiedName,
    shape: &Shape,
    expires_at: Option<&str>,
    zone: &Zone,
) -> Result<Arc<Relation>> {
    let schema = &name.schema;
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
pub fn add_enum(catalog: &mut Catalog, name: &QualifiedName, upstream: &Enum) -> Result<()> {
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
