//! Nothing new goes by the text of a type that is only stored, where $9 is more than $100 and is not 9.
//!
//! A saved definition is bound as it was, so that its folder opens and its backup is restored.

use std::sync::Arc;

use datafusion::common::ScalarValue;
use repr::SqlType;

use super::{Binder, Bound};
use crate::catalog::Relation;
use crate::scalar::{Scalar, build};
use crate::{Catalog, Error, Result, SearchPath, SqlState, ast};

/// These look for an array's items.
const SEARCHES: [&str; 7] = ["@>", "<@", "&&", "array_position", "array_positions", "array_remove", "array_replace"];

impl Binder<'_> {
    /// A `value` whose order decides something.
    pub(super) fn with_order(&mut self, value: Scalar) -> Result<Scalar> {
        self.object_to_stored(&value.data_type(), "ordering").map(|()| value)
    }

    /// For a call of `function` with `args`, whose arrays have this `item`. A search for NULL compares nothing.
    pub(super) fn check_search(&mut self, function: &str, args: &[Scalar], item: &SqlType) -> Result<()> {
        let compares =
            SEARCHES.contains(&function) && !args.get(1).and_then(Scalar::as_literal).is_some_and(ScalarValue::is_null);
        if compares { self.object_to_stored(item, "equality") } else { Ok(()) }
    }

    fn object_to_stored(&mut self, own: &SqlType, operator: &str) -> Result<()> {
        let is_own_text = !self.names.is_settled || self.names.stored.is_some();
        if matches!(own.item().unwrap_or(own), SqlType::Opaque(_)) && is_own_text {
            let message = format!("could not identify an {operator} operator for type {own}");
            let hint = "It is only stored. Cast it to text, and from there to a type that compares as you mean.";
            let refusal = Error::new(SqlState::UNDEFINED_FUNCTION, message).with_hint(hint);
            if self.is_one_off() {
                return Err(refusal);
            }
            self.objection = Some(refusal);
        }
        Ok(())
    }

    /// The rows of `relation`. A statement sees a source's `TEXT` column as the stored type that it stands for.
    pub(super) fn relation_as_meant(&mut self, relation: &Arc<Relation>) -> Result<Bound> {
        let mut bound = self.relation(relation)?;
        let applies = !self.names.is_settled && (self.session.is_some() || self.is_trial);
        let source = applies.then(|| self.catalog.source_of(relation.lineage)).flatten();
        let Some(types) = source.and_then(|it| it.stored_as_text.get(&relation.qualified.name)) else {
            return Ok(bound);
        };
        let mut casts = Vec::new();
        for (name, column) in &mut bound.outputs {
            let stored = types.get(name).and_then(|it| SqlType::opaque(it));
            if let Some(stored) = stored.filter(|_| column.data_type == SqlType::Text) {
                let cast = build::cast(column.scalar(), &stored);
                *column = self.ids.column(name, stored);
                casts.push((column.clone(), cast));
            }
        }
        Ok(Bound { tree: bound.tree.map(casts), ..bound })
    }
}

impl Catalog {
    /// Why a new `view`, whose `query` gives `bound`, takes for text what stands for a stored type. It is planned with the text.
    pub(crate) fn objection_to_text(
        &self,
        view: &Relation,
        path: &SearchPath,
        query: &ast::Query,
        bound: &Bound,
    ) -> Option<Error> {
        self.connectors().find(|source| !source.stored_as_text.is_empty())?;
        let mut trial = Binder::for_planning(self, view, Some(path));
        trial.is_trial = true;
        let refusal = match trial.plan(query) {
            Err(refusal) => refusal,
            Ok(meant) => trial.objection.take().or_else(|| {
                let mut pairs = meant.outputs.iter().zip(&bound.outputs);
                let ((name, column), _) = pairs.find(|(meant, own)| meant.1.data_type != own.1.data_type)?;
                let message = format!("column \"{name}\" is of type {}, but would be kept as text", column.data_type);
                Some(Error::new(SqlState::DATATYPE_MISMATCH, message))
            })?,
        };
        Some(refusal.with_hint(
            "A source of an earlier release keeps types that are only stored as text. Write column::text where you mean \
            the text, or drop the source and create it again.",
        ))
    }
}
