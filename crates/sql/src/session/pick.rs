//! Aggregates of one-off queries that keep a group's values, and sort them at the end: percentiles, modes, and a
//! `string_agg` that has an order, or whose delimiter varies.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, StructArray, UInt64Array, new_empty_array};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{SortColumn, SortOptions, concat, lexsort_to_indices, partition, sort_to_indices, take};
use arrow::datatypes::{DataType, Field, FieldRef, Fields};
use dataflow::Pick;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, GroupsAccumulator, Signature, Volatility};

use super::kept_groups::KeptGroups;
use crate::logical_plan::Direction;

/// Makes a group's result of its arguments.
pub(super) type Finish = Arc<dyn Fn(&[ArrayRef]) -> Result<ScalarValue> + Send + Sync>;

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
/// a constant delimiter, and with an order it weighs all of a group again for each batch.
pub fn joined(directions: Vec<Direction>, is_distinct: bool, inputs: Vec<DataType>) -> Arc<AggregateUDF> {
    let name = format!("joined({directions:?}, {is_distinct})");
    let finish = move |columns: &[ArrayRef]| {
        let (own, keys) = columns.split_at(2);
        // Rows that tie stay as they came, so that a group's lists in one order match item by item. `DISTINCT` needs equal texts together.
        let arrival: [ArrayRef; 1] = [Arc::new(UInt64Array::from_iter_values(0..own[0].len() as u64))];
        let ties = if is_distinct { own } else { &arrival };
        let keys = keys.iter().zip(&directions).chain(ties.iter().map(|column| (column, &Direction::ASCENDING)));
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
    let fields = inputs.iter().enumerate().map(field).collect();
    let signature = Signature::exact(inputs, Volatility::Immutable);
    Arc::new(AggregateUDF::new_from_impl(Keeping { name: name.to_owned(), signature, fields, result, finish }))
}

struct Keeping {
    /// It says all that `finish` depends on.
    name: String,
    signature: Signature,
    fields: Fields,
    result: DataType,
    finish: Finish,
}

impl PartialEq for Keeping {
    fn eq(&self, other: &Self) -> bool {
        (&self.name, &self.signature) == (&other.name, &other.signature)
    }
}

impl Eq for Keeping {}

impl std::hash::Hash for Keeping {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}

impl std::fmt::Debug for Keeping {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.name)
    }
}

impl AggregateUDFImpl for Keeping {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.result.clone())
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let rows = DataType::new_list(DataType::Struct(self.fields.clone()), true);
        Ok(vec![Arc::new(Field::new(format!("{}[rows]", args.name), rows, true))])
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let empty = new_empty_array(&DataType::Struct(self.fields.clone()));
        Ok(Box::new(Keeper { finish: self.finish.clone(), parts: vec![empty] }))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(KeptGroups::new(self.finish.clone(), self.fields.clone(), self.result.clone())))
    }
}

/// The arguments of a query's only group.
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
