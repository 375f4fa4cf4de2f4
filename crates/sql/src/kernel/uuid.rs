//! `UUID`s, to and from text, and random ones.

use std::fmt::{self, Write};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, FixedSizeBinaryArray, StringArray};
use arrow::datatypes::Float64Type;
use repr::SqlType;
use uuid::{Builder, Bytes, Uuid};

use super::text;
use crate::Result;

pub(super) fn parse(texts: &StringArray) -> Result<ArrayRef> {
    let parse = |text| read(text).ok_or_else(|| text::invalid(text, &SqlType::Uuid));
    column(texts.iter().map(|text| text.map(parse).transpose()).collect::<Result<Vec<_>>>()?)
}

/// As in PostgreSQL, the digits may be in braces, and any group of four but the last may be followed by a hyphen.
fn read(text: &str) -> Option<Bytes> {
    if let Ok(usual) = text.parse::<uuid::fmt::Hyphenated>() {
        return Some(usual.into_uuid().into_bytes());
    }
    let digits = text.strip_prefix('{').map_or(Some(text), |rest| rest.strip_suffix('}'))?;
    let mut bytes = Bytes::default();
    let mut unfilled = &mut bytes[..];
    for group in digits.split('-') {
        if group.is_empty() || group.len() % 4 != 0 {
            return None;
        }
        hex::decode_to_slice(group, unfilled.split_off_mut(..group.len() / 2)?).ok()?;
    }
    unfilled.is_empty().then_some(bytes)
}

pub fn print(output: &mut impl Write, bytes: &[u8]) -> fmt::Result {
    write!(output, "{}", Uuid::from_slice(bytes).map_err(|_| fmt::Error)?)
}

/// UUIDs of version 4, whose bits are those of three results of `random()`.
pub(super) fn from_draws(draws: [&ArrayRef; 3]) -> Result<ArrayRef> {
    const BITS_PER_DRAW: u32 = u128::BITS.div_ceil(3);
    let bits = |draws: &ArrayRef, row| {
        (draws.as_primitive::<Float64Type>().value(row) * (1_u64 << BITS_PER_DRAW) as f64) as u128
    };
    column((0..draws[0].len()).map(|row| {
        let random = draws.iter().fold(0, |so_far, draws| so_far << BITS_PER_DRAW | bits(draws, row));
        Some(Builder::from_random_bytes(random.to_be_bytes()).into_uuid().into_bytes())
    }))
}

fn column(values: impl IntoIterator<Item = Option<Bytes>>) -> Result<ArrayRef> {
    Ok(Arc::new(FixedSizeBinaryArray::try_from_sparse_iter_with_size(values.into_iter(), size_of::<Bytes>() as i32)?))
}
