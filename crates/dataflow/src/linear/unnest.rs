//! Repeats each row of a portion for the items of its lists.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, AsArray, Int64Array, ListArray, UInt32Array};
use arrow::compute::take;

use super::portion::Portion;
use crate::fault::Result;

/// `lists` must be its last columns. See [`Flow::unnest`](crate::Flow::unnest).
pub(super) fn apply(portion: &mut Portion, lists: Range<usize>) -> Result<()> {
    let columns = lists.clone().map(|column| portion.column(column)).collect::<Result<Vec<_>>>()?;
    let length = |lists: &ListArray, row: usize| if lists.is_valid(row) { lists.value_length(row) as u32 } else { 0 };
    let mut rows = Vec::new();
    let mut places = Vec::new();
    for row in 0..portion.len() {
        let longest = columns.iter().map(|lists| length(lists.as_list(), row)).max().unwrap_or(0);
        rows.extend(std::iter::repeat_n(row as u32, longest as usize));
        places.extend(0..longest);
    }
    let mut items = Vec::new();
    for lists in columns.iter().map(|lists| lists.as_list::<i32>()) {
        let index = |(&row, &place): (&u32, &u32)| {
            (place < length(lists, row as usize)).then(|| lists.value_offsets()[row as usize] as u32 + place)
        };
        items.push(take(lists.values(), &UInt32Array::from_iter(rows.iter().zip(&places).map(index)), None)?);
    }
    portion.project(&Vec::from_iter((0..lists.start).map(Some)));
    *portion = portion.select(rows.into());
    items.into_iter().for_each(|items| _ = portion.append(items));
    portion.append(Arc::new(Int64Array::from_iter_values(places.into_iter().map(|place| i64::from(place) + 1))));
    Ok(())
}
