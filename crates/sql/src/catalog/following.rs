//! An `ALTER` that has already happened upstream, and that a source's table must follow.
//!
//! No view can refuse it. Each is planned again for the new types. One that needs a column which has gone, or that makes no sense
//! with the new types, is [set aside](super::set_aside) with all that is made from it. It is tried again whenever one of its inputs
//! gets a successor, and goes on only if it then means what it did with the columns that it was bound to.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use repr::RelationId;
use serde::{Deserialize, Serialize};

use super::{Altered, Body, Catalog, ColumnId, Definition, Form, Input, Object, Relation, SearchPath, TableColumn};
use crate::bind::Binder;
use crate::budget::Planning;
use crate::{Alter, Error, Result, SqlType, quote_literal};

/// By the id of each view that needs a dropped column or a lost label, what its error is to say.
pub(super) type Lacks = BTreeMap<RelationId, String>;

/// Why a view was left behind by a source's table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lack {
    pub why: String,
    /// The lineage of the view that is to be replaced: itself, or one that it is made from.
    pub root: RelationId,
    /// Whether what it needs has gone for good, so that only another query can mend it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_final: bool,
}

impl Catalog {
    /// Runs a `statement` about a source's table, which would be refused to anyone else.
    pub fn follow(&self, statement: &Alter) -> Result<Altered> {
        self.follow_without(statement, &[])
    }

    /// The same, if the upstream no longer has some `labels`, each with the name of its enum. Our enum keeps them for the sake of
    /// earlier times, so a view that names one would go on, and find no row.
    pub fn follow_without(&self, statement: &Alter, labels: &[(String, String)]) -> Result<Altered> {
        let mut lacks = Lacks::new();
        for (enum_name, label) in labels {
            let why = format!("needs label {} of {enum_name}, which the upstream no longer has", quote_literal(label));
            for object in self.objects().filter(|it| it.is_type() && it.name.sql() == *enum_name) {
                lacks.extend(self.readers_of_label(object, label)?.into_iter().map(|view| (view, why.clone())));
            }
        }
        let mut altered = Self { following: Some(lacks), ..self.clone() }.alter(statement)?;
        altered.catalog.iter_mut().for_each(|after| after.following = None);
        Ok(altered)
    }

    /// The views and indexes that could not be planned if `label`, of the enum `object`, had another name.
    fn readers_of_label(&self, object: &Object, label: &str) -> Result<Vec<RelationId>> {
        let Body::Enum(labels) = &object.body else { return Ok(Vec::new()) };
        let other = (0..).map(|number| format!("label_{number}")).find(|it| !labels.contains(it)).unwrap_or_default();
        let labels = labels.iter().map(|it| if it == label { other.clone() } else { it.clone() }).collect();
        let renamed = Object { body: Body::Enum(labels), ..object.clone() };
        let (old, new) = object.as_enum().zip(renamed.as_enum()).expect("both are enums");
        let (mut trial, mut changed, mut readers) = (self.replace_object(renamed), BTreeSet::from([object.id]), vec![]);
        for relation in self.relations.values() {
            if !relation.depends_on.iter().any(|id| changed.contains(id)) {
                continue;
            }
            changed.insert(relation.id);
            let mut definition = self.definitions[&relation.id].reprinted();
            definition.accepted.iter_mut().try_for_each(|offer| offer.replace_type(&old, &new))?;
            if let Some(Form::Table(table)) = &mut definition.form {
                Arc::make_mut(table).columns.iter_mut().for_each(|column| column.default = None);
            }
            if trial.redefine(definition.clone(), &SearchPath::DEFAULT).is_err() {
                readers.push(relation.id);
                // What is made from it is judged by its own text.
                definition.sql = definition.sql.replace(&quote_literal(label), &quote_literal(&other));
                _ = trial.redefine(definition, &SearchPath::DEFAULT);
            }
        }
        Ok(readers)
    }

    /// Whether a source gives a `VARCHAR` column of `table` at least as much room as it has. No row and no view changes with that.
    pub(super) fn only_lengthens(&self, table: &Relation, column: &TableColumn, data_type: &str) -> bool {
        let Some(position) = table.position_of(column.id).filter(|_| self.following.is_some()) else { return false };
        let longer = TableColumn { data_type: data_type.to_owned(), default: None, ..column.clone() };
        let defined = Planning::Definition.run(|| self.define_column(&mut Binder::new(self, None), &longer));
        let room = |limit: Option<u64>| limit.unwrap_or(u64::MAX);
        defined.is_ok_and(|(field, rule)| {
            [&field, table.schema.field(position)].map(SqlType::of_field) == [SqlType::Varchar, SqlType::Varchar]
                && room(rule.max_characters) >= room(table.rules[position].max_characters)
        })
    }

    /// Adds the successor of the relation `old`, which is made from one that has changed.
    pub(super) fn add_reader(&self, old: RelationId, mut definition: Definition) -> Result<Self> {
        let root = definition.lineage();
        let earlier = definition.lack.take();
        let was_left_behind = earlier.is_some();
        let own = earlier.clone().filter(|lack| lack.root == root);
        // A root that does not read the table, such as a function, is not set aside itself. It is newer once it has been replaced.
        let is_unmended = |lack: &Lack| self.current(lack.root).is_some_and(|it| it.id < old);
        let lasting = earlier.filter(|lack| lack.is_final && (lack.root == root || is_unmended(lack)));
        let gone = || Some(Lack { why: self.following.as_ref()?.get(&old)?.clone(), root, is_final: true });
        let gone_beneath = || {
            let lacks = self.following.as_ref().filter(|lacks| !lacks.is_empty())?;
            let inputs = self.with_all_inputs(definition.depends_on.iter().filter_map(|id| self.by_id(*id)));
            inputs
                .values()
                .find_map(|it| Some(Lack { why: lacks.get(&it.id)?.clone(), root: it.lineage, is_final: true }))
        };
        let inherited = || {
            let lacking = definition.depends_on.iter().find_map(|id| self.definitions.get(id)?.lack.as_ref());
            lacking.map(|lack| own.clone().unwrap_or_else(|| lack.clone()))
        };
        let lack = match lasting.or_else(gone).or_else(inherited).or_else(gone_beneath) {
            Some(lack) => lack,
            None => {
                let added = match was_left_behind {
                    true => self.add_again(&definition),
                    false => self.add(definition.clone(), &SearchPath::DEFAULT),
                };
                let is_for_good = |error: &Error| ["0A", "22", "42"].contains(&&error.sqlstate.as_str()[..2]);
                match added {
                    Err(error) if (was_left_behind || self.following.is_some()) && is_for_good(&error) => {
                        let why = format!("does not fit the columns that it reads now: {error}");
                        own.unwrap_or(Lack { why, root, is_final: false })
                    }
                    added => return Ok(added?.catalog.expect("it is added")),
                }
            }
        };
        let mut catalog = self.clone();
        catalog.next_id.0 = catalog.next_id.0.max(definition.id.0 + 1);
        // It may have the id of a successor that was staged for the types of several tables, of which this is the first.
        catalog.relations.remove(&definition.id);
        (definition.lack, definition.effort) = (Some(lack), 0);
        catalog.set_aside.insert(definition.id, self.reason_of_lack(&definition).expect("it has one"));
        catalog.insert(definition);
        Ok(catalog)
    }

    /// Adds a `reader` that was left behind. Its inputs may have lost columns meanwhile, and views among them may have another
    /// order. Fails if that makes a difference to it, as it does to a `*`, a `NATURAL JOIN`, or a name that an outer table has too.
    fn add_again(&self, reader: &Definition) -> Result<Altered> {
        let present = self.inputs_now(reader, |columns, relation| {
            columns.retain(|(id, _)| relation.position_of(*id).is_some());
            columns.sort_by_key(|(id, _)| *id);
        });
        let added = self.add(Definition { inputs: present.clone(), ..reader.clone() }, &SearchPath::DEFAULT)?;
        let (catalog, original) = (added.catalog.as_ref().expect("it is added"), self.inputs_now(reader, |_, _| {}));
        let Some(view) = catalog.by_id(reader.id).filter(|it| it.form == Form::View && present != original) else {
            return Ok(added);
        };
        let meaning = |inputs| Planning::Replay.run(|| catalog.meaning(view, &inputs)).map(|(text, _)| text);
        // Another column stands in for each that is lost. It takes two, since the name may fall to that very one.
        let with_stand_ins = |stand_in: fn(&[ColumnId]) -> Option<&ColumnId>| {
            self.inputs_now(reader, |columns, relation| {
                for (id, _) in columns.iter_mut().filter(|(id, _)| relation.position_of(*id).is_none()) {
                    *id = *stand_in(&relation.column_ids).unwrap_or(id);
                }
            })
        };
        let now = meaning(present.clone())?;
        if [<[_]>::first, <[_]>::last].into_iter().all(|it| meaning(with_stand_ins(it)).is_ok_and(|it| it == now)) {
            return Ok(added);
        }
        let lost = original.iter().zip(present.iter()).find_map(|(before, now)| {
            let (_, name) = before.columns.iter().find(|column| !now.columns.contains(column))?;
            Some(format!("without column \"{name}\" of \"{}\"", before.written))
        });
        let how = lost.unwrap_or_else(|| "with their new order".to_owned());
        Err(Error::new(crate::SqlState::INVALID_DEFINITION, format!("it would mean something else {how}")))
    }

    /// The inputs of `reader`, after an `edit` of each relation's columns. These come with the ids that they have now, or with one
    /// that the relation lacks. A view's ids are only places, so its columns are found by their names.
    fn inputs_now(&self, reader: &Definition, edit: impl Fn(&mut Vec<(ColumnId, String)>, &Relation)) -> Arc<[Input]> {
        let mut inputs = reader.inputs.to_vec();
        for input in &mut inputs {
            let Some(relation) = self.by_id(input.id) else { continue };
            for (id, name) in input.columns.iter_mut().filter(|_| relation.form == Form::View) {
                *id = relation.schema.index_of(name).map_or(ColumnId(u32::MAX), |at| relation.column_ids[at]);
            }
            edit(&mut input.columns, relation);
        }
        inputs.into()
    }

    pub(super) fn reason_of_lack(&self, definition: &Definition) -> Option<Arc<str>> {
        let Lack { why, root, .. } = definition.lack.as_ref()?;
        let is_own = *root == definition.lineage();
        Some(format!("{} {why}", if is_own { "it" } else { "it is made from a view that" }).into())
    }

    /// How to mend a relation that has been left behind.
    pub(super) fn remedy(&self, lack: &Lack) -> Option<String> {
        let root = self.definitions.values().find(|it| it.lineage() == lack.root && it.is_visible())?;
        let (noun, name) = (root.kind.noun().to_uppercase(), root.name.sql());
        Some(match root.form {
            Some(Form::View) => format!(
                "Give {name} a query that fits, by CREATE OR REPLACE {noun}. What is made from it then goes on by itself, unless that too needs what has gone."
            ),
            _ => format!("Run DROP {noun} {name}."),
        })
    }

    /// Why the version `id`, or else the latest of that lineage, is set aside.
    pub fn why_set_aside(&self, id: RelationId) -> Option<Error> {
        let is_it = |it: &&Arc<Definition>| it.id == id || it.lineage() == id && it.is_visible();
        self.set_aside.keys().rev().map(|id| &self.definitions[id]).find(is_it).map(|it| self.set_aside_error(it.id))
    }
}
