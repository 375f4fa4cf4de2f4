//! `CHAR(n)`, which is text that never ends in a blank.
//!
//! PostgreSQL ignores the last blanks of some texts that it compares with one, by types that do not exist here. So the
//! binder follows which values may be a `CHAR`, and refuses to compare one with a constant that ends in a blank.

use arrow::datatypes::DataType;

use super::Binder;
use crate::scalar::{Column, Op, Scalar};
use crate::{Error, Result};

impl Binder<'_> {
    pub fn may_be_char(&self, value: &Scalar) -> bool {
        let is_chosen = |op: &Op| match op {
            Op::Function(function) => ["greatest", "least"].contains(&function.name()),
            _ => matches!(op, Op::Case | Op::Coalesce),
        };
        value.data_type() == DataType::Utf8
            && (!self.char_casts.is_empty() && self.char_casts.contains(&value.to_string())
                || value.as_column().is_some_and(|column| self.ids.chars.contains(&column.id))
                || value
                    .as_call()
                    .is_some_and(|(op, args)| is_chosen(op) && args.iter().any(|it| self.may_be_char(it))))
    }

    /// Notes that `column` takes its values from `sources`.
    pub(super) fn follow_chars<'a>(&mut self, column: &Column, sources: impl IntoIterator<Item = &'a Scalar>) {
        if sources.into_iter().any(|source| self.may_be_char(source)) {
            self.ids.chars.insert(column.id);
        }
    }

    pub(super) fn refuse_padding(&self, left: &Scalar, right: &Scalar) -> Result<()> {
        let is_padded = |value: &Scalar| value.as_text().is_some_and(|text| text.ends_with(' '));
        if is_padded(right) && self.may_be_char(left) || is_padded(left) && self.may_be_char(right) {
            let refusal = Error::unsupported("comparing a CHAR(n) with text that ends in a blank");
            return Err(refusal.with_hint("Trim the text. A CHAR(n) is not padded."));
        }
        Ok(())
    }
}
