//! An `ALTER` that has already happened upstream, and that a source's table must follow.
//!
//! No view can refuse it. Each is planned again for the new types. One that needs a column which has gone, or that makes no sense
//! with the new types, is [set aside](super::set_aside) with all that is made from it, until it is replaced.

use std::collections::BTreeMap;
use std::sync::Arc;

use repr::RelationId;
use serde::{Deserialize, Serialize};

use super::{Altered, Catalog, Definition, Form, Relation, SearchPath, TableColumn};
use crate::bind::Binder;
use crate::budget::Planning;
use crate::{Alter, Error, Result, SqlType};

/// By the id of each view that needs a dropped column, what its error is to say.
pub(super) type Lacks = BTreeMap<RelationId, String>;

/// Why a view was left behind by a source's table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lack {
    pub why: String,
    /// The lineage of the view that is to be replaced: itself, or one that it is made from.
    pub root: RelationId,
}

impl Catalog {
    /// Runs a `statement` about a source's table, which would be refused to anyone else.
    pub fn follow(&self, statement: &Alter) -> Result<Altered> {
        let mut altered = Self { following: Some(Lacks::new()), ..self.clone() }.alter(statement)?;
        altered.catalog.iter_mut().for_each(|after| after.following = None);
        Ok(altered)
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
        let own = definition.lack.clone().filter(|lack| lack.root == root);
        let dropped = || Some(Lack { why: self.following.as_ref()?.get(&old)?.clone(), root });
        let inherited = || {
            let lacking = definition.depends_on.iter().find_map(|id| self.definitions.get(id)?.lack.as_ref());
            lacking.cloned()
        };
        let lack = match own.or_else(dropped).or_else(inherited) {
            Some(lack) => lack,
            None => {
                let was_left_behind = definition.lack.take().is_some();
                if was_left_behind {
                    self.find_columns_by_name(&mut definition);
                }
                let is_for_good = |error: &Error| ["0A", "22", "42"].contains(&&error.sqlstate.as_str()[..2]);
                match self.add(definition.clone(), &SearchPath::DEFAULT) {
                    Err(error) if (was_left_behind || self.following.is_some()) && is_for_good(&error) => {
                        Lack { why: format!("does not fit the columns that it reads now: {error}"), root }
                    }
                    added => return Ok(added?.catalog.expect("it is added")),
                }
            }
        };
        let mut catalog = self.clone();
        catalog.next_id.0 = catalog.next_id.0.max(definition.id.0 + 1);
        (definition.lack, definition.effort) = (Some(lack), 0);
        catalog.set_aside.insert(definition.id, self.reason_of_lack(&definition).expect("it has one"));
        catalog.insert(definition);
        Ok(catalog)
    }

    /// A view's columns are known by their places, which its replacement need not have kept while nothing could read it.
    fn find_columns_by_name(&self, reader: &mut Definition) {
        let mut inputs = reader.inputs.to_vec();
        for input in &mut inputs {
            if let Some(view) = self.by_id(input.id).filter(|it| it.form == Form::View) {
                let known = std::mem::take(&mut input.columns);
                input.columns = view.columns();
                input.columns.retain(|(_, name)| known.iter().any(|(_, other)| other == name));
            }
        }
        reader.inputs = inputs.into();
    }

    pub(super) fn reason_of_lack(&self, definition: &Definition) -> Option<Arc<str>> {
        let Lack { why, root } = definition.lack.as_ref()?;
        let is_own = *root == definition.lineage();
        Some(format!("{} {why}", if is_own { "it" } else { "it is made from a view that" }).into())
    }

    /// How to mend a relation that has been left behind.
    pub(super) fn remedy(&self, lack: &Lack) -> Option<String> {
        let root = self.definitions.values().find(|it| it.lineage() == lack.root && it.is_visible())?;
        let (noun, name) = (root.kind.noun().to_uppercase(), root.name.sql());
        Some(match root.form {
            Some(Form::View) => format!(
                "Give {name} a query that fits, by CREATE OR REPLACE {noun}. What is made from it then goes on by itself."
            ),
            _ => format!("Run DROP {noun} {name}."),
        })
    }

    /// Why the version `id`, or else the latest of that lineage, is set aside.
    pub fn why_set_aside(&self, id: RelationId) -> Option<Error> {
        let is_it = |it: &&Arc<Definition>| it.id == id || it.lineage() == id && it.is_visible();
        self.set_aside.keys().rev().map(|id| &self.definitions[id]).find(is_it).map(|it| self.set_aside_error(it.id))
    }

    /// Where `version` has a column of `own`, if a source has changed its type to one that holds the same numbers or more, or back.
    /// A cast between the two then fails, or is exact.
    pub(crate) fn widened_counterpart(
        &self,
        version: &Arc<Relation>,
        own: &Relation,
        position: usize,
    ) -> Option<usize> {
        let found = version.position_of(own.column_ids[position])?;
        let (theirs, ours) = (version.schema.field(found), own.schema.field(position));
        let scale = |number: &SqlType| match number {
            SqlType::Decimal(_, scale) | SqlType::WideDecimal(_, scale) => Some(i32::from(*scale)),
            other => other.is_integer().then_some(0),
        };
        let (from, to) = (SqlType::of_field(theirs), SqlType::of_field(ours));
        let is_exact = scale(&from).is_some_and(|from| to == SqlType::Numeric || scale(&to) >= Some(from));
        let is_same = version.form != Form::View || theirs.name() == ours.name();
        let is_of_source = || self.with_all_inputs([version]).values().any(|it| self.source_of(it.lineage).is_some());
        (is_exact && is_same && is_of_source()).then_some(found)
    }
}
