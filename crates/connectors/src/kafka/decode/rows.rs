//! Gathers the texts of rows, and has their table convert and check them as it does a file's. The rows keep their order.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringBuilder, UInt32Array};
use arrow::compute::{interleave_record_batch, take_record_batch};
use node::Time;
use sql::{DIFF, Identity, Relation, Result, Rounding, SqlState};

use super::{Decoded, Rejection};

/// What a message says of one column.
#[derive(Clone, Default, PartialEq, Eq)]
pub enum Cell<'a> {
    #[default]
    Absent,
    Null,
    Text(Cow<'a, str>),
}

pub type Row<'a> = [Cell<'a>];

impl Cell<'_> {
    pub fn text(&self) -> Option<&str> {
        if let Self::Text(text) = self { Some(text) } else { None }
    }
}

impl<'a> From<Option<Cow<'a, str>>> for Cell<'a> {
    fn from(text: Option<Cow<'a, str>>) -> Self {
        text.map_or(Self::Null, Self::Text)
    }
}

pub struct Rows {
    table: Arc<Relation>,
    /// The columns that have a `DEFAULT`.
    with_default: Vec<usize>,
    texts: Vec<StringBuilder>,
    diffs: Vec<i64>,
    /// The index of each row's message.
    origins: Vec<usize>,
    /// The rows' numbers, by the columns whose defaults they need.
    by_defaults: BTreeMap<Vec<usize>, Vec<u32>>,
    /// The numbers of the deletions that must have the key of the row after them.
    witnesses: BTreeSet<usize>,
}

impl Rows {
    pub fn new(table: Arc<Relation>, capacity: usize) -> Self {
        Self {
            with_default: table.defaults().map(|(column, _)| column).collect(),
            texts: table.schema.fields().iter().map(|_| StringBuilder::with_capacity(capacity, 0)).collect(),
            diffs: Vec::with_capacity(capacity),
            origins: Vec::with_capacity(capacity),
            by_defaults: BTreeMap::new(),
            witnesses: BTreeSet::new(),
            table,
        }
    }

    pub fn push(&mut self, message: usize, row: &Row, diff: i64) {
        let needed = self.with_default.iter().copied().filter(|&column| diff > 0 && row[column] == Cell::Absent);
        self.by_defaults.entry(needed.collect()).or_default().push(self.diffs.len() as u32);
        self.texts.iter_mut().zip(row).for_each(|(texts, cell)| texts.append_option(cell.text()));
        self.diffs.push(diff);
        self.origins.push(message);
    }

    /// Has the next row's message rejected unless the table takes `key` for that row's, however each is spelled.
    pub fn require_key(&mut self, message: usize, key: &Row) {
        self.witnesses.insert(self.diffs.len());
        self.push(message, key, -1);
    }

    pub fn size_bytes(&self) -> usize {
        self.texts.iter().map(|texts| texts.values_slice().len() + size_of_val(texts.offsets_slice())).sum()
    }

    /// A message is added to the `rejected` if the table refuses any of its rows, and then gives none. So it is,
    /// as a `mismatch`, if its keys differ. That stops the source.
    pub fn convert(
        mut self,
        mut rejected: BTreeMap<usize, Rejection>,
        mismatch: &Rejection,
        now: Time,
        rounding: Rounding,
    ) -> Result<Decoded> {
        let names = self.table.schema.fields().iter().map(|field| field.name().as_str()).chain([DIFF]);
        let texts = self.texts.iter_mut().map(|texts| Arc::new(texts.finish()) as ArrayRef);
        let all = RecordBatch::try_from_iter(names.zip(texts.chain([Arc::new(Int64Array::from(self.diffs)) as _])))?;
        let mut parts = Vec::new();
        for (needed, numbers) in &self.by_defaults {
            let mut given = all.project(&Vec::from_iter((0..all.num_columns()).filter(|it| !needed.contains(it))))?;
            if numbers.len() < all.num_rows() {
                given = take_record_batch(&given, &UInt32Array::from(numbers.clone()))?;
            }
            // Halving finds the few among many that the table refuses.
            let mut untried = vec![(given, &numbers[..])];
            while let Some((rows, numbers)) = untried.pop() {
                match (self.table.import(&rows, 0, Some(now), rounding), numbers) {
                    (Ok(signed), _) => parts.push((signed, numbers)),
                    (Err(error), _) if error.sqlstate == SqlState::OUT_OF_MEMORY => return Err(error),
                    (Err(error), &[only]) => {
                        let refusal = error.message.replacen("row 0", "the message", 1).into();
                        let rejection =
                            if self.witnesses.remove(&(only as usize)) { mismatch.clone() } else { refusal };
                        rejected.insert(self.origins[only as usize], rejection);
                    }
                    (Err(_), _) => {
                        let (early, late) = numbers.split_at(numbers.len() / 2);
                        untried.push((rows.slice(0, early.len()), early));
                        untried.push((rows.slice(early.len(), late.len()), late));
                    }
                }
            }
        }
        let signed = match &parts[..] {
            [] => RecordBatch::new_empty(self.table.signed_schema()),
            [(whole, _)] if whole.num_rows() == all.num_rows() => whole.clone(),
            _ => {
                let mut places = vec![None; all.num_rows()];
                for (part, (_, numbers)) in parts.iter().enumerate() {
                    numbers.iter().enumerate().for_each(|(row, &number)| places[number as usize] = Some((part, row)));
                }
                let kept = places.into_iter().zip(&self.origins).filter(|(_, message)| !rejected.contains_key(message));
                let batches = Vec::from_iter(parts.iter().map(|(signed, _)| signed));
                interleave_record_batch(&batches, &Vec::from_iter(kept.filter_map(|(place, _)| place)))?
            }
        };
        if !self.witnesses.is_empty() {
            let keys = Identity::new(&self.table)?.of(&signed)?;
            let kept = Vec::from_iter((0..all.num_rows()).filter(|&it| !rejected.contains_key(&self.origins[it])));
            let differs =
                |&(row, it): &(usize, usize)| self.witnesses.contains(&it) && keys.row(row) != keys.row(row + 1);
            let differing = kept.into_iter().enumerate().filter(differs);
            rejected.extend(differing.map(|(_, number)| (self.origins[number], mismatch.clone())));
        }
        Ok(Decoded { signed, rejected })
    }
}
