//! `CHAR(n)`, which is text that never ends in a blank.
//!
//! PostgreSQL ignores the last blanks of some texts that it compares with one, by types that do not exist here. So the
//! binder follows which values may be a `CHAR`, and which are a `VARCHAR`. It trims a `VARCHAR` that is compared with a
//! `CHAR`, and refuses to compare a `CHAR` with a constant that ends in a blank.

use arrow::datatypes::DataType;
use datafusion::logical_expr::Operator;

use super::Binder;
use crate::scalar::{Column, Op, Scalar, build};
use crate::{Error, Result};

impl Binder<'_> {
    pub fn may_be_char(&self, value: &Scalar) -> bool {
        value.data_type() == DataType::Utf8
            && (!self.char_casts.is_empty() && self.char_casts.contains(&value.to_string())
                || value.as_column().is_some_and(|column| self.ids.chars.contains(&column.id))
                || value
                    .as_call()
                    .is_some_and(|(op, args)| is_chosen(op) && args.iter().any(|it| self.may_be_char(it))))
    }

    /// Notes that `column` takes its values from `sources`.
    pub(super) fn follow_chars<'a>(&mut self, column: &Column, sources: impl IntoIterator<Item = &'a Scalar>) {
        let sources = Vec::from_iter(sources);
        if sources.iter().any(|source| self.may_be_char(source)) {
            self.ids.chars.insert(column.id);
        }
        if self.first_is_varchar(sources) {
            self.ids.varchars.insert(column.id);
        }
    }

    pub fn is_varchar(&self, value: &Scalar) -> bool {
        value.data_type() == DataType::Utf8
            && (!self.varchar_casts.is_empty() && self.varchar_casts.contains(&value.to_string())
                || value.as_column().is_some_and(|column| self.ids.varchars.contains(&column.id))
                || value.as_call().is_some_and(|(op, args)| match op {
                    // The type of its `ELSE` counts first.
                    Op::Case => self.first_is_varchar(args.last().into_iter().chain(args)),
                    _ => is_chosen(op) && self.first_is_varchar(args),
                }))
    }

    /// A choice among texts has the type of the first that is not a constant.
    fn first_is_varchar<'a>(&self, values: impl IntoIterator<Item = &'a Scalar>) -> bool {
        let is_typed = |value: &&Scalar| value.data_type() == DataType::Utf8 && value.as_literal().is_none();
        values.into_iter().find(is_typed).is_some_and(|value| self.is_varchar(value))
    }

    /// `text` after a cast to `VARCHAR`. Types go by how a value is written, so it is written in another way.
    pub(super) fn as_varchar(&mut self, text: Scalar) -> Scalar {
        if text.columns().is_empty() || self.is_varchar(&text) {
            return text;
        }
        let text = concatenated(build::literal(""), text);
        self.varchar_casts.insert(text.to_string());
        text
    }

    /// The same for a cast to `TEXT`.
    pub(super) fn as_text(&self, text: Scalar) -> Scalar {
        let is_typed = !text.columns().is_empty() && (self.is_varchar(&text) || self.may_be_char(&text));
        if is_typed { concatenated(text, build::literal("")) } else { text }
    }

    /// `value` as it is compared with `other`.
    pub(super) fn beside(&mut self, value: Scalar, other: &Scalar) -> Result<Scalar> {
        if self.may_be_char(other) && self.is_varchar(&value) { self.call("rtrim", vec![value]) } else { Ok(value) }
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

/// Whether its result is one of its arguments.
fn is_chosen(op: &Op) -> bool {
    match op {
        Op::Function(function) => ["greatest", "least"].contains(&function.name()),
        _ => matches!(op, Op::Case | Op::Coalesce),
    }
}

fn concatenated(left: Scalar, right: Scalar) -> Scalar {
    build::call(Op::Infix(Operator::StringConcat), vec![left, right], DataType::Utf8)
}
