//! Prepares and runs the statements that are answered once.
//!
//! Preparing binds a statement with its parameters and the time unknown, which settles its types. Running binds it
//! again with their values, so that they are literals like any others: a key among them is a lookup.

mod analyze;
mod closing;
mod create_as;
mod exact_sum;
mod execute;
mod gather;
mod kept_groups;
mod lookup;
mod narrow;
mod negative;
mod pace;
mod partitioned_join;
mod pick;
mod placeholder;
mod plain_insert;
mod reach;
mod recursion;
mod removal;
mod rules;
mod source;
mod spill;
mod stage;
mod summarize;
mod template;
mod wide_rows;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, RecordBatchOptions};
use arrow::buffer::BooleanBuffer;
use arrow::compute::kernels::cmp::not_distinct;
use arrow::datatypes::{DataType, Field, Int64Type, Schema, SchemaRef};
use datafusion::common::ScalarValue;
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::prelude::SessionConfig;
use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt, TryStreamExt};

use crate::bind::{Binder, Bound, BoundWrite, Effects, QueryClauses};
use crate::budget::{self, Kept, Planning};
use crate::identity::{check_unique, removal_of};
use crate::kernel::{convert, text_bytes};
use crate::keyed::ConflictClause;
use crate::logical_plan::{Counts, Origin, Tree};
use crate::scalar::{Scalar, build};
use crate::statement::write_in;
use crate::types::DeclaredParameter;
use crate::{
    Catalog, Error, Kind, Need, Relation, Result, Scan, SearchPath, Source, SqlState, SqlType, Statement, Unenforced,
    Verb, Write, Zone, ast, types,
};
use execute::Executor;
pub use lookup::{Lookup, LookupTarget};
use pace::run_plan;
pub use reach::Reach;
pub(crate) use removal::whole_rows_where;
pub use spill::{SpillSpace, SpilledBlock};

/// An `INSERT` of more rows of literals than this is run like any other, in steps.
const MAX_LITERAL_ROWS: usize = 1_000;

pub type RowStream = BoxStream<'static, Result<RecordBatch>>;

/// What one-off statements run in.
#[derive(Clone)]
pub struct Session {
    pub unenforced: Unenforced,
    zone: Zone,
    path: SearchPath,
    sequences: Option<Arc<dyn crate::Sequences>>,
    state: Arc<SessionState>,
}

/// A query, a write or a subscription whose types are known. It belongs to the catalog that it was prepared with.
pub struct Prepared {
    unenforced: Unenforced,
    catalog: Arc<Catalog>,
    state: Arc<SessionState>,
    zone: Zone,
    path: SearchPath,
    sequences: Option<Arc<dyn crate::Sequences>>,
    statement: Statement,
    /// With its parameters and the time unknown.
    bound: Bound,
    /// Those of `bound`, in the types that they are converted to at the end.
    columns: SchemaRef,
    uses_now: bool,
    /// Whether it names a relation, a user's type or a sequence.
    has_names: bool,
    draws_constants: bool,
    moves_keys: bool,
    effects: Effects,
    /// Set if its rows can be replaced by others that come as columns.
    pub(crate) conflict_clause: Option<ConflictClause>,
    parameter_types: Vec<SqlType>,
    declared_types: Vec<Option<SqlType>>,
    reads: Vec<Arc<Relation>>,
    /// The relations that it names, plain views among them. What those are made from is older, and outlives them.
    named: Vec<Arc<Relation>>,
    /// The lineages of what it reads with no need for `SELECT`: through views, or to change it.
    unnamed_reads: Vec<repr::RelationId>,
    target: Option<Arc<Relation>>,
    pub(crate) alike_in: repr::Versions,
    need: Need,
    verdict: OnceLock<lookup::Verdict>,
    template: OnceLock<Option<template::Template>>,
    size_bytes: usize,
    _memory: Kept,
}

/// What a write does to its table.
#[derive(Debug, Default)]
pub struct Changes {
    /// Signed batches, as [`Relation::check`] gives. Their order matters to a table with a primary key.
    pub batches: Vec<RecordBatch>,
    /// The number of rows to report to the client.
    pub rows: u64,
    /// The answer, if the statement has `RETURNING`.
    pub returned: Vec<RecordBatch>,
}

impl Changes {
    /// Whether an `UPDATE` of these rows has left any of them as it was.
    pub fn leaves_a_row_unchanged(&self) -> Result<bool> {
        let is_removal = |batch: &&RecordBatch| {
            batch.columns().last().is_some_and(|diffs| diffs.as_primitive::<Int64Type>().values().starts_with(&[-1]))
        };
        let (old, new): (Vec<_>, Vec<_>) =
            self.batches.iter().filter(|batch| batch.num_rows() > 0).partition(is_removal);
        for (old, new) in old.into_iter().zip(new).filter(|(old, new)| old.num_rows() == new.num_rows()) {
            let mut unchanged = BooleanBuffer::new_set(old.num_rows());
            for (old, new) in old.columns().iter().zip(new.columns()).take(old.num_columns() - 1) {
                unchanged = &unchanged & not_distinct(old, new)?.values();
            }
            if unchanged.count_set_bits() > 0 {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Default for Session {
    /// Its queries never spill.
    fn default() -> Self {
        Self::within(spill::runtime_in_memory())
    }
}

impl Session {
    /// One whose sorts, groupings and joins go to `space` once together they hold about `allowance_bytes`.
    pub fn spilling(space: Arc<dyn SpillSpace>, allowance_bytes: usize) -> Self {
        Self::within(spill::runtime(space, allowance_bytes))
    }

    fn within(runtime: Arc<RuntimeEnv>) -> Self {
        // Scans are spread over the cluster. What is left of a query takes one thread, and leaves the rest to others.
        let mut config = SessionConfig::new().with_target_partitions(1);
        let options = config.options_mut();
        options.execution.skip_physical_aggregate_schema_check = true;
        options.execution.sort_spill_reservation_bytes = 0;
        options.optimizer.enable_dynamic_filter_pushdown = false;
        let state = SessionStateBuilder::new_with_default_features().with_config(config);
        let state = state.with_physical_optimizer_rules(rules::all());
        Self {
            unenforced: Unenforced::default(),
            zone: Zone::default(),
            path: SearchPath::DEFAULT,
            sequences: None,
            state: Arc::new(state.with_runtime_env(runtime).build()),
        }
    }

    pub fn set_zone(&mut self, zone: Zone) {
        self.zone = zone;
    }

    pub fn zone(&self) -> &Zone {
        &self.zone
    }

    pub fn set_path(&mut self, path: SearchPath) {
        self.path = path;
    }

    pub fn set_sequences(&mut self, sequences: Arc<dyn crate::Sequences>) {
        self.sequences = Some(sequences);
    }

    pub(crate) fn binder<'a>(&'a self, catalog: &'a Catalog) -> Binder<'a> {
        let mut binder = Binder::new(catalog, Some(&self.state)).in_zone(&self.zone).on_path(&self.path);
        binder.sequences.clone_from(&self.sequences);
        binder
    }

    /// What `PREPARE` means by declaring a parameter so.
    pub fn declared_parameter(&self, catalog: &Catalog, spelled: &crate::ast::DataType) -> Result<DeclaredParameter> {
        Planning::Statement.run(|| self.binder(catalog).declared_parameter(spelled))
    }

    pub fn path(&self) -> &SearchPath {
        &self.path
    }

    /// A session whose queries can use `environment` too.
    pub fn with_environment(&self, environment: crate::Environment) -> Self {
        let mut session = self.clone();
        Arc::make_mut(&mut session.state).config_mut().set_extension(Arc::new(environment));
        session
    }

    /// Prepares a query, a write or a subscription. `declared` holds the types that the client gave its parameters.
    pub fn prepare(
        &self,
        catalog: &Arc<Catalog>,
        statement: &Statement,
        declared: &[Option<SqlType>],
    ) -> Result<Prepared> {
        let (prepared, size_bytes) =
            budget::measured(|| Planning::Statement.run(|| self.bind(catalog, statement, declared)));
        let prepared = prepared?;
        Ok(Prepared { size_bytes, _memory: Kept::of(size_bytes)?, ..prepared })
    }

    fn bind(&self, catalog: &Arc<Catalog>, statement: &Statement, declared: &[Option<SqlType>]) -> Result<Prepared> {
        let declared = &Vec::from_iter(declared.iter().map(|it| Some(catalog.with_present_labels(it.as_ref()?))))[..];
        let mut binder = self.binder(catalog);
        binder.declared_types = declared;
        // A `REAL` stays one only where it meets one. Elsewhere the binder takes it as a `DOUBLE PRECISION`.
        let settled =
            |declared: &SqlType| Some(types::of_parameter(declared)).filter(|_| *declared != SqlType::Float32);
        binder.parameter_types = declared.iter().map(|declared| declared.as_ref().and_then(settled)).collect();
        let (bound, target) = bind(&mut binder, statement)?;
        if let Some(table) = target.as_ref().filter(|_| self.unenforced != Unenforced::Ignore) {
            if binder.effects.skips_any_conflict {
                catalog.check_enforces_all_keys(table)?;
            } else if let Statement::Write(Write { cascade: Some(named), .. }) = statement {
                catalog.check_cascades_to_none(table, named, &self.path)?;
            }
        }
        let mut parameter_types = binder.parameter_types;
        if let Some((index, data_type)) = statement.time_parameter() {
            parameter_types.resize(parameter_types.len().max(index + 1), None);
            parameter_types[index].get_or_insert(data_type);
        }
        let reads = bound.tree.operators().into_iter().filter_map(|operator| match operator {
            Tree::Get {
                origin: Origin::Relation(relation) | Origin::Signed(relation) | Origin::Unsigned(relation),
                ..
            } => Some((relation.id, relation.clone())),
            _ => None,
        });
        let reads = Vec::from_iter(BTreeMap::from_iter(reads).into_values());
        let mut named = Vec::from_iter(binder.named.iter().filter_map(|id| catalog.by_id(*id)).cloned());
        placeholder::refuse_placeholders(catalog, &named)?;
        let privileges = &binder.effects.privileges;
        let writes = target.iter().flat_map(|table| privileges.iter().map(|privilege| (*privilege, table.clone())));
        let need =
            Need::of_statement(catalog, &named, binder.effects.locks_rows, writes).with_unguarded(binder.unguarded);
        let unnamed = reads.iter().filter(|relation| !binder.named.contains(&relation.id));
        let unnamed_reads = unnamed.clone().map(|relation| relation.lineage).collect();
        named.extend(unnamed.filter(|it| target.as_ref().is_some_and(|table| table.id == it.id)).cloned());
        let conflict_clause = plain_insert::conflict_clause(&binder.effects, target.as_ref(), &reads);
        Ok(Prepared {
            conflict_clause: conflict_clause.filter(|_| !binder.moves_keys),
            unenforced: self.unenforced,
            has_names: !named.is_empty() || !binder.names.mentions.is_empty(),
            unnamed_reads,
            reads,
            named,
            alike_in: binder.gate.alike,
            uses_now: binder.asked_for_time,
            draws_constants: binder.drawn_constants > 0,
            moves_keys: binder.moves_keys,
            effects: Effects { row_change: None, ..binder.effects },
            parameter_types: parameter_types.into_iter().map(|decided| decided.unwrap_or(SqlType::Text)).collect(),
            declared_types: declared.to_vec(),
            catalog: catalog.clone(),
            statement: statement.clone(),
            state: self.state.clone(),
            zone: self.zone.clone(),
            path: self.path.clone(),
            sequences: self.sequences.clone(),
            columns: bound.schema(),
            bound,
            target,
            need,
            verdict: OnceLock::new(),
            template: OnceLock::new(),
            size_bytes: 0,
            _memory: Kept::default(),
        })
    }
}

/// `values` in the type that the statement has promised for them.
pub(crate) fn as_promised(values: &ArrayRef, field: &Field) -> Result<ArrayRef> {
    if field.data_type() == values.data_type() {
        Ok(values.clone())
    } else {
        convert(values, &SqlType::of_field(field))
    }
}

/// Whoever sends a batch will copy it, into a buffer that doubles. That is charged for until the next is asked for.
fn with_room_to_send(batches: RowStream) -> RowStream {
    let bytes = |column: &ArrayRef| match column.data_type() {
        DataType::List(_) | DataType::Struct(_) => column.get_buffer_memory_size(),
        _ => text_bytes(column) + column.len() * size_of::<i64>(),
    };
    let mut memory = Kept::in_transit();
    let mut charged = move |batch: RecordBatch| {
        let bytes: usize = batch.columns().iter().map(bytes).sum();
        memory.resize(2 * bytes).map(|()| batch)
    };
    batches.map(move |batch| charged(batch?)).boxed()
}

fn bind(binder: &mut Binder, statement: &Statement) -> Result<(Bound, Option<Arc<Relation>>)> {
    let (bound, target) = bind_unoptimized(binder, statement)?;
    let bound = binder.optimized(bound);
    if binder.effects.uses_sequences {
        bound.check_effects()?;
    }
    Ok((bound, target))
}

fn bind_unoptimized(binder: &mut Binder, statement: &Statement) -> Result<(Bound, Option<Arc<Relation>>)> {
    Ok(match statement {
        Statement::Query(query) => (binder.query(&query.query)?, None),
        Statement::Subscribe(subscribe) => {
            // Its scan outlasts changes to its user's rights.
            binder.has_barriers = true;
            (binder.query(&subscribe.query)?, None)
        }
        Statement::Write(write) => binder.write(&write.ast).map(|BoundWrite { table, rows }| (rows, Some(table)))?,
        _ => return Err(Error::internal("only a query, a write or a subscription can be prepared")),
    })
}

impl Prepared {
    /// The answer's columns: for a write those of `RETURNING`, and for a subscription neither `_time` nor `_diff`.
    pub fn schema(&self) -> SchemaRef {
        Arc::new(Schema::new(&self.columns.fields()[self.written_columns()..]))
    }

    /// Whether it was prepared with the zone and the search path that `session` has now.
    pub fn suits(&self, session: &Session) -> bool {
        self.zone == session.zone && self.path == session.path && self.unenforced == session.unenforced
    }

    /// The same statement, with its answer in the types that Arrow's clients get. `parameters` may be empty.
    pub fn for_arrow(mut self, parameters: &[ScalarValue]) -> Result<Self> {
        let (Statement::Query(crate::Query { query, .. }) | Statement::Subscribe(crate::Subscribe { query, .. })) =
            &self.statement
        else {
            return Ok(self);
        };
        self.columns = Planning::Statement.run(|| {
            let mut binder = self.binder(parameters);
            binder.parameters = Some(parameters).filter(|values| !values.is_empty());
            binder.schema_for_arrow(query, &self.columns)
        })?;
        Ok(self)
    }

    /// The memory that it keeps.
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// How many of the bound columns say what to write.
    fn written_columns(&self) -> usize {
        let width = self.target.as_ref().map_or(0, |table| table.schema.fields().len());
        match &self.statement {
            Statement::Write(Write { verb: Verb::Insert, .. }) if self.moves_keys => 2 * width + 1,
            Statement::Write(Write { verb: Verb::Insert, .. }) => width + 1,
            Statement::Write(Write { verb: Verb::Update, .. }) => 2 * width,
            _ => width,
        }
    }

    /// Whether what it writes depends on what its table holds, so that nobody else may write meanwhile.
    pub fn needs_lock(&self) -> bool {
        let Statement::Write(write) = &self.statement else { return false };
        let inner = if let ast::Statement::Query(query) = &*write.ast { write_in(query) } else { None };
        !matches!(inner.unwrap_or(&write.ast), ast::Statement::Insert(insert) if insert.on.is_none() || self.reads.is_empty())
    }

    /// A value may be given in this type, or as text, which is read as a quoted literal is.
    pub fn parameter_types(&self) -> &[SqlType] {
        &self.parameter_types
    }

    /// The tables and materialized views that it scans. A plain `INSERT` scans none.
    pub fn reads(&self) -> &[Arc<Relation>] {
        &self.reads
    }

    /// The relations that it names itself, which must exist at any time that it reads.
    pub fn named(&self) -> &[Arc<Relation>] {
        &self.named
    }

    /// Whether it could mean something else in another catalog.
    pub fn has_names(&self) -> bool {
        self.has_names
    }

    /// Whether it needs a [`Source`]: it scans something, asks for the time, or must know how sequences have been set.
    pub fn needs_source(&self) -> bool {
        self.uses_now || !self.reads.is_empty() || self.effects.uses_sequences && self.target.is_none()
    }

    pub fn uses_now(&self) -> bool {
        self.uses_now
    }

    /// Whether it is an `INSERT` that must fail if one of its primary keys exists. [`Self::write`] does not check that.
    pub fn needs_new_keys(&self) -> bool {
        self.effects.needs_new_keys
    }

    /// The columns that an `INSERT` lists, if it can retract rows. It must then pass [`crate::OwnRetractions`].
    pub fn signed_columns(&self) -> Option<&[String]> {
        self.effects.signed_columns.as_deref()
    }

    /// Whether it has `FOR UPDATE`.
    pub fn locks_rows(&self) -> bool {
        self.effects.locks_rows
    }

    /// Whether it has an `ON CONFLICT` that may leave a row as it is.
    pub fn may_yield(&self) -> bool {
        self.effects.may_yield
    }

    /// Whether it has `DO UPDATE`. Its [`Changes`] then have the new rows without the old.
    pub fn updates_on_conflict(&self) -> bool {
        self.effects.updates_on_conflict
    }

    /// Whether it shows or stores the time that it reads, as `current_tick()` does.
    pub fn tells_time(&self) -> bool {
        self.effects.tells_time
    }

    pub fn waits_for_locks(&self) -> bool {
        !self.effects.fails_if_locked
    }

    /// What its user must have been granted.
    pub fn need(&self) -> Need {
        self.need.clone()
    }

    /// The table that it writes.
    pub fn target(&self) -> Option<&Arc<Relation>> {
        self.target.as_ref()
    }

    fn with_values(&self, source: Option<&dyn Source>, parameters: &[ScalarValue]) -> Result<Bound> {
        if self.parameter_types.is_empty() && !self.uses_now && !self.draws_constants && !self.effects.reads_sequence {
            return Ok(self.bound.clone());
        }
        let mut binder = self.binder(parameters);
        binder.time = source.map(Source::time);
        binder.transaction_time = source.map(Source::now);
        Ok(bind(&mut binder, &self.statement)?.0)
    }

    fn binder<'a>(&'a self, parameters: &'a [ScalarValue]) -> Binder<'a> {
        let mut binder = Binder::new(&self.catalog, Some(&self.state)).in_zone(&self.zone).on_path(&self.path);
        binder.parameter_types = self.parameter_types.iter().cloned().map(Some).collect();
        binder.declared_types = &self.declared_types;
        binder.parameters = Some(parameters);
        binder.sequences.clone_from(&self.sequences);
        binder.moves_keys = self.moves_keys;
        binder
    }

    /// How often a statement is begun, if [interruptions](Error::is_interruption) end it before it has given anything.
    pub const ATTEMPTS: usize = 3;

    /// The answer, in the types of [`Self::schema`].
    pub async fn query(&self, source: Option<Arc<dyn Source>>, parameters: &[ScalarValue]) -> Result<RowStream> {
        budget::metered_rows(self.rows(source, parameters).map_ok(with_room_to_send)).await
    }

    async fn rows(&self, source: Option<Arc<dyn Source>>, parameters: &[ScalarValue]) -> Result<RowStream> {
        if let Some(source) = &source {
            self.catalog.check_existed(&self.named, source.time())?;
            self.catalog.check_in_step(&self.reads, self.uses_now, source.time())?;
        }
        if let Some(row) = self.target.as_ref().and_then(|_| self.row_from_template(parameters)) {
            return self.literal_batch(&row);
        }
        let used = source.clone();
        let _in_use = used.as_ref().map(|source| source.in_use());
        let schema = self.columns.clone();
        let mut bound = Planning::Statement.run(|| self.with_values(source.as_deref(), parameters))?;
        if let Some(rows) =
            self.target.as_ref().and_then(|_| bound.literal_rows(MAX_LITERAL_ROWS)).filter(|rows| !rows.is_empty())
        {
            return self.literal_batch(&rows);
        }
        let unnamed_reads = self.unnamed_reads.clone();
        let mark = move |error: Error| error.may_quote(&unnamed_reads);
        let counts = match &source {
            Some(source) => {
                Box::pin(narrow::joins(&self.catalog, &**source, &mut bound.tree)).await.map_err(&mark)?;
                let probes = Planning::Statement.run(|| negative::probes(&self.catalog, &bound))?;
                negative::counts(&**source, probes).await.map_err(&mark)?
            }
            None => Counts::Positive,
        };
        let plan = Planning::Statement.run(|| Executor::new(&self.catalog, &self.state, source, counts).plan(bound))?;
        let mark = move |error| mark(Error::from(error));
        let batches = run_plan(&plan, &self.state).await.map_err(&mark)?.map_err(mark);
        let promised = move |batch: RecordBatch| {
            let columns = batch.columns().iter().zip(schema.fields()).map(|(array, field)| as_promised(array, field));
            let rows = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
            Ok(RecordBatch::try_new_with_options(schema.clone(), columns.collect::<Result<_>>()?, &rows)?)
        };
        let batches = futures::stream::unfold((batches, used), |(mut batches, used)| async {
            let _in_use = used.as_ref().map(|source| source.in_use());
            Some((batches.next().await?, (batches, used)))
        });
        Ok(batches.fuse().map(move |batch| promised(batch?)).boxed())
    }

    fn literal_batch(&self, rows: &[Vec<Scalar>]) -> Result<RowStream> {
        let column =
            |index: usize| ScalarValue::iter_to_array(rows.iter().filter_map(|row| row[index].as_literal()).cloned());
        let columns =
            self.columns.fields().iter().enumerate().map(|(index, field)| as_promised(&column(index)?, field));
        let batch = RecordBatch::try_new(self.columns.clone(), columns.collect::<Result<_>>()?)?;
        Ok(futures::stream::iter([Ok(batch)]).boxed())
    }

    /// Works out a write's changes, or fails once they pass `limit_bytes`. Applying them is up to the caller.
    pub async fn write(
        &self,
        source: Option<Arc<dyn Source>>,
        parameters: &[ScalarValue],
        limit_bytes: usize,
    ) -> Result<Changes> {
        let mut attempt = 1;
        loop {
            match budget::metered(self.changes(source.clone(), parameters, limit_bytes)).await {
                Err(error) if error.is_interruption && attempt < Self::ATTEMPTS => attempt += 1,
                changes => return changes.map_err(|error| error.may_quote(&self.unnamed_reads)),
            }
        }
    }

    async fn changes(
        &self,
        source: Option<Arc<dyn Source>>,
        parameters: &[ScalarValue],
        limit_bytes: usize,
    ) -> Result<Changes> {
        let (Statement::Write(write), Some(table)) = (&self.statement, &self.target) else {
            return Err(Error::internal("the statement is not a write"));
        };
        let mut batches = self.rows(source.clone(), parameters).await?.fuse();
        let (mut removed, mut added, mut rows, mut bytes) = (Vec::new(), Vec::new(), 0, 0);
        let mut returned = Vec::new();
        let mut charge = |batch: &RecordBatch| {
            let sizes = batch.columns().iter().map(|array| array.to_data().get_slice_memory_size());
            bytes += sizes.sum::<Result<usize, _>>()?;
            if bytes > limit_bytes {
                let message = format!("the statement changes more than {} MiB", limit_bytes >> 20);
                return Err(Error::new(SqlState::LIMIT_EXCEEDED, message).with_hint("Change fewer rows at a time."));
            }
            Ok(())
        };
        while let Some(batch) = gather::next(&mut batches).await? {
            let signed = |columns: &[ArrayRef], diff| {
                table.constrained([columns, &[Arc::new(Int64Array::from_value(diff, batch.num_rows()))]].concat())
            };
            let (written, answer) = batch.columns().split_at(self.written_columns());
            if !answer.is_empty() {
                returned.push(batch.project(&Vec::from_iter(written.len()..batch.num_columns()))?);
            }
            let (old, new) = written.split_at(table.schema.fields().len());
            match write.verb {
                Verb::Insert if self.moves_keys => {
                    let (inserted, replaced) = written.split_at(old.len() + 1);
                    removed.push(removal_of(table, replaced)?);
                    added.push(table.constrained(inserted.to_vec())?);
                }
                Verb::Insert => added.push(table.constrained(written.to_vec())?),
                Verb::Update => {
                    removed.push(signed(old, -1)?);
                    added.push(signed(new, 1)?);
                }
                Verb::Delete | Verb::Truncate => removed.push(signed(old, -1)?),
            }
            rows += batch.num_rows() as u64;
            charge(&batch)?;
        }
        if let (Verb::Truncate, Kind::Table, Some(source)) = (write.verb, table.kind, &source) {
            // A negative row that was left would swallow a later insert.
            let mut negative = source.scan(Arc::new(Scan::everything(table)?.only_negative()?));
            while let Some(batch) = negative.try_next().await? {
                charge(&batch)?;
                if batch.num_rows() > 0 {
                    removed.push(negative::cancelling(table, &batch)?);
                }
            }
        }
        if let Some(source) = source.filter(|_| !removed.is_empty() && !added.is_empty()) {
            check_unique(table, &removed, &added, &*source).await?;
        }
        // All old rows go before any new one comes, so that a new key may be another row's old one.
        removed.append(&mut added);
        Ok(Changes { batches: removed, rows, returned })
    }

    /// Whether a subscription asks for an order itself. That of a view which it reads means nothing to it.
    fn has_order_by(&self) -> bool {
        let Statement::Subscribe(crate::Subscribe { query, .. }) = &self.statement else { return false };
        QueryClauses::of(query).is_ok_and(|clauses| !clauses.order_by.is_empty())
    }

    pub fn subscription(&self, parameters: &[ScalarValue]) -> Result<Scan> {
        let mut scan = Planning::Statement.run(|| self.scan(parameters))?;
        scan.alike_in = self.alike_in;
        Ok(scan)
    }

    fn scan(&self, parameters: &[ScalarValue]) -> Result<Scan> {
        let refusal = |construct: &str| {
            Error::unsupported(format!("{construct} in a subscription")).with_hint(
                "A subscription filters and projects one table or materialized view. Create a view of the rest.",
            )
        };
        let bound = self.with_values(None, parameters)?;
        if bound.tree.all_scalars().any(Scalar::is_volatile) {
            return Err(refusal("random()"));
        }
        let mut outputs = Vec::from_iter(bound.outputs.iter().map(|(name, column)| (name.clone(), column.scalar())));
        let (mut tree, mut filters) = (&bound.tree, &[][..]);
        loop {
            match tree {
                _ if self.locks_rows() => return Err(refusal("FOR UPDATE")),
                _ if self.uses_now => return Err(refusal("now()")),
                _ if self.has_order_by() => return Err(refusal("ORDER BY")),
                Tree::Map { input, computed } if filters.is_empty() => {
                    let definitions = computed.iter().cloned().collect();
                    outputs.iter_mut().for_each(|(_, output)| *output = output.substitute(&definitions));
                    tree = input;
                }
                Tree::Filter { input, predicates } if filters.is_empty() => (tree, filters) = (input, predicates),
                Tree::Get { origin: Origin::Relation(relation), columns } => {
                    let schema = self.schema();
                    let promised = outputs.into_iter().zip(schema.fields());
                    let outputs =
                        promised.map(|((name, output), field)| (name, build::cast(output, &SqlType::of_field(field))));
                    return Scan::of(&self.catalog, relation, columns, filters, outputs.collect());
                }
                // A barrier is left only around what is no scan, and so is refused further down.
                Tree::Top { input, top } if top.barrier.is_some() && input.conditions_of_scan().is_none() => {
                    (tree, filters) = (input, &[]);
                }
                Tree::Join(_) => return Err(refusal("a join or a subquery")),
                Tree::Reduce { .. } => return Err(refusal("an aggregate, GROUP BY or DISTINCT")),
                Tree::Top { .. } | Tree::Window { .. } => return Err(refusal("LIMIT or a window")),
                _ => return Err(refusal("anything but one relation")),
            }
        }
    }
}
