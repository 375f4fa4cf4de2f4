//! Percentiles and modes for one-off queries. A group's values are kept, and sorted at the end.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, StructArray, new_empty_array};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{SortOptions, concat, partition, sort_to_indices, take};
use arrow::datatypes::{DataType, Field};
use dataflow::Pick;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF, Volatility, create_udaf};

pub fn udaf(pick: Pick, is_descending: bool, inputs: Vec<DataType>) -> Arc<AggregateUDF> {
    let field = |(index, input): (usize, &DataType)| Field::new(index.to_string(), input.clone(), true);
    let row = DataType::Struct(inputs.iter().enumerate().map(field).collect());
    let empty = new_empty_array(&row);
    let state = Arc::new(vec![DataType::new_list(row, true)]);
    let start = Arc::new(move |_: AccumulatorArgs| {
        Ok(Box::new(Picker { pick, is_descending, parts: vec![empty.clone()] }) as _)
    });
    let name = format!("pick({pick:?}, {is_descending})");
    let result = Arc::new(inputs[0].clone());
    Arc::new(create_udaf(&name, inputs, result, Volatility::Immutable, start, state))
}

#[derive(Debug)]
struct Picker {
    pick: Pick,
    is_descending: bool,
    /// Structs of the arguments, and at least one. Each is over twice as long as the next, so there are few.
    parts: Vec<ArrayRef>,
}

impl Picker {
    fn push(&mut self, values: ArrayRef) -> Result<()> {
        // A slice would keep the values of other groups alive.
        let mut values = concat(&[&values.slice(0, 0), &values])?;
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
        let fields = self.parts[0].as_struct().fields().clone();
        self.push(Arc::new(StructArray::try_new(fields, args.to_vec(), None)?))
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let rows = self.values()?;
        let columns = rows.as_struct().columns();
        let options = SortOptions { descending: self.is_descending, nulls_first: false };
        let order = sort_to_indices(&columns[0], Some(options), None)?;
        let order = order.slice(0, order.len() - columns[0].logical_null_count());
        let sorted = take(&columns[0], &order, None)?;
        if sorted.is_empty() {
            return sorted.data_type().try_into();
        }
        let position = match self.pick.position(sorted.len() as u128) {
            Some(position) => position as usize,
            None => {
                let equals = partition(&[take(&columns[columns.len() - 1], &order, None)?])?.ranges();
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
        states[0].as_list::<i32>().iter().flatten().try_for_each(|values| self.push(values))
    }
}
