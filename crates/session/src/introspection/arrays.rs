//! Functions of arrays, by PostgreSQL's rules.
//!
//! DataFusion plans them, and so decides their types. But its own differ on NULLs, repeats, empty arrays and subscripts,
//! so each is evaluated here or is refused. An array has one dimension, and its first item is number 1.

use std::collections::HashSet;
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, ListArray, StringArray};
use arrow::buffer::OffsetBuffer;
use arrow::compute::cast;
use arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result as Evaluated};
use datafusion::functions_nested::all_default_nested_functions;
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, ExprSchemable, Operator, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility,
};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use sql::{Error, Result, SqlState, SqlType, budget, convert};

use super::limits::unsupported;

/// These of DataFusion's need no change. Only the rewritten parts of a query can call the last two.
const UNCHANGED: [&str; 3] = ["make_array", "array_repeat", "range"];

type Item = Option<String>;

/// An argument or a result, as text.
enum Value {
    One(Item),
    /// It is not NULL.
    Many(Vec<Item>),
}

use Value::{Many, One};

/// `None` is NULL.
type Body = fn(&[Value]) -> Option<Value>;

/// By DataFusion's names, which are also those of `= ANY`, `@>`, `||` and subscripts.
const BODIES: &[(&str, Body)] = &[
    ("array_append", |args| Some(Many([items(args, 0).unwrap_or_default(), &[item(args, 1).clone()]].concat()))),
    ("array_prepend", |args| Some(Many([&[item(args, 0).clone()], items(args, 1).unwrap_or_default()].concat()))),
    ("array_concat", |args| {
        let arrays = Vec::from_iter((0..args.len()).filter_map(|at| items(args, at)));
        (!arrays.is_empty()).then(|| Many(arrays.concat()))
    }),
    ("array_has", |args| {
        let (all, wanted) = (items(args, 0)?, item(args, 1));
        let is_found = wanted.is_some() && all.contains(wanted);
        (is_found || all.is_empty() || wanted.is_some() && !all.contains(&None)).then(|| one(is_found))
    }),
    ("array_has_all", |args| {
        let all = HashSet::<_>::from_iter(items(args, 0)?);
        Some(one(items(args, 1)?.iter().all(|wanted| wanted.is_some() && all.contains(wanted))))
    }),
    ("cardinality", |args| Some(one(items(args, 0)?.len()))),
    ("array_length", |args| length(args).map(one)),
    ("array_upper", |args| length(args).map(one)),
    ("array_lower", |args| length(args).map(|_| one(1))),
    ("array_ndims", |args| length(args).map(|_| one(1))),
    ("array_position", |args| {
        let first = if args.len() > 2 { number(args, 2)? } else { 1 };
        positions(args)?.find(|&position| position >= first).map(one)
    }),
    ("array_positions", |args| Some(Many(positions(args)?.map(|position| Some(position.to_string())).collect()))),
    ("array_remove", |args| Some(Many(items(args, 0)?.iter().filter(|it| *it != item(args, 1)).cloned().collect()))),
    ("array_replace", |args| {
        let replaced = |each| if each == item(args, 1) { item(args, 2) } else { each };
        Some(Many(items(args, 0)?.iter().map(replaced).cloned().collect()))
    }),
    ("array_element", |args| {
        Some(One(items(args, 0)?.get(usize::try_from(number(args, 1)?).ok()?.checked_sub(1)?)?.clone()))
    }),
    ("array_slice", |args| {
        let wanted = number(args, 1)?..=number(args, 2)?;
        Some(Many((1..).zip(items(args, 0)?).filter(|(at, _)| wanted.contains(at)).map(|(_, it)| it.clone()).collect()))
    }),
    ("array_to_string", |args| {
        let texts = items(args, 0)?.iter().filter_map(|each| each.as_deref().or(item(args, 2).as_deref()));
        Some(one(Vec::from_iter(texts).join(item(args, 1).as_ref()?)))
    }),
    ("string_to_array", |args| {
        let text = item(args, 0).as_ref()?;
        let parts = match item(args, 1).as_deref() {
            _ if text.is_empty() => Vec::new(),
            None => text.chars().map(String::from).collect(),
            Some("") => vec![text.clone()],
            Some(delimiter) => text.split(delimiter).map(String::from).collect(),
        };
        Some(Many(parts.into_iter().map(|part| Some(part).filter(|it| Some(it) != item(args, 2).as_ref())).collect()))
    }),
    // It can fail, so `Function::answer` has it.
    ("parse_ident", |_| None),
    ("current_schemas", |args| {
        let implicit = (item(args, 0).as_ref()? == "true").then_some("pg_catalog");
        Some(Many(implicit.into_iter().chain(["public"]).map(|name| Some(name.to_owned())).collect()))
    }),
];

fn one(value: impl ToString) -> Value {
    One(Some(value.to_string()))
}

fn items(args: &[Value], at: usize) -> Option<&[Item]> {
    if let Many(items) = args.get(at)? { Some(items) } else { None }
}

fn item(args: &[Value], at: usize) -> &Item {
    if let Some(One(item)) = args.get(at) { item } else { &None }
}

fn number(args: &[Value], at: usize) -> Option<i64> {
    item(args, at).as_ref()?.parse().ok()
}

/// Along the dimension that the second argument names, if there is one. An empty array has no dimensions.
fn length(args: &[Value]) -> Option<usize> {
    Some(items(args, 0)?.len()).filter(|&length| length > 0 && (args.len() < 2 || number(args, 1) == Some(1)))
}

fn positions(args: &[Value]) -> Option<impl Iterator<Item = i64>> {
    Some((1..).zip(items(args, 0)?).filter(|(_, each)| *each == item(args, 1)).map(|(position, _)| position))
}

/// Whether a value of this type has a form in PostgreSQL that can be sent.
pub fn can_be_shown(data_type: &DataType) -> bool {
    if let DataType::List(item) = data_type { !item.data_type().is_nested() } else { !data_type.is_nested() }
}

/// Beside an array, PostgreSQL's `||` takes a quoted text or NULL for an array, and DataFusion's for an item.
pub fn refuse_open_item(expression: Expr, _: &DFSchema) -> Result<Transformed<Expr>> {
    let is_open = |arg: &Expr| {
        matches!(arg, Expr::Literal(value, _)
            if value.is_null() || value.try_as_str().flatten().is_some_and(|text| text.trim_start().starts_with('{')))
    };
    match &expression {
        Expr::ScalarFunction(call)
            if ["array_append", "array_prepend"].contains(&call.name()) && call.args.iter().any(is_open) =>
        {
            Err(unsupported("adding NULL or a quoted array to an array").with_hint("Add a cast."))
        }
        _ => Ok(Transformed::no(expression)),
    }
}

/// `expression`, whose operands have been converted, with our function in the place of DataFusion's.
pub fn by_own_rules(expression: Expr, columns: &DFSchema) -> Result<Transformed<Expr>> {
    static OF_DATAFUSION: LazyLock<HashSet<String>> =
        LazyLock::new(|| all_default_nested_functions().iter().map(|function| function.name().to_owned()).collect());
    let type_of = |value: &Expr| value.get_type(columns).unwrap_or(DataType::Null);
    let is_array = |value: &Expr| matches!(type_of(value), DataType::List(_));
    let function = |name, returns: DataType| {
        let signature = Signature::variadic_any(Volatility::Immutable);
        ScalarUDF::new_from_impl(Function { name, returns, signature })
    };
    match &expression {
        Expr::ScalarFunction(_) | Expr::AggregateFunction(_) | Expr::WindowFunction(_) | Expr::Cast(_)
            if is_array(&expression) && !can_be_shown(&type_of(&expression)) =>
        {
            Err(unsupported("an array of arrays"))
        }
        Expr::ScalarFunction(call) if let Some((name, _)) = BODIES.iter().find(|(name, _)| *name == call.name()) => {
            let mut args = call.args.clone();
            if let ("array_to_string", DataType::List(item)) = (*name, type_of(&args[0]))
                && *item.data_type() == DataType::Boolean
            {
                args[0] = function(INITIALS, DataType::new_list(DataType::Utf8, true)).call(vec![args[0].clone()]);
            }
            Ok(Transformed::yes(function(name, expression.get_type(columns)?).call(args)))
        }
        Expr::ScalarFunction(call) if OF_DATAFUSION.contains(call.name()) && !UNCHANGED.contains(&call.name()) => {
            Err(unsupported(&format!("{}()", call.name())))
        }
        // DataFusion would make an array whose only item is the value.
        Expr::Cast(cast) if is_array(&expression) && !is_array(&cast.expr) => match type_of(&cast.expr) {
            DataType::Null => Ok(Transformed::no(expression)),
            from if from.is_string() => {
                Ok(Transformed::yes(function(PARSE, type_of(&expression)).call(vec![Expr::clone(&cast.expr)])))
            }
            _ => Err(unsupported("a cast of one value to an array")),
        },
        Expr::BinaryExpr(BinaryExpr { left, op, right: _ })
            if is_array(left)
                && !matches!(
                    op,
                    Operator::Eq | Operator::NotEq | Operator::IsDistinctFrom | Operator::IsNotDistinctFrom
                ) =>
        {
            Err(unsupported(&format!("the operator {op} of arrays")))
        }
        _ => Ok(Transformed::no(expression)),
    }
}

/// Stands for the cast of a text to an array.
const PARSE: &str = "array_from_text";
/// Gives booleans as they are shown.
const INITIALS: &str = "array_of_initials";

#[derive(Debug, PartialEq, Eq, Hash)]
struct Function {
    name: &'static str,
    returns: DataType,
    signature: Signature,
}

impl ScalarUDFImpl for Function {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Evaluated<DataType> {
        Ok(self.returns.clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Evaluated<ColumnarValue> {
        let answer = |row| {
            budget::check()?;
            let value = |arg: &ColumnarValue| match arg {
                ColumnarValue::Array(values) => value_of(&values.slice(row, 1)),
                ColumnarValue::Scalar(value) => value_of(&value.to_array()?),
            };
            Ok(self.answer(&call.args.iter().map(value).collect::<Result<Vec<_>>>()?)?.unwrap_or(One(None)))
        };
        let answers = (0..call.number_rows).map(answer).collect::<Result<Vec<_>>>()?;
        Ok(ColumnarValue::Array(column_of(&answers, &self.returns)?))
    }
}

impl Function {
    fn answer(&self, args: &[Value]) -> Result<Option<Value>> {
        let initial = |truth: &Item| truth.as_ref().map(|word| word.chars().take(1).collect());
        Ok(match self.name {
            PARSE => item(args, 0).as_deref().map(parsed).transpose()?.map(Many),
            "parse_ident" => item(args, 0).as_deref().map(parts_of_name).transpose()?.map(Many),
            INITIALS => items(args, 0).map(|truths| Many(truths.iter().map(initial).collect())),
            _ => BODIES.iter().find(|(name, _)| *name == self.name).and_then(|(_, body)| body(args)),
        })
    }
}

/// The items of `{a, b}`.
fn parsed(text: &str) -> Result<Vec<Item>> {
    let malformed = || Error::new(SqlState::new(b"22P02"), format!("malformed array literal: \"{text:.100}\""));
    let listed = text.trim().strip_prefix('{').and_then(|rest| rest.strip_suffix('}')).ok_or_else(malformed)?.trim();
    if listed.contains(['"', '\\', '{', '}']) {
        return Err(unsupported("an array whose items are quoted or nested").with_hint("Write ARRAY[...]."));
    }
    let item = |item: &str| match item.trim() {
        "" => Err(malformed()),
        item => Ok(Some(item.to_owned()).filter(|_| !item.eq_ignore_ascii_case("null"))),
    };
    if listed.is_empty() { Ok(Vec::new()) } else { listed.split(',').map(item).collect() }
}

fn parts_of_name(text: &str) -> Result<Vec<Item>> {
    let words =
        Parser::new(&PostgreSqlDialect {}).try_with_sql(text).and_then(|mut it| it.parse_multipart_identifier());
    let invalid = |_| Error::new(SqlState::new(b"22023"), format!("string is not a valid identifier: \"{text:.100}\""));
    Ok(words.map_err(invalid)?.iter().map(|word| Some(sql::identifier(word))).collect())
}

/// That of a column which has one row.
fn value_of(column: &ArrayRef) -> Result<Value> {
    let texts = |values: &ArrayRef| -> Result<Vec<Item>> {
        Ok(convert(values, &SqlType::Text)?.as_string::<i32>().iter().map(|text| text.map(String::from)).collect())
    };
    Ok(match column.as_list_opt::<i32>() {
        Some(lists) if lists.is_null(0) => One(None),
        Some(lists) => Many(texts(&lists.value(0))?),
        None => One(texts(column)?.pop().flatten()),
    })
}

fn column_of(values: &[Value], data_type: &DataType) -> Result<ArrayRef> {
    let typed = |texts: StringArray, to: &DataType| -> Result<ArrayRef> {
        let texts: ArrayRef = Arc::new(texts);
        Ok(match to {
            DataType::Null => arrow::array::new_null_array(to, texts.len()),
            _ => cast(&convert(&texts, &SqlType::holding(to))?, to)?,
        })
    };
    let DataType::List(field) = data_type else {
        return typed((0..values.len()).map(|row| item(values, row).as_deref()).collect(), data_type);
    };
    let arrays = Vec::from_iter((0..values.len()).map(|row| items(values, row)));
    let all = typed(arrays.iter().flatten().copied().flatten().map(Option::as_deref).collect(), field.data_type())?;
    let offsets = OffsetBuffer::from_lengths(arrays.iter().map(|array| array.map_or(0, <[_]>::len)));
    let nulls = arrays.iter().map(Option::is_some).collect();
    Ok(Arc::new(ListArray::try_new(field.clone(), offsets, all, Some(nulls))?))
}
