//! Keeps the arguments of an aggregate for all groups together, as they came, and parts them by group only at the end.
//!
//! An accumulator for each group would be handed a slice or two of every batch, and be weighed after each.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, ListArray, StructArray, new_empty_array};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{concat, interleave};
use arrow::datatypes::{DataType, Field, Fields};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};

use super::pick::Finish;
use crate::Error;

/// Small groups are gathered together, up to so many rows. Their results are then made one array.
const GATHERED_ROWS: usize = 8192;

/// A part, and a row in it.
type Position = (usize, usize);

pub(super) struct KeptGroups {
    finish: Finish,
    result: DataType,
    fields: Fields,
    /// Structs of the arguments, with the group of each.
    parts: Vec<(ArrayRef, Vec<usize>)>,
    groups: usize,
    size_bytes: usize,
}

/// The rows of some groups.
struct Emitted {
    /// At least one.
    parts: Vec<ArrayRef>,
    /// In order of group.
    positions: Vec<Position>,
    /// Where each group starts among those, and then where the last ends.
    starts: Vec<usize>,
}

impl Emitted {
    fn gather(&self, positions: &[Position]) -> Result<ArrayRef> {
        Ok(interleave(&Vec::from_iter(self.parts.iter().map(AsRef::as_ref)), positions)?)
    }
}

impl KeptGroups {
    pub fn new(finish: Finish, fields: Fields, result: DataType) -> Self {
        Self { finish, result, fields, parts: Vec::new(), groups: 0, size_bytes: 0 }
    }

    fn push(&mut self, rows: ArrayRef, groups: Vec<usize>) {
        self.size_bytes += rows.get_array_memory_size() + groups.len() * size_of::<usize>();
        self.parts.push((rows, groups));
    }

    fn rows_of(&self, args: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<ArrayRef> {
        if filter.is_some() {
            return Err(Error::internal("an aggregate's FILTER is not among its arguments").raise());
        }
        Ok(Arc::new(StructArray::try_new(self.fields.clone(), args.to_vec(), None)?))
    }

    /// Removes the first groups. The others are numbered from zero again.
    fn emit(&mut self, emit_to: EmitTo) -> Result<Emitted> {
        let count = if let EmitTo::First(count) = emit_to { count } else { self.groups };
        let (mut parts, groups): (Vec<_>, Vec<_>) = std::mem::take(&mut self.parts).into_iter().unzip();
        parts.push(new_empty_array(&DataType::Struct(self.fields.clone())));
        let mut starts = vec![0; count + 1];
        groups.iter().flatten().filter(|&&group| group < count).for_each(|&group| starts[group + 1] += 1);
        (0..count).for_each(|group| starts[group + 1] += starts[group]);
        let (mut positions, mut next) = (vec![(0, 0); starts[count]], starts.clone());
        let (mut left, mut left_groups) = (Vec::new(), Vec::new());
        for (part, groups) in groups.into_iter().enumerate() {
            for (row, group) in groups.into_iter().enumerate() {
                if group < count {
                    positions[next[group]] = (part, row);
                    next[group] += 1;
                } else {
                    left.push((part, row));
                    left_groups.push(group - count);
                }
            }
        }
        let emitted = Emitted { parts, positions, starts };
        (self.groups, self.size_bytes) = (self.groups - count, 0);
        if !left.is_empty() {
            self.push(emitted.gather(&left)?, left_groups);
        }
        Ok(emitted)
    }
}

fn lists(rows: ArrayRef, lengths: impl IntoIterator<Item = usize>) -> Vec<ArrayRef> {
    let item = Arc::new(Field::new_list_field(rows.data_type().clone(), true));
    vec![Arc::new(ListArray::new(item, OffsetBuffer::from_lengths(lengths), rows, None))]
}

impl GroupsAccumulator for KeptGroups {
    fn update_batch(
        &mut self,
        args: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        count: usize,
    ) -> Result<()> {
        self.groups = count;
        self.push(self.rows_of(args, filter)?, groups.to_vec());
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        self.groups = count;
        let lists = states[0].as_list::<i32>();
        let lengths = lists.offsets().lengths().zip(groups);
        let groups = Vec::from_iter(lengths.flat_map(|(length, &group)| std::iter::repeat_n(group, length)));
        let rows = lists.values().slice(lists.offsets()[0] as usize, groups.len());
        // A slice would keep the rows of other batches alive, and be weighed with them.
        self.push(concat(&[&rows.slice(0, 0), &rows])?, groups);
        Ok(())
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        let emitted = self.emit(emit_to)?;
        let mut results = vec![new_empty_array(&self.result)];
        let mut starts = &emitted.starts[..];
        while let [first, ends @ ..] = starts
            && !ends.is_empty()
        {
            let groups = ends.partition_point(|end| end - first <= GATHERED_ROWS).max(1);
            let rows = emitted.gather(&emitted.positions[*first..starts[groups]])?;
            let finish = |&[start, end]: &[usize; 2]| {
                let of_group = |column: &ArrayRef| column.slice(start - first, end - start);
                (self.finish)(&Vec::from_iter(rows.as_struct().columns().iter().map(of_group)))
            };
            let values = starts[..=groups].array_windows().map(finish).collect::<Result<Vec<_>>>()?;
            results.push(ScalarValue::iter_to_array(values)?);
            starts = &starts[groups..];
        }
        Ok(concat(&Vec::from_iter(results.iter().map(AsRef::as_ref)))?)
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        let emitted = self.emit(emit_to)?;
        Ok(lists(emitted.gather(&emitted.positions)?, emitted.starts.array_windows().map(|[start, end]| end - start)))
    }

    fn convert_to_state(&self, args: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let rows = self.rows_of(args, filter)?;
        let lengths = std::iter::repeat_n(1, rows.len());
        Ok(lists(rows, lengths))
    }

    fn size(&self) -> usize {
        self.size_bytes
    }
}
