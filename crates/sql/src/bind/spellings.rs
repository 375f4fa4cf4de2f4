//! Nothing new takes two values of a type that is only stored for different because their texts are, as `9` and `$9.00` are.
//!
//! Texts are compared only where PostgreSQL has printed them, in a source's own columns. A saved view that compares others
//! is planned as it was, so that its folder opens and its backup is restored, but it can't be read.

use repr::SqlType;

use super::stored::misreading;
use super::{Binder, Bound};
use crate::budget::Planning;
use crate::catalog::{Relation, System};
use crate::scalar::{Columns, Scalar};
use crate::{Catalog, Error, Result, SqlState};

/// Types with one text for each value, whoever writes it.
const ALWAYS_ALIKE: [&str; 1] = ["ltree"];
/// Types whose equal values even PostgreSQL prints in several ways, as it does `[1.0,2)` and `[1,2)`.
const NEVER_ALIKE: [&str; 5] = ["numrange", "nummultirange", "cube", "vector", "opaque"];

#[derive(Default)]
pub struct Spellings {
    /// The columns whose values PostgreSQL has printed.
    printed: Columns,
    /// Why the definition may be restored, but not made anew.
    pub objection: Option<Error>,
    /// The objection, if it tells rows apart by texts that PostgreSQL is not known to have printed.
    pub by_text: Option<Error>,
}

/// The name of the stored type that `own` is or holds, if a value of it can be written in several ways.
pub fn stored_with_spellings(own: &SqlType) -> Option<&str> {
    match own.item().unwrap_or(own) {
        SqlType::Opaque(name) if !ALWAYS_ALIKE.contains(&&**name) => Some(name),
        _ => None,
    }
}

impl Binder<'_> {
    pub(super) fn note_spellings(&mut self, relation: &Relation, rows: &Bound) {
        let columns = rows.outputs.iter().map(|(_, column)| column);
        let mut stored = columns.filter(|column| stored_with_spellings(&column.data_type).is_some()).peekable();
        if stored.peek().is_some()
            && self.catalog.source_of(relation.lineage).is_some_and(|it| it.system == System::Postgres)
        {
            self.spellings.printed.extend(stored.cloned());
        }
    }

    /// Notes that `result` has only values of `inputs`.
    pub(super) fn pass_spellings(&mut self, inputs: &[Scalar], result: &Scalar) {
        if inputs.iter().all(|input| self.is_printed(input)) {
            self.spellings.printed.extend(result.as_column().cloned());
        }
    }

    /// For a `value` by which rows are grouped, or told apart.
    pub(super) fn check_equality(&mut self, value: &Scalar) -> Result<()> {
        let own = value.data_type();
        let Some(name) = stored_with_spellings(&own) else { return Ok(()) };
        if !self.is_in_own_text() || self.is_printed(value) && !NEVER_ALIKE.contains(&name) {
            return Ok(());
        }
        let refusal =
            Error::new(SqlState::UNDEFINED_FUNCTION, format!("could not identify an equality operator for type {own}"))
                .with_hint(
                    "It is only stored, and one value can have several texts. Write column::text to go by the text.",
                );
        if self.is_one_off() {
            return Err(refusal);
        }
        (self.spellings.objection, self.spellings.by_text) = (Some(refusal.clone()), Some(refusal));
        Ok(())
    }

    fn is_printed(&self, value: &Scalar) -> bool {
        value.unmarked().as_column().is_some_and(|column| self.spellings.printed.contains(column))
    }
}

impl Catalog {
    /// Fails if `view`, or one that it rests on, tells rows apart by such texts. That is judged anew, since a restore makes a
    /// source after the views of its tables.
    pub(crate) fn check_spellings(&self, view: &Relation) -> Result<()> {
        if !view.may_group_by_text {
            return Ok(());
        }
        view.depends_on.iter().filter_map(|id| self.by_id(*id)).try_for_each(|input| self.check_spellings(input))?;
        Planning::Replay.run(|| {
            let mut binder = Binder::for_planning(self, view, None);
            view.query()?.map(|query| binder.plan(&query)).transpose()?;
            binder.spellings.by_text.map_or(Ok(()), |refusal| Err(misreading(view, &refusal)))
        })
    }
}
