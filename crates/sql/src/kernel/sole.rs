//! Whether some integers are all equal, from their count, their sum and the sum of their squares.
//!
//! They are exactly when their mean `m` is whole and `Σ(v - m)² = Σv² - n·m²` is zero. All three totals can be kept as rows come and
//! go, without the rows.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::datatypes::{Decimal128Type, Decimal256Type, Int64Type, i256};
use repr::SqlType;

/// A square of a `BIGINT` is at most 2^126, which has 38 digits. So has a sum of 2^63 `BIGINT`s.
pub const SQUARE: SqlType = SqlType::Decimal(38, 0);
/// 2^63 squares are at most 2^189, which has 57 digits.
pub const SUM_OF_SQUARES: SqlType = SqlType::WideDecimal(76, 0);

fn square(value: i64) -> i128 {
    i128::from(value) * i128::from(value)
}

pub fn squares(values: &ArrayRef) -> ArrayRef {
    Arc::new(values.as_primitive::<Int64Type>().unary::<_, Decimal128Type>(square).with_data_type(SQUARE.arrow()))
}

pub fn values([counts, sums, squares]: [&ArrayRef; 3]) -> ArrayRef {
    let totals = (counts.as_primitive::<Int64Type>().iter())
        .zip(sums.as_primitive::<Decimal128Type>())
        .zip(squares.as_primitive::<Decimal256Type>());
    let value = |((count, sum), squares): ((Option<i64>, Option<i128>), Option<i256>)| {
        let (count, sum) = (i128::from(count?), sum?);
        let mean = i64::try_from(sum.checked_div(count)?).ok().filter(|&mean| i128::from(mean) * count == sum)?;
        (i256::from_i128(square(mean)).wrapping_mul(i256::from_i128(count)) == squares?).then_some(mean)
    };
    Arc::new(Int64Array::from_iter(totals.map(value)))
}
