//! `TEXT`, `VARCHAR` and `CHAR(n)`, whose values are held alike. A `CHAR` is text that never ends in a blank.
//!
//! PostgreSQL ignores the last blanks of a `CHAR`, so here a text loses them wherever PostgreSQL would convert it to one.
//! Any other conversion among the three changes no value, and is only a mark around it ([`Op::Relabel`]). A call drops
//! the marks of its arguments, and a plan has none.

use repr::SqlType;

use super::Binder;
use crate::scalar::{Op, Scalar, build};
use crate::{Error, Result};

impl Binder<'_> {
    /// `None` if the type of `value` is open, or is none of the three.
    pub fn text_type(&self, value: &Scalar) -> Option<SqlType> {
        match value.as_call() {
            Some((Op::Relabel { open: true }, _)) => None,
            _ => value.is_text().then(|| value.data_type()),
        }
    }

    /// `value` as one of the type `to`. If that is `CHAR`, it must not end in a blank.
    pub(super) fn marked(&mut self, value: Scalar, to: Option<SqlType>) -> Scalar {
        let value = match (value, &to) {
            (Scalar::Literal(text, from), Some(to)) if from.is_text() => return Scalar::Literal(text, to.clone()),
            (call @ Scalar::Call(_), _) => call.unmarked().clone(),
            (plain, _) => plain,
        };
        if !value.is_text() || self.text_type(&value) == to {
            return value;
        }
        self.has_marks = true;
        value.marked(to)
    }

    /// `value`, which the parameter at `index` gives, with the type of text that the client has declared.
    pub(super) fn as_declared(&mut self, value: Scalar, index: usize) -> Result<Scalar> {
        let declared = self.declared_types.get(index).and_then(Option::as_ref);
        match declared.map(|declared| declared.item().unwrap_or(declared)) {
            Some(declared) if declared.is_text() => self.convert_text(value, declared.clone()),
            _ => Ok(self.marked(value, None)),
        }
    }

    /// The type that texts have in common, which is that of the first that has one.
    pub fn common_text_type<'a>(&self, values: impl IntoIterator<Item = &'a Scalar>) -> SqlType {
        values.into_iter().find_map(|value| self.text_type(value)).unwrap_or(SqlType::Text)
    }

    /// The type in which two texts are compared.
    pub(super) fn compared_text_type(&self, left: &Scalar, right: &Scalar) -> SqlType {
        let types = [self.text_type(left), self.text_type(right)];
        let as_chars = types.contains(&Some(SqlType::Char)) && !types.contains(&Some(SqlType::Text));
        if as_chars { SqlType::Char } else { SqlType::Text }
    }

    /// Converts `value`, if it is a text. Its type must be decided.
    pub(super) fn convert_text(&mut self, value: Scalar, to: SqlType) -> Result<Scalar> {
        let from = self.text_type(&value);
        if !value.is_text() || to != SqlType::Char || from.as_ref() == Some(&to) {
            return Ok(self.marked(value, Some(to)));
        }
        // The blank of a parameter that is not declared would count if another of its uses made it a `TEXT`.
        if from.is_none() && value.as_text().is_some_and(|text| text.ends_with(' ')) {
            let refusal = Error::unsupported("beside a CHAR(n), a parameter that ends in a blank");
            return Err(refusal.with_hint("Trim the text, or cast the parameter. A CHAR(n) is not padded."));
        }
        let trimmed = self.without_last_blanks(value)?;
        Ok(self.marked(trimmed, Some(to)))
    }

    pub(super) fn without_last_blanks(&mut self, value: Scalar) -> Result<Scalar> {
        match value.as_text() {
            Some(text) => Ok(build::literal(text.trim_end_matches(' '))),
            None => self.call("rtrim", vec![value]),
        }
    }

    /// Converts those of `items` that are texts to the type that they have in common with `first`.
    pub(super) fn unify_texts(&mut self, first: Option<&Scalar>, items: Vec<&mut Scalar>) -> Result<()> {
        let common = self.common_text_type(first.into_iter().chain(items.iter().map(|item| &**item)));
        for item in items.into_iter().filter(|item| item.is_text() || item.data_type() == SqlType::Unknown) {
            let text = self.decide(item.clone(), &SqlType::Text)?;
            // Unless it has just been decided, one that has no type is a parameter, which may be of any.
            if common != SqlType::Text || self.text_type(&text).is_some() {
                *item = self.convert_text(text, common.clone())?;
            }
        }
        Ok(())
    }
}
