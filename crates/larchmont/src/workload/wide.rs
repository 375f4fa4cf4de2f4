//! The columns that only the wide format has, and its UUIDs. All are functions of a number, so no correction changes them.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int32Array, Int64Array, StringBuilder};

use super::draw::nth;

/// The last group of a UUID is the number that it stands for, in decimal.
const NUMBER_DIGITS: usize = 12;
const UUID_BYTES: usize = 36;
/// Where that group starts, counted from 1 as SQL does.
pub const UUID_NUMBER_START: usize = UUID_BYTES - NUMBER_DIGITS + 1;

/// How a column's values are made.
#[derive(Clone, Copy)]
enum Shape {
    /// One of so many texts. In the pattern `#` is a digit, `x` a hexadecimal one, and anything else itself.
    Text(&'static str, u64),
    Integer(u64),
    Moment,
}

const COLUMNS: [(&str, Shape); 22] = [
    ("order_id", Shape::Text("xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx", u64::MAX)),
    ("tracking", Shape::Text("1Z###############", u64::MAX)),
    ("sender", Shape::Text("xxxxxx xxxxxxxx", 1 << 28)),
    ("recipient", Shape::Text("xxxxxx xxxxxxxx", 1 << 28)),
    ("email", Shape::Text("xxxxxxxxxx@EXAMPLE.com", 1_000_000)),
    ("phone", Shape::Text("+1##########", u64::MAX)),
    ("from_street", Shape::Text("### xxxxxxxxxxxx Street", 100_000_000)),
    ("to_street", Shape::Text("### xxxxxxxxxxxx Street", 100_000_000)),
    ("from_city", Shape::Text("xxxxxxxxxx", 2_000)),
    ("to_city", Shape::Text("xxxxxxxxxx", 2_000)),
    ("from_code", Shape::Text("#####", 100_000)),
    ("to_code", Shape::Text("#####", 100_000)),
    ("service", Shape::Text("xxxxxxx", 5)),
    ("packaging", Shape::Text("xxxxxxx", 5)),
    ("channel", Shape::Text("xxxxxxx", 5)),
    ("note", Shape::Text("Leave at xxxxxxxxxxxxxxxxxxxx", 1_000)),
    ("length_mm", Shape::Integer(2_000)),
    ("width_mm", Shape::Integer(2_000)),
    ("height_mm", Shape::Integer(2_000)),
    ("value_cents", Shape::Integer(1_000_000)),
    ("ordered_at_us", Shape::Moment),
    ("labelled_at_us", Shape::Moment),
];

/// How many columns [`columns`] gives.
pub const COLUMN_COUNT: usize = COLUMNS.len();

/// Their part of `CREATE TABLE`, each after a comma.
pub fn definitions() -> String {
    let sql_type = |shape| match shape {
        Shape::Text(..) => "TEXT",
        Shape::Integer(_) => "INTEGER",
        Shape::Moment => "BIGINT",
    };
    COLUMNS.iter().map(|&(name, shape)| format!(", {name} {} NOT NULL", sql_type(shape))).collect()
}

/// Each with its name, for the parcels with these `ids`.
pub fn columns(ids: &[i64]) -> impl Iterator<Item = (&'static str, ArrayRef)> {
    COLUMNS.into_iter().zip(1..).map(move |((name, shape), column)| {
        let draws = ids.iter().map(|&id| nth(column, id as u64));
        let values: ArrayRef = match shape {
            Shape::Text(pattern, count) => texts(draws, pattern.len(), |draw, text| fill(pattern, draw % count, text)),
            Shape::Integer(count) => Arc::new(Int32Array::from_iter_values(draws.map(|draw| (draw % count) as i32))),
            Shape::Moment => Arc::new(Int64Array::from_iter_values(
                draws.zip(ids).map(|(draw, id)| 1_800_000_000_000_000 + id * 1_000 + (draw % 1_000_000_000) as i64),
            )),
        };
        (name, values)
    })
}

pub fn uuids(numbers: impl ExactSizeIterator<Item = i64>) -> ArrayRef {
    texts(numbers, UUID_BYTES, write_uuid)
}

pub fn uuid(number: i64) -> String {
    let mut text = [0; UUID_BYTES];
    write_uuid(number, &mut text);
    String::from_utf8_lossy(&text).into_owned()
}

/// The number that `text` stands for, if it is one of [`uuids`].
pub fn number_of_uuid(text: &str) -> Option<i64> {
    let number = text.get(UUID_NUMBER_START - 1..)?.parse().ok().filter(|number| *number >= 0)?;
    let mut expected = [0; UUID_BYTES];
    write_uuid(number, &mut expected);
    (expected == text.as_bytes()).then_some(number)
}

fn write_uuid(mut number: i64, text: &mut [u8]) {
    let (random, digits) = text.split_at_mut(UUID_NUMBER_START - 1);
    fill("xxxxxxxx-xxxx-xxxx-xxxx-", number as u64, random);
    for digit in digits.iter_mut().rev() {
        *digit = b'0' + (number % 10) as u8;
        number /= 10;
    }
}

fn fill(pattern: &str, seed: u64, text: &mut [u8]) {
    for (index, (pattern, text)) in (0..).zip(pattern.as_bytes().chunks(16).zip(text.chunks_mut(16))) {
        let bits = nth(seed, index);
        for (shift, (&shape, byte)) in (0..).step_by(4).zip(pattern.iter().zip(text)) {
            let nibble = (bits >> shift) as usize % 16;
            *byte = match shape {
                b'x' => b"0123456789abcdef"[nibble],
                b'#' => b"0123456789012345"[nibble],
                other => other,
            };
        }
    }
}

fn texts<T>(items: impl ExactSizeIterator<Item = T>, bytes: usize, write: impl Fn(T, &mut [u8])) -> ArrayRef {
    let mut array = StringBuilder::with_capacity(items.len(), items.len() * bytes);
    let mut text = vec![0; bytes];
    for item in items {
        write(item, &mut text);
        array.append_value(str::from_utf8(&text).expect("patterns are ASCII"));
    }
    Arc::new(array.finish())
}
