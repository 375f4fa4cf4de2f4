//! `TEXT`, `VARCHAR` and `CHAR(n)`, which are one type outside the binder. A `CHAR` is text that never ends in a blank.
//!
//! PostgreSQL ignores the last blanks of a `CHAR`, so here a text loses them wherever PostgreSQL would convert it to one.
//! The binder knows which of the three each value is: a column by its id, and any other by a mark around it
//! ([`Op::Typed`]). What has neither is a `TEXT`. A call drops the marks of its arguments, and a plan has none.

use arrow::datatypes::DataType;

use super::Binder;
use crate::scalar::{Column, Op, Scalar, build};
use crate::types::TextType;
use crate::{Error, Relation, Result};

impl Binder<'_> {
    /// `None` if the type of `value` is open, or is none of the three.
    pub fn text_type(&self, value: &Scalar) -> Option<TextType> {
        match value.as_call() {
            Some((&Op::Typed(marked), _)) => marked,
            _ if !value.is_text() => None,
            _ => value.as_column().and_then(|it| self.ids.text_types.get(&it.id).copied()).or(Some(TextType::Text)),
        }
    }

    /// `value` as one of the type `to`. If that is `CHAR`, it must not end in a blank.
    pub(super) fn marked(&mut self, value: Scalar, to: Option<TextType>) -> Scalar {
        let value = value.unmarked().clone();
        if !value.is_text() || self.text_type(&value) == to {
            return value;
        }
        self.has_marks = true;
        value.marked(to)
    }

    /// `value`, which the parameter at `index` gives, with the type of text that the client has declared.
    pub(super) fn as_declared(&mut self, value: Scalar, index: usize) -> Result<Scalar> {
        match self.parameter_texts.get(index) {
            Some(&Some(declared)) => self.convert_text(value, declared),
            _ => Ok(self.marked(value, None)),
        }
    }

    /// Notes that `column` is of the same type as `source`.
    pub(super) fn follow_text_type(&mut self, column: &Column, source: &Scalar) {
        self.ids.text_types.extend(self.text_type(source).map(|text_type| (column.id, text_type)));
    }

    /// Notes that `columns` are of the types that those of `relation` have.
    pub(super) fn declare_text_types(&mut self, columns: &[Column], relation: &Relation) {
        self.ids.text_types.extend(columns.iter().zip(&relation.rules).map(|(it, rule)| (it.id, rule.text_type)));
    }

    /// The type of the text that an aggregate or a window function makes of its `first` argument.
    pub(super) fn result_text_type(&self, function: &str, first: Option<&Scalar>) -> Option<TextType> {
        match (function, self.text_type(first?)?) {
            ("string_agg", _) | ("min" | "max", TextType::Varchar) => Some(TextType::Text),
            (_, own) => Some(own),
        }
    }

    /// The type that texts have in common, which is that of the first that has one.
    pub fn common_text_type<'a>(&self, values: impl IntoIterator<Item = &'a Scalar>) -> TextType {
        values.into_iter().find_map(|value| self.text_type(value)).unwrap_or(TextType::Text)
    }

    /// The type in which two texts are compared.
    pub(super) fn compared_text_type(&self, left: &Scalar, right: &Scalar) -> TextType {
        let types = [self.text_type(left), self.text_type(right)];
        let as_chars = types.contains(&Some(TextType::Char)) && !types.contains(&Some(TextType::Text));
        if as_chars { TextType::Char } else { TextType::Text }
    }

    /// Converts `value`, if it is a text. Its type must be decided.
    pub(super) fn convert_text(&mut self, value: Scalar, to: TextType) -> Result<Scalar> {
        let from = self.text_type(&value);
        if !value.is_text() || to != TextType::Char || from == Some(to) {
            return Ok(self.marked(value, Some(to)));
        }
        // The blank of a parameter that is not declared would count if another of its uses made it a `TEXT`.
        if from.is_none() && value.as_text().is_some_and(|text| text.ends_with(' ')) {
            let refusal = Error::unsupported("beside a CHAR(n), a parameter that ends in a blank");
            return Err(refusal.with_hint("Trim the text, or cast the parameter. A CHAR(n) is not padded."));
        }
        let trimmed = match value.as_text() {
            Some(text) => build::literal(text.trim_end_matches(' ')),
            None => self.call("rtrim", vec![value])?,
        };
        Ok(self.marked(trimmed, Some(to)))
    }

    /// Converts those of `items` that are texts to the type that they have in common with `first`.
    pub(super) fn unify_texts(&mut self, first: Option<&Scalar>, items: Vec<&mut Scalar>) -> Result<()> {
        let common = self.common_text_type(first.into_iter().chain(items.iter().map(|item| &**item)));
        for item in items.into_iter().filter(|item| matches!(item.data_type(), DataType::Utf8 | DataType::Null)) {
            let text = self.decide(item.clone(), &DataType::Utf8)?;
            // Unless it has just been decided, one that has no type is a parameter, which may be of any.
            if common != TextType::Text || self.text_type(&text).is_some() {
                *item = self.convert_text(text, common)?;
            }
        }
        Ok(())
    }
}
