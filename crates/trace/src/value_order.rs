//! SQL's order of values, as an order of their lanes.
//!
//! It is that of Arrow's row format, for every type: texts go by their bytes, and the one NaN is above every number. It
//! is total, so two values are in the same position only if they are equal.

use std::cmp::Ordering;

use arrow::datatypes::DataType;

use crate::Schema;
use crate::convert::leading_word;
use crate::hash::Row;
use crate::rows::Rows;
use crate::schema::Lane;

/// A sort reads no more than so many leading bits of an abbreviation.
const ABBREVIATION_BITS: u32 = 32;

/// One column of an order. Value columns are counted from zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ColumnOrder {
    pub column: usize,
    pub descending: bool,
    pub nulls_first: bool,
}

/// One lane of an order.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct LaneOrder {
    pub lane: usize,
    descending: bool,
    /// Zero if its words have no sign.
    sign_bit: u64,
    /// The bits below the sign if they are a magnitude, as a float's are, and otherwise none.
    magnitude_bits: u64,
}

impl LaneOrder {
    /// The order that keys with one key hash have.
    pub fn unsigned(lane: usize) -> Self {
        Self { lane, descending: false, sign_bit: 0, magnitude_bits: 0 }
    }

    /// The lanes of one column, the most significant first.
    pub fn of_column(schema: &Schema, order: ColumnOrder) -> Vec<Self> {
        let column = &schema.value()[order.column];
        let mut lanes = schema.column_lanes(schema.key().len() + order.column);
        let null_lanes = lanes.by_ref().take(column.nullable.into());
        let mut all =
            Vec::from_iter(null_lanes.map(|lane| Self { descending: order.nulls_first, ..Self::unsigned(lane) }));
        let unsigned = |lane| Self { descending: order.descending, ..Self::unsigned(lane) };
        let signed = |lane| Self { sign_bit: 1 << 63, ..unsigned(lane) };
        let float = |lane, sign_bit: u64| Self { sign_bit, magnitude_bits: sign_bit - 1, ..unsigned(lane) };
        match &column.data_type {
            DataType::Float32 => all.extend(lanes.map(|lane| float(lane, 1 << 31))),
            DataType::Float64 => all.extend(lanes.map(|lane| float(lane, 1 << 63))),
            DataType::Decimal128(..) | DataType::Decimal256(..) => all.extend(lanes.rev().map(signed)),
            other if other.is_signed_integer() || other.is_temporal() => all.extend(lanes.map(signed)),
            _ => all.extend(lanes.map(unsigned)),
        }
        all
    }

    /// What tells it from other orders of one schema.
    pub fn code(self) -> [u8; 8] {
        (2 * self.lane as u64 + u64::from(self.descending)).to_le_bytes()
    }

    /// A number that rises with the position of `word`.
    #[inline(always)]
    fn ordinal(self, word: u64) -> u64 {
        let if_negative = u64::from(word & self.sign_bit != 0).wrapping_neg();
        word ^ self.sign_bit ^ (self.magnitude_bits & if_negative) ^ u64::from(self.descending).wrapping_neg()
    }
}

/// The order of two rows by `lanes`.
#[inline]
pub(crate) fn compare(schema: &Schema, lanes: &[LaneOrder], first: &impl Row, second: &impl Row) -> Ordering {
    let mut orders = lanes.iter().map(|&order @ LaneOrder { lane, .. }| match schema.lanes()[lane] {
        Lane::Tail if order.descending => second.compare_lanes(first, schema, lane..lane + 1),
        Lane::Tail => first.compare_lanes(second, schema, lane..lane + 1),
        Lane::Null | Lane::Word => order.ordinal(first.word(lane)).cmp(&order.ordinal(second.word(lane))),
    });
    orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
}

/// Sets `abbreviations` to the leading bits in which the values of `rows` differ. An earlier value never has a greater
/// one. They mean nothing beside those of other rows.
pub(crate) fn abbreviate(schema: &Schema, rows: &Rows, varying: &[bool], abbreviations: &mut Vec<u64>) {
    abbreviations.clear();
    abbreviations.resize(rows.len(), 0);
    let mut used_bits = 0;
    for &order in schema.value_order().iter().filter(|order| varying[order.lane]) {
        if used_bits >= ABBREVIATION_BITS {
            break;
        }
        if schema.lanes()[order.lane] == Lane::Tail {
            // These bits are only part of the lane, so none of a later one may follow them.
            append_bits(&telling_words(rows, order.lane), order, used_bits, abbreviations);
            break;
        }
        used_bits += append_bits(rows.lane(order.lane), order, used_bits, abbreviations);
    }
}

/// For each of the tails in `lane`, the eight bytes after those that all of them start with, padded with zeros.
fn telling_words(rows: &Rows, lane: usize) -> Vec<u64> {
    let tails = || rows.lane(lane).iter().map(|&word| rows.tail(word));
    let common = tails().reduce(|common, tail| &common[..common.iter().zip(tail).take_while(|(a, b)| a == b).count()]);
    let start = common.map_or(0, <[u8]>::len);
    tails().map(|tail| leading_word(tail, start, tail.len() - start)).collect()
}

vectorised! {
    /// Returns how many bits the spread of `words` has.
    fn append_bits(words: &[u64], order: LaneOrder, used_bits: u32, abbreviations: &mut [u64]) -> u32 {
        let mut least = u64::MAX;
        let mut greatest = 0;
        for &word in words {
            least = least.min(order.ordinal(word));
            greatest = greatest.max(order.ordinal(word));
        }
        let spare_bits = ((greatest - least) | 1).leading_zeros();
        for (abbreviation, &word) in abbreviations.iter_mut().zip(words) {
            *abbreviation |= order.ordinal(word).wrapping_sub(least) << spare_bits >> used_bits;
        }
        u64::BITS - spare_bits
    }
}
