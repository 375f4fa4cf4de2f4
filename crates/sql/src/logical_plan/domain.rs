//! The columns of the query around it that a subquery refers to, and what tells their values apart.
//!
//! A subquery's rows are grouped and joined back by the domain's *keys*. Those are its columns, but a document that the
//! subquery takes apart is known by its digest. Otherwise each of its items would carry a copy of it.

use std::collections::BTreeMap;

use datafusion::logical_expr::Operator;
use repr::SqlType;

use super::hoist::is_document;
use super::{Tree, definitions, with_used};
use crate::scalar::{Column, Columns, Scalar, build};

#[derive(Clone)]
pub(super) struct Domain {
    pub columns: Vec<Column>,
    /// The columns that are known by their digests.
    pub digested: Vec<Column>,
    /// Whether the subquery may be evaluated for values that no outer row has. Not if that could fail.
    pub open: bool,
    /// The numbers of the enclosing recursions whose rows carry its keys.
    pub recursions: Vec<usize>,
}

/// Where the rows of a subquery have the value of the domain that they are for.
pub(super) struct Copies {
    /// One for each of its columns. That of a digested one is gone once the rows have been grouped.
    pub columns: Vec<Column>,
    pub keys: Vec<Column>,
}

impl Domain {
    pub fn is_used_by(&self, tree: &Tree) -> bool {
        let free = tree.free_columns();
        self.columns.iter().any(|column| free.contains(column))
            || self.recursions.iter().any(|&number| tree.reads_working_rows(number))
    }

    pub fn renaming(&self, copies: &Copies) -> BTreeMap<Column, Scalar> {
        definitions(&self.columns, &copies.columns).into_iter().collect()
    }

    /// Those of an outer row.
    pub fn keys(&self) -> Vec<Scalar> {
        let key = |column: &Column| match self.digested.contains(column) {
            true => build::digest(column.scalar()),
            false => column.scalar(),
        };
        self.columns.iter().map(key).collect()
    }

    /// The columns that may be long, if `subquery` would repeat them for each item of a list.
    pub fn worth_digesting(&self, subquery: &Tree) -> Vec<Column> {
        let mut unnests = subquery.operators();
        unnests.retain(|operator| matches!(operator, Tree::Unnest { .. }) && self.is_used_by(operator));
        let in_lists = with_used(&Columns::new(), unnests.iter().flat_map(|unnest| unnest.scalars()));
        let is_split =
            |column: &Column| matches!(column.data_type, SqlType::Text | SqlType::Varchar) && in_lists.contains(column);
        let is_worth_it = |column: &&Column| !unnests.is_empty() && is_document(column) || is_split(column);
        self.columns.iter().filter(is_worth_it).cloned().collect()
    }
}

impl Copies {
    pub fn key_values(&self) -> Vec<Scalar> {
        self.keys.iter().map(Column::scalar).collect()
    }

    /// That its keys are not distinct from `keys`.
    pub fn matching(&self, keys: Vec<Scalar>) -> Vec<Scalar> {
        let same = |(key, own): (Scalar, &Column)| build::test(key, Operator::IsNotDistinctFrom, own.scalar());
        keys.into_iter().zip(&self.keys).map(same).collect()
    }
}
