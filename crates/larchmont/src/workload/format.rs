//! Rows as Arrow, and back as numbers.
//!
//! Each value that a view reads stands for exactly one `i64`, so the oracle needs only integers.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use arrow::array::{
    Array, ArrayRef, AsArray, Decimal128Array, Int16Array, Int32Array, Int64Array, RecordBatch, StringArray,
    StringBuilder,
};
use arrow::datatypes::{DataType, Decimal128Type, Int16Type, Int32Type, Int64Type};
use serde::{Deserialize, Serialize};

use super::{Parcel, Route, wide};

/// The number that stands for NULL.
pub const NULL: i64 = i64::MIN;

const STATUSES: [&str; 5] = ["announced", "waiting", "in transit", "out for delivery", "delivered"];
const PARCEL: Label = Label { prefix: "LF", digits: 12 };
const DEPOT: Label = Label { prefix: "depot-", digits: 3 };
const REGION: Label = Label { prefix: "region-", digits: 2 };

/// The types of the columns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    /// Integers throughout, and no NULLs.
    Integers,
    /// Text for the parcel, depot and status, decimal money, and some NULL customers, routes and weights.
    Text,
    /// As change capture gives them: UUIDs for the parcel and customer, and 22 more columns, most of them text.
    Wide,
}

impl Format {
    /// The parcel's columns, in the table's order, as the numbers that stand for them.
    #[inline]
    pub fn columns(self, parcel: &Parcel) -> [i64; 8] {
        let or_null = |value: i32, draw: i64| if self == Self::Text && draw % 50 == 0 { NULL } else { value.into() };
        [
            parcel.parcel_id,
            or_null(parcel.customer_id, parcel.charge_cents),
            parcel.depot_id.into(),
            or_null(parcel.route_id, parcel.promised_at),
            parcel.status.into(),
            or_null(parcel.weight_g, parcel.weight_g.into()),
            parcel.charge_cents,
            parcel.promised_at,
        ]
    }

    /// The columns of `parcels`, then `_diff`.
    pub fn parcels(self, updates: &[(Parcel, i8)]) -> RecordBatch {
        let parcels = || updates.iter().map(|(parcel, _)| parcel);
        let text = self == Self::Text;
        let integer = |index: usize, field: fn(&Parcel) -> i32| -> ArrayRef {
            let nulls = text.then(|| parcels().map(|parcel| self.columns(parcel)[index] != NULL).collect());
            Arc::new(Int32Array::new(parcels().map(field).collect(), nulls))
        };
        let [id, status, charge]: [ArrayRef; 3] = match self {
            Self::Integers | Self::Wide => [
                self.ids(parcels().map(|parcel| parcel.parcel_id)),
                Arc::new(Int16Array::from_iter_values(parcels().map(|parcel| parcel.status))),
                bigints(parcels().map(|parcel| parcel.charge_cents)),
            ],
            Self::Text => [
                PARCEL.array(parcels().map(|parcel| parcel.parcel_id)),
                Arc::new(StringArray::from_iter_values(parcels().map(|parcel| STATUSES[parcel.status as usize]))),
                Arc::new(
                    Decimal128Array::from_iter_values(parcels().map(|parcel| parcel.charge_cents.into()))
                        .with_data_type(DataType::Decimal128(12, 2)),
                ),
            ],
        };
        let (customer, ids) = match self {
            Self::Integers | Self::Text => (integer(1, |parcel| parcel.customer_id), None),
            Self::Wide => (
                self.ids(parcels().map(|parcel| parcel.customer_id.into())),
                Some(Vec::from_iter(parcels().map(|parcel| parcel.parcel_id))),
            ),
        };
        let columns = [
            ("parcel_id", id, false),
            ("customer_id", customer, text),
            ("depot_id", self.depot_ids(parcels().map(|parcel| parcel.depot_id)), false),
            ("route_id", integer(3, |parcel| parcel.route_id), text),
            ("status", status, false),
            ("weight_g", integer(5, |parcel| parcel.weight_g), text),
            (self.charge(), charge, false),
            ("promised_at", bigints(parcels().map(|parcel| parcel.promised_at)), false),
        ];
        let others = ids.iter().flat_map(|ids| wide::columns(ids)).map(|(name, values)| (name, values, false));
        let diffs = ("_diff", bigints(updates.iter().map(|&(_, diff)| diff.into())), false);
        record_batch(columns.into_iter().chain(others).chain([diffs]))
    }

    /// The columns of an answer that stand for numbers. Any that only wide parcels have are checked, and left out.
    pub fn numeric_columns(answer: &RecordBatch) -> Result<&[ArrayRef]> {
        let Some(first_wide) = answer.num_columns().checked_sub(wide::COLUMN_COUNT) else {
            return Ok(answer.columns());
        };
        let (numeric, found) = answer.columns().split_at(first_wide);
        for ((name, expected), found) in wide::columns(&Self::numbers(answer.column(0))?).zip(found) {
            ensure!(*arrow::compute::cast(found, expected.data_type())? == *expected, "a parcel has another {name}");
        }
        Ok(numeric)
    }

    /// The columns of `routes`, then `_diff`.
    pub fn routes(self, updates: &[(Route, i8)]) -> RecordBatch {
        let routes = || updates.iter().map(|(route, _)| route);
        record_batch([
            (
                "route_id",
                Arc::new(Int32Array::from_iter_values(routes().map(|route| route.route_id))) as ArrayRef,
                false,
            ),
            ("dest_depot", self.depot_ids(routes().map(|route| route.dest_depot)), false),
            ("eta", bigints(routes().map(|route| route.eta)), false),
            ("_diff", bigints(updates.iter().map(|&(_, diff)| diff.into())), false),
        ])
    }

    /// The columns of `depots`, from pairs of a depot and its region.
    pub fn depots(self, rows: &[[i64; 2]]) -> RecordBatch {
        record_batch([
            ("depot_id", self.depot_ids(rows.iter().map(|&[depot, _]| depot as i32)), false),
            ("region", REGION.array(rows.iter().map(|&[_, region]| region)), false),
        ])
    }

    /// The numbers that a column of an answer stands for.
    pub fn numbers(column: &dyn Array) -> Result<Vec<i64>> {
        fn each<T>(values: impl Iterator<Item = Option<T>>, number: impl Fn(T) -> Result<i64>) -> Result<Vec<i64>> {
            values.map(|value| value.map_or(Ok(NULL), &number)).collect()
        }
        match column.data_type() {
            DataType::Int16 => each(column.as_primitive::<Int16Type>().iter(), |value| Ok(value.into())),
            DataType::Int32 => each(column.as_primitive::<Int32Type>().iter(), |value| Ok(value.into())),
            DataType::Int64 => each(column.as_primitive::<Int64Type>().iter(), Ok),
            DataType::Decimal128(..) => each(column.as_primitive::<Decimal128Type>().iter(), |v| Ok(v.try_into()?)),
            DataType::Utf8 => each(column.as_string::<i32>().iter(), number_of_text),
            DataType::Utf8View => each(column.as_string_view().iter(), number_of_text),
            other => bail!("Larchmont has no column of type {other}"),
        }
    }

    /// The name of the column of money.
    pub fn charge(self) -> &'static str {
        if self == Self::Text { "charge" } else { "charge_cents" }
    }

    /// An SQL expression for the number that `parcel_id` stands for.
    pub fn parcel_number(self) -> String {
        match self {
            Self::Integers => "parcel_id".to_owned(),
            Self::Text => format!("CAST(substr(parcel_id, {}) AS BIGINT)", PARCEL.prefix.len() + 1),
            Self::Wide => format!("CAST(substr(parcel_id, {}) AS BIGINT)", wide::UUID_NUMBER_START),
        }
    }

    pub fn parcel_literal(self, parcel_id: i64) -> String {
        if self == Self::Text { self.literal(parcel_id, &PARCEL.text(parcel_id)) } else { self.id_literal(parcel_id) }
    }

    /// That of a customer.
    pub fn id_literal(self, id: i64) -> String {
        if self == Self::Wide { format!("'{}'", wide::uuid(id)) } else { id.to_string() }
    }

    fn ids(self, ids: impl ExactSizeIterator<Item = i64>) -> ArrayRef {
        if self == Self::Wide { wide::uuids(ids) } else { bigints(ids) }
    }

    pub fn depot_literal(self, depot_id: i64) -> String {
        self.literal(depot_id, &DEPOT.text(depot_id))
    }

    pub fn status_literal(self, status: i16) -> String {
        self.literal(status.into(), STATUSES[status as usize])
    }

    fn literal(self, number: i64, text: &str) -> String {
        if self == Self::Text { format!("'{text}'") } else { number.to_string() }
    }

    fn depot_ids(self, depots: impl ExactSizeIterator<Item = i32>) -> ArrayRef {
        match self {
            Self::Integers | Self::Wide => Arc::new(Int32Array::from_iter_values(depots)),
            Self::Text => DEPOT.array(depots.map(i64::from)),
        }
    }
}

/// Text made of a prefix and a number of a fixed width.
struct Label {
    prefix: &'static str,
    digits: usize,
}

impl Label {
    fn text(&self, number: i64) -> String {
        format!("{}{number:0digits$}", self.prefix, digits = self.digits)
    }

    fn array(&self, numbers: impl ExactSizeIterator<Item = i64>) -> ArrayRef {
        let mut text = self.text(0).into_bytes();
        let mut array = StringBuilder::with_capacity(numbers.len(), numbers.len() * text.len());
        for mut number in numbers {
            for digit in text[self.prefix.len()..].iter_mut().rev() {
                *digit = b'0' + (number % 10) as u8;
                number /= 10;
            }
            array.append_value(str::from_utf8(&text).expect("labels are ASCII"));
        }
        Arc::new(array.finish())
    }

    fn number(&self, text: &str) -> Option<i64> {
        text.strip_prefix(self.prefix).filter(|digits| digits.len() == self.digits)?.parse().ok()
    }
}

fn number_of_text(text: &str) -> Result<i64> {
    let status = || STATUSES.iter().position(|&status| status == text).map(|status| status as i64);
    let label = [PARCEL, DEPOT, REGION].iter().find_map(|label| label.number(text));
    label
        .or_else(|| wide::number_of_uuid(text))
        .or_else(status)
        .with_context(|| format!("Larchmont never wrote the text {text:?}"))
}

fn bigints(values: impl Iterator<Item = i64>) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(values))
}

fn record_batch<'a>(columns: impl IntoIterator<Item = (&'a str, ArrayRef, bool)>) -> RecordBatch {
    RecordBatch::try_from_iter_with_nullable(columns).expect("all columns are made from the same rows")
}
