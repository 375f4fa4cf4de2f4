//! Percentiles and modes for one-off queries. A group's values are kept, and sorted at the end.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, new_empty_array};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{SortOptions, concat, partition, sort};
use arrow::datatypes::{DataType, Field};
use dataflow::Pick;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF, Volatility, create_udaf};

pub fn udaf(pick: Pick, is_descending: bool, data_type: DataType) -> Arc<AggregateUDF> {
    let state = Arc::new(vec![DataType::new_list(data_type.clone(), true)]);
    let empty = new_empty_array(&data_type);
    let start = Arc::new(move |_: AccumulatorArgs| {
        Ok(Box::new(Picker { pick, is_descending, parts: vec![empty.clone()] }) as _)
    });
    let name = format!("pick({pick:?}, {is_descending})");
    Arc::new(create_udaf(&name, vec![data_type.clone()], Arc::new(data_type), Volatility::Immutable, start, state))
}

#[derive(Debug)]
struct Picker {
    pick: Pick,
    is_descending: bool,
    /// At least one. Each is over twice as long as the next, so there are few.
    parts: Vec<ArrayRef>,
}

impl Picker {
    fn push(&mut self, mut values: ArrayRef) -> Result<()> {
        while let Some(earlier) = self.parts.pop_if(|earlier| earlier.len() <= 2 * values.len()) {
            values = concat(&[&earlier, &values])?;
        }
        self.parts.push(values);
        Ok(())
    }

    fn values(&self) -> Result<ArrayRef> {
        Ok(concat(&Vec::from_iter(self.parts.iter().map(AsRef::as_ref)))?)
    }
}

impl Accumulator for Picker {
    fn update_batch(&mut self, args: &[ArrayRef]) -> Result<()> {
        // A slice would keep the values of other groups alive.
        self.push(concat(&[&args[0].slice(0, 0), &args[0]])?)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let sorted = sort(&self.values()?, Some(SortOptions { descending: self.is_descending, nulls_first: false }))?;
        let sorted = sorted.slice(0, sorted.len() - sorted.logical_null_count());
        if sorted.is_empty() {
            return sorted.data_type().try_into();
        }
        let position = match self.pick.position(sorted.len() as u128) {
            Some(position) => position as usize,
            None => {
                let equals = partition(std::slice::from_ref(&sorted))?.ranges();
                equals.into_iter().rev().max_by_key(|equal| equal.len()).map_or(0, |commonest| commonest.start)
            }
        };
        ScalarValue::try_from_array(&sorted, position)
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.parts.iter().map(Array::get_array_memory_size).sum::<usize>()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let values = self.values()?;
        let item = Arc::new(Field::new_list_field(values.data_type().clone(), true));
        Ok(vec![ScalarValue::List(Arc::new(ListArray::new(
            item,
            OffsetBuffer::from_lengths([values.len()]),
            values,
            None,
        )))])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0].as_list::<i32>().iter().flatten().try_for_each(|values| self.update_batch(&[values]))
    }
}
