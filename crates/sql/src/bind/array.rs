//! Arrays, which are no type here: only lists of values for `ANY`, `ALL` and `unnest`.

use arrow::array::Array;
use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;

use super::Binder;
use super::expr::quoted;
use crate::scalar::{Scalar, build};
use crate::types::Declared;
use crate::{Error, Result, SqlState, ast};

impl Binder<'_> {
    /// The items of an array that is written out or is a parameter, and is compared with a value of type `like`.
    pub(super) fn array_items(&mut self, array: &ast::Expr, like: &DataType) -> Result<Vec<Scalar>> {
        use ast::{ArrayElemTypeDef::SquareBracket, Expr, Value};
        let refusal = || Error::unsupported(format!("the array {array}"));
        match array {
            Expr::Nested(inner) => self.array_items(inner, like),
            Expr::Array(array) => array.elem.iter().map(|item| self.expr(item)).collect(),
            Expr::Cast { expr, data_type: ast::DataType::Array(SquareBracket(item, _)), .. } => {
                let declared = Declared::of(item)?;
                let items = self.array_items(expr, &declared.data_type())?;
                items.into_iter().map(|item| self.cast(item, &declared)).collect()
            }
            Expr::Value(value) => match &value.value {
                Value::Placeholder(name) => self.given_items(name, like),
                Value::SingleQuotedString(text) => spelled_items(text).ok_or_else(refusal),
                _ => Err(refusal()),
            },
            _ => Err(refusal()),
        }
    }

    fn given_items(&mut self, name: &str, like: &DataType) -> Result<Vec<Scalar>> {
        let (index, value) = self.look_up(name)?;
        let list = self.parameter_types[index].get_or_insert_with(|| DataType::new_list(like.clone(), true));
        let like = match list {
            DataType::List(item) if *like == DataType::Null => &crate::types::canonical(item.data_type()),
            _ => like,
        };
        match value {
            Some(ScalarValue::List(list)) if list.is_valid(0) => {
                let items = list.value(0);
                (0..items.len())
                    .map(|item| self.given(&ScalarValue::try_from_array(&items, item)?, &DataType::Null))
                    .collect()
            }
            Some(other) if !other.is_null() => {
                Err(Error::new(SqlState::DATATYPE_MISMATCH, format!("{name} is not an array")))
            }
            _ => Ok(vec![build::null(like)]),
        }
    }
}

/// The items of `{a, b}`, if none of them is quoted or nested.
fn spelled_items(text: &str) -> Option<Vec<Scalar>> {
    let items = text.trim().strip_prefix('{')?.strip_suffix('}').filter(|items| !items.contains(['"', '\\', '{']))?;
    let item = |item: &str| match item.trim() {
        null if null.eq_ignore_ascii_case("null") => build::null(&DataType::Null),
        text => quoted(text.to_owned()),
    };
    Some(items.trim().split_terminator(',').map(item).collect())
}
