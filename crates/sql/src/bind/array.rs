//! Arrays, which are no type here: only lists of values for `ANY`, `ALL` and `unnest`.

use std::sync::Arc;

use arrow::array::{Array, ListArray, new_empty_array};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::Field;
use datafusion::common::ScalarValue;
use repr::SqlType;

use super::Binder;
use super::expr::quoted;
use crate::scalar::{Op, Scalar, build};
use crate::types::{self, Declared};
use crate::{Error, Result, SqlState, ast};

/// An array that is written out, or is a parameter.
pub struct Items {
    /// `None` if the array is NULL.
    pub items: Option<Vec<Scalar>>,
    /// What a cast or the client says that the items are. It is open if neither does.
    pub item_type: SqlType,
}

impl Binder<'_> {
    /// The items of an array that is compared with a value of type `like`. A NULL array acts as one of a NULL.
    pub(super) fn array_items(&mut self, array: &ast::Expr, like: &SqlType) -> Result<Vec<Scalar>> {
        let Items { items, item_type } = self.array(array, like)?;
        let mut items = items.unwrap_or_else(|| vec![build::null(&item_type)]);
        self.alike(&SqlType::Unknown, items.iter_mut().collect())?;
        if like.is_text() || items.iter().any(Scalar::is_text) {
            self.unify_texts(None, items.iter_mut().collect())?;
        }
        Ok(items)
    }

    /// A parameter whose type is open becomes an array of `like`.
    pub(super) fn array(&mut self, array: &ast::Expr, like: &SqlType) -> Result<Items> {
        use ast::{ArrayElemTypeDef::SquareBracket, Expr, Value};
        let refusal = || Error::unsupported(format!("the array {array}"));
        let items = match array {
            Expr::Nested(inner) => return self.array(inner, like),
            Expr::Array(array) => Some(array.elem.iter().map(|item| self.expr(item)).collect::<Result<_>>()?),
            Expr::Cast { expr, data_type: ast::DataType::Array(SquareBracket(item, _)), .. } => {
                let declared = Declared::of(item, self.edition)?;
                let items = self.array(expr, &declared.data_type())?.items;
                let items = items.map(|items| items.into_iter().map(|item| self.cast(item, &declared)).collect());
                return Ok(Items { items: items.transpose()?, item_type: declared.data_type() });
            }
            Expr::Value(value) => match &value.value {
                Value::Placeholder(name) => return self.given_items(name, like),
                Value::SingleQuotedString(text) => Some(spelled_items(text).ok_or_else(refusal)?),
                Value::Null => None,
                _ => return Err(refusal()),
            },
            _ => return Err(refusal()),
        };
        Ok(Items { items, item_type: SqlType::Unknown })
    }

    /// A quoted literal that meets the result of `array_agg`.
    pub(super) fn spelled_array(&mut self, text: &str, item_type: &SqlType) -> Result<Scalar> {
        let refusal = || Error::unsupported(format!("the array '{text:.100}'"));
        let mut values = Vec::new();
        for spelled in spelled_items(text).ok_or_else(refusal)? {
            let value = self.decide(spelled, item_type)?;
            // A decimal has the digits that it is written with, and must keep them.
            let value = if value.data_type() == *item_type { Some(value) } else { build::narrowed(&value, item_type) };
            values.push(value.as_ref().and_then(Scalar::as_literal).ok_or_else(refusal)?.clone());
        }
        let values =
            if values.is_empty() { new_empty_array(&item_type.arrow()) } else { ScalarValue::iter_to_array(values)? };
        let item = Arc::new(Field::new_list_field(item_type.arrow(), true));
        let list = ListArray::try_new(item, OffsetBuffer::from_lengths([values.len()]), values, None)?;
        Ok(Scalar::Literal(ScalarValue::List(Arc::new(list)), item_type.clone().array()))
    }

    /// Each item is read as a parameter of the array's own type would be, whatever it is then compared with.
    fn given_items(&mut self, name: &str, like: &SqlType) -> Result<Items> {
        let (index, value) = self.look_up(name)?;
        let no_array = || Error::new(SqlState::DATATYPE_MISMATCH, format!("{name} is not an array"));
        let guess = match like {
            SqlType::Unknown => SqlType::Text,
            SqlType::Decimal(..) => SqlType::Numeric,
            _ => like.or_plain_text(),
        };
        let item_type = match self.parameter_types[index].get_or_insert_with(|| guess.array()) {
            SqlType::Array(item) if **item == SqlType::Float32 && *like != SqlType::Float32 => SqlType::Float64,
            SqlType::Array(item) => types::of_parameter(item),
            _ if value.as_ref().is_none_or(ScalarValue::is_null) => types::of_parameter(like),
            _ => return Err(no_array()),
        };
        let items = match value {
            None if item_type == SqlType::Unknown => return Err(no_array()),
            None => Some(vec![build::call(Op::Parameter(index), Vec::new(), item_type.clone())]),
            Some(value) if value.is_null() => None,
            Some(ScalarValue::List(list)) => {
                let items = list.value(0);
                let item = |item| {
                    let item = self.given(&ScalarValue::try_from_array(&items, item)?, &item_type)?;
                    self.as_declared(item, index)
                };
                Some((0..items.len()).map(item).collect::<Result<_>>()?)
            }
            Some(_) => return Err(no_array()),
        };
        Ok(Items { items, item_type })
    }
}

/// The items of `{a, b}`, if none of them is quoted or nested.
fn spelled_items(text: &str) -> Option<Vec<Scalar>> {
    let items = text.trim().strip_prefix('{')?.strip_suffix('}').filter(|items| !items.contains(['"', '\\', '{']))?;
    let item = |item: &str| match item.trim() {
        null if null.eq_ignore_ascii_case("null") => build::null(&SqlType::Unknown),
        text => quoted(text.to_owned()),
    };
    Some(items.trim().split_terminator(',').map(item).collect())
}
