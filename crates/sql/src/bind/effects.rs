//! What the binder notes of a statement's effects, beside the rows that it computes.

use super::Bound;
use crate::Privilege;
use crate::logical_plan::Tree;
use crate::scalar::{Column, Scalar};

#[derive(Default)]
pub struct Effects {
    /// Whether it is an `INSERT` that must fail if one of its primary keys exists.
    pub needs_new_keys: bool,
    /// Whether it has an `ON CONFLICT` that names no key.
    pub skips_any_conflict: bool,
    /// Whether it has an `ON CONFLICT` that may leave a row as it is.
    pub may_yield: bool,
    /// Whether it has `DO UPDATE`.
    pub updates_on_conflict: bool,
    /// Whether it is an `UPDATE` that may change a primary key.
    pub assigns_key: bool,
    /// Whether it has `FOR UPDATE`.
    pub locks_rows: bool,
    /// Whether that has `NOWAIT`.
    pub fails_if_locked: bool,
    /// Whether it shows or stores the time that it reads, as `current_tick()` does.
    pub tells_time: bool,
    pub uses_sequences: bool,
    /// Whether its plan has a sequence's position in it, which can move under the same catalog.
    pub reads_sequence: bool,
    /// What a write needs on its own table, beside `SELECT`.
    pub privileges: Vec<Privilege>,
    /// The columns that an `INSERT` lists, if `_diff` is among them.
    pub signed_columns: Option<Vec<String>>,
    pub row_change: Option<RowChange>,
    pub plain_insert: Option<PlainInsert>,
}

/// An `INSERT ... VALUES` that makes of its cells the rows that a `COPY` would.
pub struct PlainInsert {
    /// The positions of the columns that it gives.
    pub targets: Vec<usize>,
    pub rows: usize,
    /// Whether its cells are `$1`, `$2` and so on, and nothing else.
    pub has_only_parameters: bool,
    /// If not, it has no `RETURNING` either.
    pub has_on_conflict: bool,
}

/// What an `UPDATE`, a `DELETE` or an `ON CONFLICT` does to each stored row. Subqueries appear as other columns.
#[derive(Default)]
pub struct RowChange {
    pub stored: Vec<Column>,
    /// The rows of an `INSERT`.
    pub proposed: Option<Bound>,
    pub conditions: Vec<Scalar>,
    /// Each column's new value. `DELETE` and `DO NOTHING` have none.
    pub updated: Option<Vec<Scalar>>,
    /// The table's columns, as `RETURNING` knows them.
    pub returned_row: Vec<Column>,
    pub returned: Vec<Scalar>,
}

impl Bound {
    /// Its rows, if it is a list of at most `max_rows` that has only literals.
    pub fn literal_rows(&self, max_rows: usize) -> Option<Vec<Vec<Scalar>>> {
        let mut outputs = Vec::from_iter(self.outputs.iter().map(|(_, column)| column.scalar()));
        let mut tree = &self.tree;
        while let Tree::Map { input, computed } = tree {
            let definitions = computed.iter().cloned().collect();
            for output in outputs.iter_mut().filter(|output| output.as_column().is_some()) {
                *output = output.substitute(&definitions).unmarked().clone();
            }
            tree = input;
        }
        let Tree::Rows { columns, rows } = tree else { return None };
        if rows.len() > max_rows || rows.len() > 1 && !self.order.is_empty() {
            return None;
        }
        let mut literals = vec![Vec::with_capacity(outputs.len()); rows.len()];
        for output in outputs {
            if output.as_literal().is_some() {
                literals.iter_mut().for_each(|row| row.push(output.clone()));
            } else {
                let position = columns.iter().position(|column| Some(column) == output.as_column())?;
                let cells = rows.iter().map(|row| Scalar::Literal(row[position].clone(), output.data_type()));
                literals.iter_mut().zip(cells).for_each(|(row, cell)| row.push(cell));
            }
        }
        Some(literals)
    }
}
