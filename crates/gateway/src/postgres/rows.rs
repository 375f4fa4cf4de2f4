//! Streams an answer to a client, a bounded piece at a time, and can stop and go on at any row.
//!
//! What is buffered is sent whenever the next batch is not yet there, so a subscription's rows never linger.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Int64Array, RecordBatch, StringArray, new_null_array};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use bytes::{BufMut, BytesMut};
use datafusion::execution::memory_pool::MemoryReservation;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use node::Change;
use session::transaction::kept_bytes;
use sql::budget::Kept;
use sql::{Error, ReadOrigin, Result, RowStream, SqlState, Verb, Zone};

use super::copy::Dialect;
use super::interrupt::Interrupt;
use super::value::Column;
use super::wire::{Formats, Wire};

const COMPLETE: &str = "_complete";

pub struct Rows {
    schema: SchemaRef,
    kind: Kind,
    batches: stream::Fuse<RowStream>,
    /// The batch being sent, and those of its rows that are still to go.
    columns: Vec<Column>,
    unsent: std::ops::Range<usize>,
    /// Whether that batch is a subscription's word that a time is complete.
    completes_time: bool,
    /// Rows were lost with it, so a cursor that outlives it by a savepoint must not go on.
    failure: Option<Box<Error>>,
    /// Fails once the rows' user may no longer read them. A cursor may have had them at hand for any time.
    check_rights: Option<Box<dyn Fn() -> Result<()> + Send + Sync>>,
    pub lifetime: Lifetime,
}

/// How long a cursor over them lasts.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Lifetime {
    Transaction,
    SessionIfCommitted,
    Session,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Query,
    /// A query whose one batch is at hand from the start.
    Lookup,
    Subscription,
    /// A subscription that is read with `FETCH`.
    FetchedSubscription,
    Returning(Verb),
    /// The answer of a command with this tag.
    Text(&'static str),
}

/// How rows are framed.
#[derive(Clone, Copy)]
pub enum Layout<'a> {
    Rows(&'a Formats),
    Copy(&'a Dialect),
}

impl Rows {
    pub fn new(schema: SchemaRef, batches: RowStream) -> Self {
        Self {
            schema,
            kind: Kind::Query,
            batches: batches.fuse(),
            columns: Vec::new(),
            unsent: 0..0,
            completes_time: false,
            failure: None,
            check_rights: None,
            lifetime: Lifetime::Transaction,
        }
    }

    pub fn whole(batch: &RecordBatch, zone: &Zone) -> Result<Self> {
        let mut rows = Self { kind: Kind::Lookup, ..Self::new(batch.schema(), stream::empty().boxed()) };
        rows.load(batch, zone).map(|()| rows)
    }

    /// `columns` holds a name and the values for each.
    pub fn text(tag: &'static str, columns: Vec<(String, Vec<String>)>) -> Result<Self> {
        let array = |(name, values)| (name, Arc::new(StringArray::from(values)) as ArrayRef);
        let batch = RecordBatch::try_from_iter(columns.into_iter().map(array))?;
        // It waits here for as long as its client takes to read it, and so does a copy of its longest row.
        let memory = Kept::of(2 * batch.get_array_memory_size())?;
        let schema = batch.schema();
        let batches = stream::iter([Ok(batch)]).inspect(move |_| _ = &memory);
        Ok(Self { kind: Kind::Text(tag), ..Self::new(schema, batches.boxed()) })
    }

    /// Each change is a row. After a time's changes comes one row whose `_complete` is true and whose rest is NULL.
    /// With an `origin`, that row has the time's `_token` too.
    pub fn subscription(
        columns: &Schema,
        origin: Option<ReadOrigin>,
        changes: BoxStream<'static, Result<Change>>,
    ) -> Self {
        let schema = subscription_schema(columns, origin.is_some());
        let batches = changes.map_ok({
            let schema = schema.clone();
            move |change| stream::iter(change_batches(&schema, origin, &change))
        });
        Self { kind: Kind::Subscription, ..Self::new(schema, batches.try_flatten().boxed()) }
    }

    /// The same rows, which end with an error once `check_rights` fails.
    pub fn while_allowed(self, check_rights: impl Fn() -> Result<()> + Send + Sync + 'static) -> Self {
        Self { check_rights: Some(Box::new(check_rights)), ..self }
    }

    fn check_rights(&self) -> Result<()> {
        self.check_rights.as_ref().map_or(Ok(()), |check| check())
    }

    /// The same rows, once the first has come.
    pub async fn begun(self) -> Result<Self> {
        Ok(Self { batches: session::replaced::begun(self.batches.into_inner()).await?.fuse(), ..self })
    }

    /// The same rows, all computed now and kept in `memory`, so that they can outlast their transaction.
    pub async fn held(mut self, memory: MemoryReservation) -> Result<Self> {
        let mut batches = Vec::new();
        while let Some(batch) = self.batches.try_next().await? {
            memory.try_grow(kept_bytes(&batch)).map_err(|_| {
                Error::new(SqlState::OUT_OF_MEMORY, "the rows of this cursor WITH HOLD don't fit in the node's memory")
                    .with_hint("Declare it without HOLD, in a transaction.")
            })?;
            batches.push(Ok(batch));
        }
        let batches = stream::iter(batches).inspect(move |_| _ = &memory).boxed().fuse();
        Ok(Self { batches, lifetime: Lifetime::SessionIfCommitted, ..self })
    }

    /// The same rows, as what a write returns.
    pub fn of(self, verb: Verb) -> Self {
        Self { kind: Kind::Returning(verb), ..self }
    }

    /// The same rows, to be fetched. A subscription then gives fewer than were asked for, rather than wait after a complete time.
    pub fn for_cursor(self) -> Self {
        if self.kind == Kind::Subscription { Self { kind: Kind::FetchedSubscription, ..self } } else { self }
    }

    pub fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    pub fn is_lookup(&self) -> bool {
        self.kind == Kind::Lookup
    }

    pub fn is_endless(&self) -> bool {
        self.kind == Kind::Subscription
    }

    pub fn tag(&self, count: u64) -> String {
        match self.kind {
            Kind::Text(tag) => tag.to_owned(),
            Kind::Returning(verb) => verb.tag(count),
            Kind::Query | Kind::Lookup | Kind::Subscription | Kind::FetchedSubscription => format!("SELECT {count}"),
        }
    }

    /// Says whether there was one.
    async fn next_batch(&mut self, zone: &Zone) -> Result<bool> {
        self.columns.clear();
        // Each fetch is a new request, but of an answer that has begun.
        if self.unsent.end > 0 {
            node::paced_by_client();
        }
        let Some(batch) = self.batches.next().await else { return Ok(false) };
        let batch = self.check_rights().and(batch)?;
        if batch.num_rows() > 0 {
            node::paced_by_client();
        }
        self.load(&batch, zone).map(|()| true)
    }

    fn load(&mut self, batch: &RecordBatch, zone: &Zone) -> Result<()> {
        self.columns = columns_of(batch, zone)?;
        self.unsent = 0..batch.num_rows();
        self.completes_time = self.kind == Kind::FetchedSubscription && batch[COMPLETE].as_boolean().has_true();
        Ok(())
    }

    /// Sends rows until there are no more or `limit` is reached, and returns how many. After an error it sends none again.
    pub async fn send(
        &mut self,
        wire: &mut Wire,
        interrupt: &mut Interrupt,
        layout: Layout<'_>,
        zone: &Zone,
        limit: Option<u64>,
    ) -> Result<u64> {
        self.failure.as_deref().cloned().map_or(Ok(()), Err)?;
        self.check_rights()?;
        self.put_rows(wire, interrupt, layout, zone, limit)
            .await
            .inspect_err(|error| self.failure = Some(error.clone().into()))
    }

    async fn put_rows(
        &mut self,
        wire: &mut Wire,
        interrupt: &mut Interrupt,
        layout: Layout<'_>,
        zone: &Zone,
        limit: Option<u64>,
    ) -> Result<u64> {
        let (mut count, mut scratch) = (0, BytesMut::new());
        while Some(count) != limit {
            let Some(row) = self.unsent.next() else {
                if self.kind == Kind::Lookup {
                    break;
                }
                let may_stop = count > 0 && self.completes_time;
                let next = async {
                    if may_stop {
                        self.next_batch(zone).now_or_never().unwrap_or(Ok(false))
                    } else {
                        self.next_batch(zone).await
                    }
                };
                if interrupt.guard(wire, next).await? {
                    continue;
                }
                break;
            };
            match layout {
                Layout::Copy(dialect) => {
                    wire.put_with(b'd', |out| dialect.put_row(&self.columns, row, count, &mut scratch, out))
                }
                Layout::Rows(formats) => put_row(wire, &self.columns, row, formats),
            }
            count += 1;
            if wire.is_full() {
                interrupt.watch(wire.flush()).await?;
            }
        }
        Ok(count)
    }
}

pub fn columns_of(batch: &RecordBatch, zone: &Zone) -> Result<Vec<Column>> {
    let types = batch.schema_ref().fields().iter().map(|field| sql::SqlType::of_field(field));
    batch.columns().iter().zip(types).map(|(array, data_type)| Column::of_type(array, &data_type, zone)).collect()
}

pub fn put_row(wire: &mut Wire, columns: &[Column], row: usize, formats: &Formats) {
    wire.put_with(b'D', |output| {
        output.put_i16(columns.len() as i16);
        for (index, column) in columns.iter().enumerate() {
            column.put_field(row, formats.of(index), output);
        }
    });
}

pub fn subscription_schema(columns: &Schema, has_token: bool) -> SchemaRef {
    let own = [("_time", DataType::Int64), (COMPLETE, DataType::Boolean), (sql::DIFF, DataType::Int64)];
    let own = own.into_iter().chain(has_token.then_some(("_token", DataType::Utf8)));
    let own = own.map(|(name, data_type)| Field::new(name, data_type, true));
    let columns = columns.fields().iter().map(|field| field.as_ref().clone().with_nullable(true));
    Arc::new(Schema::new(own.chain(columns).collect::<Vec<_>>()))
}

fn change_batches(schema: &SchemaRef, origin: Option<ReadOrigin>, change: &Change) -> Vec<Result<RecordBatch>> {
    let batch = |rows: usize, complete: bool, rest: Vec<ArrayRef>| {
        let time: ArrayRef = Arc::new(Int64Array::from_value(change.time.0 as i64, rows));
        let complete: ArrayRef = Arc::new(BooleanArray::from(vec![complete; rows]));
        Ok(RecordBatch::try_new(schema.clone(), [vec![time, complete], rest].concat())?)
    };
    let mut diff_first = change.rows.columns().to_vec();
    diff_first.rotate_right(1);
    if origin.is_some() {
        diff_first.insert(1, new_null_array(&DataType::Utf8, change.rows.num_rows()));
    }
    let mut batches = vec![batch(change.rows.num_rows(), false, diff_first)];
    if change.complete {
        let mut rest = Vec::from_iter(schema.fields()[2..].iter().map(|field| new_null_array(field.data_type(), 1)));
        if let Some(origin) = origin {
            rest[1] = Arc::new(StringArray::from(vec![origin.token(change.time)]));
        }
        batches.push(batch(1, true, rest));
    }
    batches
}

/// Puts a `RowDescription`. Most drivers ask for one with each run of a statement, so it is written in place.
pub fn describe(wire: &mut Wire, schema: &Schema, formats: &Formats) {
    wire.put_with(b'T', |output| {
        output.put_i16(schema.fields().len() as i16);
        for (index, field) in schema.fields().iter().enumerate() {
            let data_type = sql::SqlType::of_field(field);
            let postgres = session::pg_types::postgres_type(&data_type);
            field.name().split('\0').for_each(|part| output.put_slice(part.as_bytes()));
            output.put_u8(0);
            // It names no table, and no column of one.
            output.put_u32(0);
            output.put_i16(0);
            output.put_u32(postgres.oid());
            output.put_i16(session::pg_types::size_bytes(&postgres));
            output.put_i32(session::pg_types::modifier(&data_type));
            output.put_i16(formats.of(index) as i16);
        }
    });
}
