//! A call of one of the table's functions, and what runs its body over columns.

use std::cell::{RefCell, RefMut};
use std::collections::HashMap;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array, ListArray, StringBuilder, UInt32Array};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{ArrowPrimitiveType, DataType, Int32Type, Int64Type};
use repr::{SqlType, Version};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::{Body, Builtin, Nulls, Type, callable, internal};
use crate::kernel::array::{self, Item};
use crate::kernel::{Room, Searcher, convert, json, printed};
use crate::{Error, Result, Zone};

/// All that a call's results depend on, but for its arguments' values and its result's type.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Invocation {
    pub function: &'static Builtin,
    /// Those of its arguments. A plan knows only the Arrow types of its columns.
    pub types: Vec<SqlType>,
    /// The session's time zone, if that is not UTC and the call has to do with instants.
    pub zone: Option<String>,
    /// Which of the function's columns it gives.
    pub column: usize,
}

/// A call's arguments for some rows. A constant has one value for all of them.
pub struct Arguments<'a> {
    pub call: &'a Invocation,
    pub result: &'a SqlType,
    pub zone: Zone,
    columns: Vec<ArrayRef>,
    rows: usize,
    searcher: RefCell<Searcher>,
}

/// One row's arguments. What is asked for as a plain value must not be NULL.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    arguments: &'a Arguments<'a>,
    index: usize,
}

impl Invocation {
    /// A function that returns rows gives a list for each row that it is called for.
    pub fn apply(&self, columns: &[ArrayRef], rows: usize, result: &SqlType, mut room: Room) -> Result<ArrayRef> {
        let zone = self.zone.as_deref().map(Zone::parse).transpose()?.unwrap_or_default();
        let searcher = Searcher::new(room).into();
        let mut arguments = Arguments { call: self, result, zone, columns: columns.to_vec(), rows, searcher };
        if let Body::Columns(body) = self.function.body {
            return body(&arguments);
        }
        for (index, (column, data_type)) in arguments.columns.iter_mut().zip(&self.types).enumerate() {
            match self.function.parameter(index) {
                Type::Item => *column = Arc::new(printed::texts(column, data_type)?),
                Type::ShownArray => *column = Arc::new(printed::shown(column, data_type, &arguments.zone)?),
                Type::AsJson => *column = Arc::new(json::of_values(column, data_type, &arguments.zone)?),
                Type::Is(_) | Type::ArrayOf(_) | Type::Array | Type::Any => {}
            }
        }
        let is_lenient = self.function.nulls == Nulls::Lenient;
        let is_called = |row: &Row| is_lenient || (0..columns.len()).all(|argument| !row.is_null(argument));
        let given = (0..rows).map(|index| Some(Row { arguments: &arguments, index }).filter(is_called));
        match self.function.body {
            Body::Text(body) => {
                let mut texts = StringBuilder::with_capacity(rows, 0);
                for row in given {
                    let text = run(row, body, room)?.flatten();
                    room.take(text.as_deref().map_or(0, str::len))?;
                    texts.append_option(text);
                }
                printed::values(&(Arc::new(texts.finish()) as ArrayRef), result)
            }
            Body::Test(body) => {
                let truths = given.map(|row| run(row, body, room).map(Option::flatten));
                Ok(Arc::new(truths.collect::<Result<BooleanArray>>()?))
            }
            Body::Number(body) => {
                let numbers = given.map(|row| run(row, body, room).map(Option::flatten));
                convert(&(Arc::new(numbers.collect::<Result<Int64Array>>()?) as ArrayRef), result)
            }
            Body::Rows(body) => {
                let mut texts = StringBuilder::with_capacity(rows, 0);
                let mut lengths = Vec::with_capacity(rows);
                for row in given {
                    let items = run(row, body, room)?.unwrap_or_default();
                    room.take(items.iter().map(|item| size_of::<i32>() + item.as_deref().map_or(0, str::len)).sum())?;
                    lengths.push(items.len());
                    texts.extend(items);
                }
                let DataType::List(field) = result.arrow() else { return Err(Error::internal("rows are no list")) };
                let items = printed::values(&(Arc::new(texts.finish()) as ArrayRef), &SqlType::of(field.data_type()))?;
                Ok(Arc::new(ListArray::new(field, OffsetBuffer::from_lengths(lengths), items, None)))
            }
            Body::Columns(body) => body(&arguments),
            Body::Bound(_) | Body::Library => Err(Error::internal(format!("{} has no kernel", self.function))),
        }
    }

    /// Says all that the results depend on, since calls with equal names share an arrangement.
    pub fn name(&self, result: &SqlType) -> String {
        let Self { function, types, zone, column } = self;
        let labels =
            Vec::from_iter(types.iter().chain([result]).flat_map(SqlType::labels).filter(|_| function.reads_labels));
        format!(
            "{function} version {} of {types:?} in {zone:?} column {column} as {result:?} {labels:?}",
            function.since
        )
    }
}

fn run<'a, T>(row: Option<Row<'a>>, body: impl Fn(Row<'a>) -> Result<T>, room: Room) -> Result<Option<T>> {
    /// Few enough that rows of megabytes are still stopped soon.
    const ROWS_PER_CHECK: usize = 8;
    let Some(row) = row else { return Ok(None) };
    if row.index.is_multiple_of(ROWS_PER_CHECK) {
        room.check()?;
    }
    body(row).map(Some)
}

impl Arguments<'_> {
    /// An argument with a value for each row.
    pub fn column(&self, index: usize) -> Result<ArrayRef> {
        match &self.columns[index] {
            each if each.len() == self.rows => Ok(each.clone()),
            constant => Ok(arrow::compute::take(constant, &UInt32Array::from_value(0, self.rows), None)?),
        }
    }

    /// An argument that is a constant.
    pub fn constant(&self, index: usize) -> Result<datafusion::common::ScalarValue> {
        Ok(datafusion::common::ScalarValue::try_from_array(&self.columns[index], 0)?)
    }
}

impl<'a> Row<'a> {
    /// How many arguments there are.
    pub fn count(self) -> usize {
        self.arguments.columns.len()
    }

    pub fn data_type(self, argument: usize) -> &'a SqlType {
        &self.arguments.call.types[argument]
    }

    pub fn result_type(self) -> &'a SqlType {
        self.arguments.result
    }

    /// Which of the function's columns is wanted.
    pub fn column(self) -> usize {
        self.arguments.call.column
    }

    fn place(self, argument: usize) -> (&'a ArrayRef, usize) {
        let column = &self.arguments.columns[argument];
        (column, self.index.min(column.len() - 1))
    }

    /// An argument that is left out is NULL.
    pub fn is_null(self, argument: usize) -> bool {
        argument >= self.count() || {
            let (column, index) = self.place(argument);
            column.is_null(index)
        }
    }

    pub fn text(self, argument: usize) -> &'a str {
        let (column, index) = self.place(argument);
        column.as_string::<i32>().value(index)
    }

    pub fn text_or_null(self, argument: usize) -> Option<&'a str> {
        (!self.is_null(argument)).then(|| self.text(argument))
    }

    pub fn bigint(self, argument: usize) -> i64 {
        let (column, index) = self.place(argument);
        match column.as_primitive_opt::<Int32Type>() {
            Some(narrow) => narrow.value(index).into(),
            None => column.as_primitive::<Int64Type>().value(index),
        }
    }

    pub fn primitive<T: ArrowPrimitiveType>(self, argument: usize) -> T::Native {
        let (column, index) = self.place(argument);
        column.as_primitive::<T>().value(index)
    }

    pub fn zone(self) -> &'a Zone {
        &self.arguments.zone
    }

    pub fn searcher(self) -> RefMut<'a, Searcher> {
        self.arguments.searcher.borrow_mut()
    }

    pub fn boolean_or(self, argument: usize, default: bool) -> bool {
        if self.is_null(argument) {
            return default;
        }
        let (column, index) = self.place(argument);
        column.as_boolean().value(index)
    }

    /// Those of an array. A NULL has none.
    pub fn items(self, argument: usize) -> Result<Vec<Item<'a>>> {
        self.text_or_null(argument).map_or(Ok(Vec::new()), array::held_items)
    }
}

impl PartialEq for Builtin {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name && self.takes == other.takes
    }
}

impl Eq for Builtin {}

impl Hash for Builtin {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}

impl fmt::Debug for Builtin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// Nodes name a function by its signature and its version.
impl Serialize for Builtin {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.to_string(), self.since).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for &'static Builtin {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        static ALL: LazyLock<HashMap<(String, Version), &Builtin>> = LazyLock::new(|| {
            let all = callable().chain(internal::all());
            all.map(|function| ((function.to_string(), function.since), function)).collect()
        });
        let name = <(String, Version)>::deserialize(deserializer)?;
        ALL.get(&name).copied().ok_or_else(|| de::Error::custom(format!("there is no function {name:?}")))
    }
}
