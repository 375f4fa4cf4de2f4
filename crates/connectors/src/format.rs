//! What files and messages have in common: how CSV and JSON are taken apart, and how their names find columns.
//!
//! Every value is taken as text, so that no digit of a number is lost. Its table then converts and checks it.

pub mod csv;
pub mod json;
pub mod size;

use arrow::datatypes::Schema;

/// The column with exactly this name, or else the only one that differs just in case, or by spaces around it.
pub fn position_of(columns: &Schema, name: &str) -> Option<usize> {
    if let Some((position, _)) = columns.column_with_name(name) {
        return Some(position);
    }
    let folded = name.trim().to_lowercase();
    let mut alike =
        (0..columns.fields().len()).filter(|&position| columns.field(position).name().to_lowercase() == folded);
    alike.next().filter(|_| alike.next().is_none())
}
