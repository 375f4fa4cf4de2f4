//! Aggregates of one-off queries that keep a group's values, and sort them at the end: percentiles, modes, and a
//! `string_agg` whose delimiter varies.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, StructArray, new_empty_array};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{SortColumn, SortOptions, concat, lexsort_to_indices, partition, sort_to_indices, take};
use arrow::datatypes::{DataType, Field};
use dataflow::Pick;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF, Volatility, create_udaf};

use crate::logical_plan::Direction;

/// Makes a group's result of its arguments.
type Finish = Arc<dyn Fn(&[ArrayRef]) -> Result<ScalarValue> + Send + Sync>;

pub fn udaf(pick: Pick, is_descending: bool, inputs: Vec<DataType>) -> Arc<AggregateUDF> {
    let finish = move |columns: &[ArrayRef]| {
        let options = SortOptions { descending: is_descending, nulls_first: false };
        let order = sort_to_indices(&columns[0], Some(options), None)?;
        let order = order.slice(0, order.len() - columns[0].logical_null_count());
        let sorted = take(&columns[0], &order, None)?;
        if sorted.is_empty() {
            return sorted.data_type().try_into();
        }
        let position = match pick.position(sorted.len() as u128) {
            Some(position) => position as usize,
            None => {
                let equals = partition(&[take(&columns[columns.len() - 1], &order, None)?])?.ranges();
                equals.into_iter().rev().max_by_key(|equal| equal.len()).map_or(0, |commonest| commonest.start)
            }
        };
        ScalarValue::try_from_array(&sorted, position)
    };
    keeping(&format!("pick({pick:?}, {is_descending})"), inputs[0].clone(), inputs, Arc::new(finish))
}

/// The arguments are a text, the delimiter before it, and a key for each of the `directions`. DataFusion's own takes only
/// a constant delimiter.
pub fn joined(directions: Vec<Direction>, is_distinct: bool, inputs: Vec<DataType>) -> Arc<AggregateUDF> {
    let name = format!("joined({directions:?}, {is_distinct})");
    let finish = move |columns: &[ArrayRef]| {
        let (own, keys) = columns.split_at(2);
        let keys = keys.iter().zip(&directions).chain(own.iter().map(|column| (column, &Direction::ASCENDING)));
        let by = |(values, way): (&ArrayRef, &Direction)| SortColumn {
            values: values.clone(),
            options: Some(SortOptions { descending: way.descending, nulls_first: way.nulls_first }),
        };
        let order = lexsort_to_indices(&Vec::from_iter(keys.map(by)), None)?;
        let (texts, delimiters) = (take(&own[0], &order, None)?, take(&own[1], &order, None)?);
        let pairs = texts.as_string::<i32>().iter().zip(delimiters.as_string::<i32>());
        let mut pairs = Vec::from_iter(pairs.filter_map(|(text, delimiter)| Some((delimiter, text?))));
        pairs.dedup_by(|pair, earlier| is_distinct && pair == earlier);
        let parts = pairs.iter().flat_map(|(delimiter, text)| [delimiter.unwrap_or(""), text]).skip(1);
        Ok(ScalarValue::LargeUtf8((!pairs.is_empty()).then(|| parts.collect())))
    };
    keeping(&name, DataType::LargeUtf8, inputs, Arc::new(finish))
}

fn keeping(name: &str, result: DataType, inputs: Vec<DataType>, finish: Finish) -> Arc<AggregateUDF> {
    let field = |(index, input): (usize, &DataType)| Field::new(index.to_string(), input.clone(), true);
    let row = DataType::Struct(inputs.iter().enumerate().map(field).collect());
    let empty = new_empty_array(&row);
    let state = Arc::new(vec![DataType::new_list(row, true)]);
    let start = Arc::new(move |_: AccumulatorArgs| {
        Ok(Box::new(Keeper { finish: finish.clone(), parts: vec![empty.clone()] }) as _)
    });
    Arc::new(create_udaf(name, inputs, Arc::new(result), Volatility::Immutable, start, state))
}

struct Keeper {
    finish: Finish,
    /// Structs of the arguments, and at least one. Each is over twice as long as the next, so there are few.
    parts: Vec<ArrayRef>,
}

impl std::fmt::Debug for Keeper {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Keeper").finish_non_exhaustive()
    }
}

impl Keeper {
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

impl Accumulator for Keeper {
    fn update_batch(&mut self, args: &[ArrayRef]) -> Result<()> {
        let fields = self.parts[0].as_struct().fields().clone();
        self.push(Arc::new(StructArray::try_new(fields, args.to_vec(), None)?))
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        (self.finish)(self.values()?.as_struct().columns())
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
