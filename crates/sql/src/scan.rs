//! A filter and a projection of one relation, and perhaps a [`summary`] of what they give. It runs where the rows are.
//!
//! A scan always applies its whole filter, so its keys and equalities only spare work: reading more is never wrong.

mod by_values;
pub(crate) mod explain;
pub(crate) mod keys;
mod pieces;
mod ranges;
pub(crate) mod summary;
mod versions;

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::{Schema, SchemaRef};
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator;
use futures::stream::BoxStream;
use repr::SqlType;
use repr::{ArrangementId, RelationId, Time};
use serde::{Deserialize, Serialize};
use trace::Updates;

use crate::budget::{Planning, refusable};
use crate::check::diff_field;
use crate::logical_plan::with_used;
use crate::scalar::{Column, Columns, Evaluator, Op, Scalar, build, schema_of};
use crate::{Catalog, Error, Layout, Relation, Result, SqlState};
use keys::{access_paths, allowed, by_position, combinations, keys, limits};
pub use pieces::Lane;
pub use ranges::{KeysNeeded, Page};
use summary::{Summarizer, Summary};

/// How many rows [`Scan::near`] looks up one by one, and how large their keys may be. Every owner gets the whole list.
const MAX_LISTED_ROWS: usize = 10_000;
const MAX_LISTED_BYTES: usize = 256 << 10;

/// Batches whose last column is `_diff`.
pub type SignedStream = BoxStream<'static, Result<RecordBatch>>;

/// The cluster's contents at one time.
pub trait Source: Send + Sync {
    fn time(&self) -> Time;

    /// What `now()` is. A transaction keeps it fixed while its statements read later times.
    fn now(&self) -> Time {
        self.time()
    }

    /// Says that a statement is computing, and may yet scan, until what this gives is dropped.
    fn in_use(&self) -> Box<dyn Send> {
        Box::new(())
    }

    /// What [`Scan::apply`] makes of the arrangement's consolidated contents, negative counts included.
    /// The stream fails if any arrangement in [`Scan::fallible`] has an error row.
    fn scan(&self, scan: Arc<Scan>) -> SignedStream;

    /// As [`Self::scan`], for a scan that only decides how a query is run. No answer depends on rows that only it reads.
    fn probe(&self, scan: Arc<Scan>) -> SignedStream {
        self.scan(scan)
    }
}

#[derive(Debug)]
pub struct Scan {
    request: Request,
    relation: Arc<Relation>,
    /// The relation itself, or an index on it.
    through: Arc<Relation>,
    layout: Layout,
    keys: Option<Vec<ArrayRef>>,
    equalities: Vec<(usize, ScalarValue)>,
    columns: Vec<usize>,
    /// The SQL columns in use, each with its place among `columns`.
    inputs: Vec<(usize, usize)>,
    input_schema: SchemaRef,
    filter: Option<Evaluator>,
    outputs: Vec<Evaluator>,
    /// Of the outputs, before any summary.
    selected_schema: SchemaRef,
    schema: SchemaRef,
    /// For a subscription, the cluster's versions in which its query means the same.
    pub alike_in: repr::Versions,
    /// Whether it gives its columns as each version has them. See [`versions`].
    takes_new_types: bool,
}

/// What is sent to other nodes. The ids of columns are their positions in SQL's order. The count follows, and then the time.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Request {
    relation: RelationId,
    through: RelationId,
    filter: Scalar,
    outputs: Vec<(String, Scalar)>,
    /// The only keys to read, in Arrow's IPC format, if the filter does not say them.
    keys: Option<Bytes>,
    summary: Option<Summary>,
}

impl Scan {
    /// A scan whose expressions know the relation's columns as `columns`.
    pub(crate) fn of(
        catalog: &Catalog,
        relation: &Arc<Relation>,
        columns: &[Column],
        predicates: &[Scalar],
        outputs: Vec<(String, Scalar)>,
    ) -> Result<Self> {
        let positions = by_position(columns);
        let filter = build::and(predicates.iter().map(|predicate| predicate.substitute(&positions)));
        let outputs = outputs.into_iter().map(|(name, output)| (name, output.substitute(&positions))).collect();
        let mut ways = access_paths(catalog, relation);
        let through =
            ways.find(|way| way.layout.iter().any(|layout| keys(&filter, layout).is_some())).unwrap_or(relation);
        Self::compile(
            Request { relation: relation.id, through: through.id, filter, outputs, keys: None, summary: None },
            relation.clone(),
            through.clone(),
        )
    }

    /// The counts that are negative, of at least the rows that pass `predicates`. No row makes it fail.
    pub(crate) fn negative_counts(
        catalog: &Catalog,
        relation: &Arc<Relation>,
        columns: &[Column],
        predicates: &[Scalar],
    ) -> Result<Self> {
        let safe = Vec::from_iter(predicates.iter().filter(|predicate| !predicate.can_fail()).cloned());
        Self::of(catalog, relation, columns, &safe, Vec::new())?.through_best_order(catalog)?.only_negative()
    }

    /// Those of its rows whose count is negative.
    pub(crate) fn only_negative(&self) -> Result<Self> {
        let filter = build::and([self.count_is_negative(), self.request.filter.clone()]);
        Self::compile(Request { filter, ..self.request.clone() }, self.relation.clone(), self.through.clone())
    }

    fn compare_count(&self, operator: Operator) -> Scalar {
        let count = Column::at(self.relation.schema.fields().len(), &SqlType::Int64);
        build::test(count.scalar(), operator, build::literal(0_i64))
    }

    fn count_is_negative(&self) -> Scalar {
        self.compare_count(Operator::Lt)
    }

    /// A scan that gives summaries of these rows. Only those whose count is positive are ranked.
    pub(crate) fn summarized(self, summary: Summary) -> Result<Self> {
        let is_positive = matches!(summary, Summary::Top { .. }).then(|| self.compare_count(Operator::Gt));
        let filter = build::and(is_positive.into_iter().chain([self.request.filter]));
        Self::compile(Request { filter, summary: Some(summary), ..self.request }, self.relation, self.through)
    }

    /// The rows that a summary is made of, in the columns that it depends on. `None` if it makes none.
    pub fn unsummarized(&self) -> Result<Option<Self>> {
        let Some(_) = self.request.summary else { return Ok(None) };
        let used = with_used(&Columns::new(), self.request.outputs.iter().map(|(_, output)| output));
        let outputs = used.iter().map(|column| (column.name.to_string(), column.scalar())).collect();
        let filter = build::and(self.request.filter.conjuncts().into_iter().filter(|it| !self.uses_count(it)));
        let request = Request { filter, outputs, summary: None, ..self.request.clone() };
        Self::compile(request, self.relation.clone(), self.through.clone()).map(Some)
    }

    fn summarizer(&self) -> Result<Option<Box<dyn Summarizer>>> {
        self.request.summary.as_ref().map(|summary| summary.start(&self.selected_schema, &self.schema)).transpose()
    }

    /// For `EXPLAIN ANALYZE`.
    pub(crate) fn describe(&self) -> String {
        let name = &self.through.name;
        let how = match &self.keys {
            Some(keys) => format!("Lookup of {} key(s) in {name}", keys.first().map_or(1, |key| key.len())),
            None => self.describe_range().unwrap_or_else(|| format!("Scan of {name}")),
        };
        let done = match self.request.summary {
            Some(Summary::Groups { .. }) => ", aggregated by its owners",
            Some(Summary::Top { .. }) => ", ranked by its owners",
            None if self.filter.is_some() && self.keys.is_none() => ", filtered by its owners",
            None => "",
        };
        format!("{how}{done}")
    }

    /// Whether it goes through all rows, and may give far fewer.
    pub fn condenses(&self) -> bool {
        self.keys.is_none() && !self.has_times() && (self.filter.is_some() || self.request.summary.is_some())
    }

    pub fn is_summarized(&self) -> bool {
        self.request.summary.is_some()
    }

    /// Whether it gives one row for each that passes its filter, and the same ones pass whenever it is run.
    pub fn selects_the_same_rows(&self) -> bool {
        !self.is_summarized() && !self.request.filter.is_volatile()
    }

    fn compile(request: Request, relation: Arc<Relation>, through: Arc<Relation>) -> Result<Self> {
        let layout = through.stored()?.clone();
        let scalars = request.outputs.iter().map(|(_, output)| output).chain([&request.filter]);
        let fields = relation.schema.fields();
        let count = Column::at(fields.len(), &SqlType::Int64);
        let mut used = Vec::from_iter(with_used(&Columns::new(), scalars));
        let time = Some(time_column(&relation)).filter(|time| used.contains(time));
        used.retain(|column| *column != count && Some(column) != time.as_ref());
        if used.iter().any(|column| {
            fields
                .get(column.id)
                .is_none_or(|field| !SqlType::of_field(field).is_same_but_for_labels(&column.data_type))
        }) {
            return Err(Error::internal(format!("a scan uses columns that \"{}\" does not have", relation.name)));
        }
        let mut columns = Vec::from_iter(used.iter().map(|column| layout.columns[column.id]));
        columns.sort_unstable();
        columns.dedup();
        let inputs = used
            .iter()
            .map(|column| (column.id, columns.partition_point(|&c| c < layout.columns[column.id])))
            .collect();
        let input_schema = schema_of(used.iter().chain([&count]).chain(&time));
        let compile = |scalar: &Scalar| Evaluator::new(scalar, &input_schema);
        let field = |(name, output): &(String, Scalar)| output.data_type().or_plain_text().field(name);
        let equality = |conjunct: Scalar| match &allowed(&conjunct, &layout)? {
            (position, values) if values.len() == 1 => Some((*position, values[0].clone())),
            _ => None,
        };
        let signed = |fields: Vec<_>| Arc::new(Schema::new([fields, vec![diff_field()]].concat()));
        let selected_schema = signed(request.outputs.iter().map(field).collect());
        let summary_schema = request.summary.as_ref().map(|summary| {
            let types = summary.types(&Vec::from_iter(request.outputs.iter().map(|(_, output)| output.data_type())));
            let types = types.ok_or_else(|| Error::internal("a scan's summary does not fit its columns"))?;
            Ok::<_, Error>(signed(types.iter().map(|data_type| data_type.or_plain_text().field("")).collect()))
        });
        Ok(Self {
            keys: request.keys.as_deref().map(decode_keys).transpose()?.or_else(|| keys(&request.filter, &layout)),
            equalities: request.filter.conjuncts().into_iter().filter_map(equality).collect(),
            filter: (request.filter != build::boolean(true)).then(|| compile(&request.filter)).transpose()?,
            outputs: request.outputs.iter().map(|(_, output)| compile(output)).collect::<Result<_>>()?,
            schema: summary_schema.transpose()?.unwrap_or_else(|| selected_schema.clone()),
            selected_schema,
            request,
            relation,
            through,
            layout,
            columns,
            inputs,
            input_schema,
            alike_in: repr::Versions::ALL,
            takes_new_types: false,
        })
    }

    pub fn encode(&self) -> Result<Vec<u8>> {
        Planning::Statement.run(|| postcard::to_stdvec(&self.request).map_err(Error::internal))
    }

    pub fn decode(catalog: &Catalog, bytes: &[u8]) -> Result<Self> {
        Planning::Statement.run(|| Self::read(catalog, bytes))
    }

    fn read(catalog: &Catalog, bytes: &[u8]) -> Result<Self> {
        let request: Request = postcard::from_bytes(bytes).map_err(Error::internal)?;
        let find = |id| {
            catalog
                .by_id(id)
                .cloned()
                .ok_or_else(|| Error::new(SqlState::UNDEFINED_TABLE, "the relation has been dropped"))
        };
        let (relation, through) = (find(request.relation)?, find(request.through)?);
        if through.schema != relation.schema {
            return Err(Error::internal(format!("\"{}\" is no index on \"{}\"", through.name, relation.name)));
        }
        Self::compile(request, relation, through)
    }

    /// Whether its filter looks at a row's count, as that of `negative_rows` does.
    pub fn filters_by_count(&self) -> bool {
        self.uses_count(&self.request.filter)
    }

    fn uses_count(&self, scalar: &Scalar) -> bool {
        scalar.columns().iter().any(|column| column.id == self.relation.schema.fields().len())
    }

    /// The conditions that no row can make fail and that ignore its count, with all of the relation's columns as the
    /// output. So it can be applied to each term of a sum.
    pub fn whole_rows(&self) -> Result<Self> {
        let (filter, outputs) = (build::and(self.safe_conditions()), all_columns(&self.relation));
        let request = Request { filter, outputs, summary: None, ..self.request.clone() };
        Self::compile(request, self.relation.clone(), self.through.clone())
    }

    fn safe_conditions(&self) -> Vec<Scalar> {
        let is_safe = |conjunct: &Scalar| !conjunct.can_fail() && !self.uses_count(conjunct);
        self.request.filter.conjuncts().into_iter().filter(is_safe).collect()
    }

    /// Every row of `relation`, with all its columns.
    pub fn everything(relation: &Arc<Relation>) -> Result<Self> {
        Self::matching_keys(relation, None)
    }

    /// Every row of `relation`, with the columns at some positions under the names that come with them. In another version
    /// they have its types.
    pub fn of_columns(relation: &Arc<Relation>, columns: &[(usize, String)]) -> Result<Self> {
        let all = Self::everything(relation)?.request;
        let outputs = columns.iter().map(|(position, name)| (name.clone(), all.outputs[*position].1.clone())).collect();
        let scan = Self::compile(Request { outputs, ..all }, relation.clone(), relation.clone())?;
        Ok(Self { takes_new_types: true, ..scan })
    }

    /// The whole rows under `keys`, which are distinct, and are the columns of the relation's key.
    pub fn of_keys(relation: &Arc<Relation>, keys: &[ArrayRef]) -> Result<Self> {
        let request = Request {
            relation: relation.id,
            through: relation.id,
            filter: build::boolean(true),
            outputs: all_columns(relation),
            keys: Some(encode_keys(keys)?),
            summary: None,
        };
        Self::compile(request, relation.clone(), relation.clone())
    }

    /// Whole rows of `relation`: all that have the key of a row in `signed`, and perhaps others.
    pub fn near(relation: &Arc<Relation>, signed: &[RecordBatch]) -> Result<Self> {
        let rows: usize = signed.iter().map(RecordBatch::num_rows).sum();
        Self::matching_keys(relation, Some(signed).filter(|_| (1..=MAX_LISTED_ROWS).contains(&rows)))
    }

    fn matching_keys(relation: &Arc<Relation>, signed: Option<&[RecordBatch]>) -> Result<Self> {
        let mut conditions = Vec::new();
        for (&position, signed) in relation.stored()?.key.iter().zip(signed.into_iter().cycle()) {
            let data_type = &SqlType::of_field(relation.schema.field(position));
            let arrays = Vec::from_iter(signed.iter().map(|batch| batch.column(position)));
            let bytes = arrays.iter().map(|array| array.to_data().get_slice_memory_size()).sum::<Result<usize, _>>()?;
            // `IN` finds no NULL, and is not to be trusted with NaN.
            if data_type.is_floating() || bytes > MAX_LISTED_BYTES || arrays.iter().any(|array| array.null_count() > 0)
            {
                continue;
            }
            let mut list = vec![Column::at(position, data_type).scalar()];
            for array in arrays {
                for row in 0..array.len() {
                    list.push(Scalar::Literal(ScalarValue::try_from_array(array, row)?, data_type.clone()));
                }
            }
            if relation.stored()?.sort_keyed.contains(&position) {
                list = list.into_iter().map(build::sortable).collect();
            }
            conditions.push(build::call(Op::In, list, SqlType::Boolean));
        }
        let filter = build::and(conditions);
        let request = Request {
            relation: relation.id,
            through: relation.id,
            filter,
            outputs: all_columns(relation),
            keys: None,
            summary: None,
        };
        Self::compile(request, relation.clone(), relation.clone())
    }

    fn scalars(&self) -> impl Iterator<Item = &Scalar> {
        self.request.outputs.iter().map(|(_, output)| output).chain([&self.request.filter])
    }

    /// Whether it only gives columns of a table as they are stored, so that every build gives the same.
    pub fn evaluates_nothing(&self) -> bool {
        let are_columns = self.request.outputs.iter().all(|(_, output)| output.as_column().is_some());
        self.relation.is_table() && self.filter.is_none() && are_columns && self.request.summary.is_none()
    }

    /// Whether it reads an index, in place of the relation itself.
    pub fn uses_index(&self) -> bool {
        self.through.id != self.relation.id
    }

    /// The same rows, from the relation itself.
    pub fn without_index(&self) -> Result<Self> {
        let request = Request { through: self.relation.id, ..self.request.clone() };
        Self::compile(request, self.relation.clone(), self.relation.clone())
    }

    /// The same rows, each with the time of its change in one more column, just before the count.
    pub fn with_times(&self) -> Result<Self> {
        let mut request = self.request.clone();
        request.outputs.push(("_time".to_owned(), time_column(&self.relation).scalar()));
        Planning::Statement.run(|| Self::compile(request, self.relation.clone(), self.through.clone()))
    }

    /// Whether it was made by [`Self::with_times`], and so wants each change at its own time.
    pub fn has_times(&self) -> bool {
        self.input_schema.fields().len() > self.inputs.len() + 1
    }

    /// The table or materialized view that the query names.
    pub fn relation(&self) -> &Arc<Relation> {
        &self.relation
    }

    pub(crate) fn through(&self) -> &Relation {
        &self.through
    }

    /// The arrangement to read: the relation's own, or that of an index on it.
    pub fn arrangement(&self) -> ArrangementId {
        self.layout.arrangement
    }

    /// The arrangements whose error rows make this scan fail.
    pub fn fallible(&self) -> &[ArrangementId] {
        &self.layout.fallible
    }

    /// The arrangement's key columns, if only rows under these keys can pass. The keys are distinct, in no order.
    pub fn keys(&self) -> Option<&[ArrayRef]> {
        self.keys.as_deref()
    }

    /// Some of the arrangement's columns, and every combination of values that a row can have there and pass. They need
    /// not be among [`Self::columns`].
    pub fn allowed_values(&self) -> Option<(Vec<usize>, Vec<ArrayRef>)> {
        if let Some(keys) = &self.keys {
            return Some(((0..keys.len()).collect(), keys.clone())).filter(|_| !keys.is_empty());
        }
        let limits = Planning::Statement.run(|| Ok(limits(&self.request.filter, &self.layout))).ok()?;
        let limited = Vec::from_iter(BTreeSet::from_iter(limits.iter().map(|(column, _)| *column)));
        let mut choices = [&limited[..]].into_iter().chain(limited.chunks(1));
        choices.find_map(|columns| Some((columns.to_vec(), combinations(&limits, columns)?)))
    }

    /// The arrangement's columns that [`Self::apply`] needs, in ascending order. There may be none.
    pub fn columns(&self) -> &[usize] {
        &self.columns
    }

    /// The output's columns, then `_diff`.
    pub fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    /// Whether distinct rows stay distinct. If not, a subscription has to consolidate the output.
    pub fn keeps_rows_distinct(&self) -> bool {
        let kept = self
            .request
            .outputs
            .iter()
            .filter_map(|(_, output)| self.layout.columns.get(output.as_column()?.id).copied());
        let kept = Vec::from_iter(kept.chain(self.equalities.iter().map(|(column, _)| *column)));
        let is_sort_key = |position: usize| {
            self.layout.key.get(position).is_some_and(|column| self.layout.sort_keyed.contains(column))
        };
        (0..self.layout.width).all(|position| kept.contains(&position) || is_sort_key(position))
    }

    /// Filters and projects `updates`, which have the arrangement's [`Self::columns`].
    pub fn apply(&self, updates: &Updates) -> Result<RecordBatch> {
        self.summarize(self.select(updates)?)
    }

    fn summarize(&self, rows: RecordBatch) -> Result<RecordBatch> {
        let Some(mut summarizer) = self.summarizer()? else { return Ok(rows) };
        refusable(|| summarizer.add(&rows).and_then(|()| summarizer.take()))
    }

    fn select(&self, updates: &Updates) -> Result<RecordBatch> {
        let inputs = self.input_columns(updates);
        refusable(|| self.evaluate(inputs))
    }

    fn input_columns(&self, updates: &Updates) -> Vec<ArrayRef> {
        let mut inputs = Vec::from_iter(self.inputs.iter().map(|&(_, index)| updates.columns[index].clone()));
        inputs.push(Arc::new(Int64Array::new(updates.diffs.clone(), None)));
        if self.has_times() {
            let times = (0..updates.len()).map(|row| updates.times.get(row).0.cast_signed());
            inputs.push(Arc::new(Int64Array::from_iter_values(times)));
        }
        inputs
    }

    /// Filters and projects a signed batch of the relation.
    pub fn apply_to(&self, signed: &RecordBatch) -> Result<RecordBatch> {
        let inputs = self.inputs.iter().map(|&(column, _)| signed.column(column).clone());
        self.summarize(self.evaluate(inputs.chain([signed.column(signed.num_columns() - 1).clone()]).collect())?)
    }

    fn evaluate(&self, inputs: Vec<ArrayRef>) -> Result<RecordBatch> {
        let mut rows = RecordBatch::try_new(self.input_schema.clone(), inputs)?;
        if let Some(filter) = self.filter.as_ref().filter(|_| rows.num_rows() > 0) {
            rows = filter_record_batch(&rows, filter.evaluate(&rows)?.as_boolean())?;
        }
        self.project(&rows)
    }

    /// As [`Self::select`], for a scan that can't fail. If most rows pass, the others stay with a count of zero, and none is copied.
    fn select_or_zero(&self, updates: &Updates) -> Result<RecordBatch> {
        let Some(filter) = self.filter.as_ref().filter(|_| !updates.is_empty()) else { return self.select(updates) };
        let batch = |updates| RecordBatch::try_new(self.input_schema.clone(), self.input_columns(updates));
        let rows = batch(updates)?;
        let passes = pieces::where_true(filter.evaluate(&rows)?.as_boolean());
        if passes.count_set_bits() < passes.len() / 2 {
            return self.project(&filter_record_batch(&rows, &passes.into())?);
        }
        let mut diffs = updates.diffs.to_vec();
        for (diffs, bits) in diffs.chunks_mut(u64::BITS as usize).zip(passes.bit_chunks().iter_padded()) {
            diffs.iter_mut().enumerate().for_each(|(bit, diff)| *diff &= -(bits >> bit & 1).cast_signed());
        }
        let zeroed = Updates { diffs: diffs.into(), ..updates.clone() };
        self.project(&batch(&zeroed)?)
    }

    fn project(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        if rows.num_rows() == 0 {
            return Ok(RecordBatch::new_empty(self.selected_schema.clone()));
        }
        let outputs = self.outputs.iter().map(|output| output.evaluate(rows));
        let outputs = outputs.chain([Ok(rows.column(self.inputs.len()).clone())]).collect::<Result<_>>()?;
        Ok(RecordBatch::try_new(self.selected_schema.clone(), outputs)?)
    }
}

fn encode_keys(keys: &[ArrayRef]) -> Result<Bytes> {
    let keys = RecordBatch::try_from_iter(keys.iter().map(|column| ("", column.clone())))?;
    let mut writer = StreamWriter::try_new(Vec::new(), keys.schema_ref())?;
    writer.write(&keys)?;
    Ok(writer.into_inner()?.into())
}

fn decode_keys(bytes: &[u8]) -> Result<Vec<ArrayRef>> {
    let keys =
        StreamReader::try_new(bytes, None)?.next().ok_or_else(|| Error::internal("a scan's keys are missing"))?;
    Ok(keys?.columns().to_vec())
}

fn time_column(relation: &Relation) -> Column {
    Column::at(relation.schema.fields().len() + 1, &SqlType::Int64)
}

fn all_columns(relation: &Relation) -> Vec<(String, Scalar)> {
    let fields = relation.schema.fields().iter().enumerate();
    fields.map(|(index, field)| (field.name().clone(), Column::at(index, &SqlType::of_field(field)).scalar())).collect()
}
