//! Takes a scan from one version of its relation to another, so that its reader is never told to retract a row that it lacks.
//!
//! A reader may come back at any time, and then begins with the version of that time. So what it gets from a version must
//! not depend on the versions that it has come through:
//!
//! - A sink takes each version's columns with the types that they have there.
//! - A query's client has been promised its types. It crosses a change of type only if its text, bound anew, would give the same
//!   values or fail.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::{Request, Scan};
use crate::budget::Planning;
use crate::kernel::Kernel;
use crate::logical_plan::with_used;
use crate::scalar::{Column, Columns, Op, Scalar, build};
use crate::{Catalog, Error, Relation, Result, SqlState, SqlType};

impl Scan {
    /// The same scan of another `version` of its relation. Fails unless that has all the columns that it uses.
    pub fn of_version(&self, catalog: &Catalog, version: &Arc<Relation>) -> Result<Self> {
        if self.takes_new_types {
            return self.with_new_types(version);
        }
        let mut columns = self.relation.scalar_columns();
        for &(position, _) in &self.inputs {
            let widened = || self.widened_counterpart(catalog, version, position);
            let found = version.counterpart(&self.relation, position).or_else(widened);
            columns[position].id = found.ok_or_else(|| self.lost(position, version))?;
        }
        let mut new = version.scalar_columns();
        // An enum keeps the labels by which the expressions' constants were ranked.
        for used in with_used(&Columns::new(), self.scalars()).into_iter().filter(|it| it.data_type.is_of_enum()) {
            new[columns[used.id].id].data_type = used.data_type;
        }
        let moved = |scalar: &Scalar| {
            scalar.rewrite(&|part| match columns.get(part.as_column()?.id) {
                Some(column) if column.data_type.is_numeric() => {
                    Some(build::cast(new[column.id].scalar(), &column.data_type))
                }
                Some(column) => Some(new[column.id].scalar()),
                None => Some(Column::at(new.len(), &SqlType::Int64).scalar()),
            })
        };
        let outputs = self.request.outputs.iter().map(|(name, output)| (name.clone(), moved(output))).collect();
        Planning::Statement.run(|| Self::of(catalog, version, &new, &[moved(&self.request.filter)], outputs))
    }

    /// Whether it computes the same as `other` from the same relation, whatever their versions and their columns' names.
    pub fn is_same_query(&self, catalog: &Catalog, other: &Self) -> bool {
        let expressions = |scan: &Self| {
            let Request { filter, outputs, .. } = scan.of_version(catalog, &other.relation).ok()?.request;
            Some((filter, Vec::from_iter(outputs.into_iter().map(|(_, output)| output))))
        };
        self.relation.lineage == other.relation.lineage
            && expressions(self).is_some_and(|own| Some(own) == expressions(other))
    }

    /// Whether a source has widened a column that it uses, between its version and that of `other`.
    pub fn is_widened_in(&self, catalog: &Catalog, other: &Self) -> bool {
        let is_widened = |position: usize| {
            other.relation.counterpart(&self.relation, position).is_none()
                && self.widened_counterpart(catalog, &other.relation, position).is_some()
        };
        self.relation.lineage == other.relation.lineage && self.inputs.iter().any(|&(position, _)| is_widened(position))
    }

    /// Whether an enum that both use has got a label between the making of this and that of `other`.
    pub fn has_other_labels(&self, other: &Self) -> bool {
        let enums = |scan: &Self| {
            let mut types = BTreeSet::new();
            for scalar in scan.scalars() {
                scalar.any(&mut |part| {
                    types.extend(Some(part.data_type()).filter(SqlType::is_of_enum));
                    false
                });
            }
            types
        };
        let theirs = enums(other);
        enums(self).iter().any(|own| theirs.iter().any(|it| it != own && it.is_same_but_for_labels(own)))
    }

    /// Whether their rows can be added up as they are.
    pub fn has_types_of(&self, other: &Self) -> bool {
        let mut fields = self.schema.fields().iter().zip(other.schema.fields());
        fields.all(|(own, other)| {
            let [own, other] = [own, other].map(|field| SqlType::of_field(field).or_plain_text());
            own.is_same_but_for_labels(&other)
        })
    }

    fn with_new_types(&self, version: &Arc<Relation>) -> Result<Self> {
        let find = |(name, output): &(String, Scalar)| {
            let position = output.as_column().expect("it has only columns").id;
            // A view's ids are only positions.
            let found = match version.is_table() {
                true => version.position_of(self.relation.column_ids[position]),
                false => version.schema.index_of(self.relation.schema.field(position).name()).ok(),
            };
            Ok((found.ok_or_else(|| self.lost(position, version))?, name.clone()))
        };
        Self::of_columns(version, &self.request.outputs.iter().map(find).collect::<Result<Vec<_>>>()?)
    }

    /// Where `version` has the column at `position`, if a source has only given it more or fewer digits, which this scan can't tell.
    fn widened_counterpart(&self, catalog: &Catalog, version: &Arc<Relation>, position: usize) -> Option<usize> {
        let found = version.position_of(self.relation.column_ids[position])?;
        let (theirs, ours) = (version.schema.field(found), self.relation.schema.field(position));
        let is_of_source =
            || catalog.with_all_inputs([version]).values().any(|it| catalog.source_of(it.lineage).is_some());
        let is_widened = differ_only_in_width(&SqlType::of_field(theirs), &SqlType::of_field(ours))
            && (version.is_table() || theirs.name() == ours.name())
            && self.scalars().all(|scalar| ignores_width(scalar, position, false));
        (is_widened && is_of_source()).then_some(found)
    }

    fn lost(&self, position: usize, version: &Relation) -> Error {
        let (column, name) = (self.relation.schema.field(position).name(), &version.name);
        Error::new(
            SqlState::UNDEFINED_COLUMN,
            format!("column \"{column}\" of \"{name}\" has been added, dropped or changed"),
        )
    }
}

/// Whether a number is spelled alike in both, on every port, if both have room for it.
fn differ_only_in_width(one: &SqlType, other: &SqlType) -> bool {
    match (one, other) {
        (SqlType::Decimal(_, one), SqlType::Decimal(_, other)) => one == other,
        _ => one.is_integer() && other.is_integer(),
    }
}

/// Whether the width of the column at `position` decides no more than whether `scalar` fails. If that `is_compared`, its type
/// does not matter.
fn ignores_width(scalar: &Scalar, position: usize, is_compared: bool) -> bool {
    let uses_it = scalar.any(&mut |part| part.as_column().is_some_and(|column| column.id == position));
    let Some((op, args)) = scalar.as_call().filter(|_| uses_it) else { return true };
    let result = scalar.data_type();
    let (is_harmless, compares) = match op {
        Op::And | Op::Or | Op::Not | Op::IsNull | Op::In | Op::Infix(_) if result == SqlType::Boolean => (true, true),
        Op::Kernel(Kernel::Cast) => (is_compared || differ_only_in_width(&result, &args[0].data_type()), false),
        Op::Kernel(Kernel::Arithmetic(_)) | Op::Case | Op::Coalesce => (result.is_integer(), false),
        _ => (false, false),
    };
    is_harmless && args.iter().all(|arg| ignores_width(arg, position, compares))
}
