//! Flight SQL, as ADBC drivers speak it, on the same calls as the JSON commands.
//!
//! A node keeps nothing between calls: a prepared statement's handle is its text and its parameters, so any node can
//! run it. Each call is a transaction of its own.

mod change;
mod listing;

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{DataType, Schema, SchemaRef};
use arrow::ipc::writer::IpcWriteOptions;
use arrow_flight::sql::{
    ActionCreatePreparedStatementResult, Any, Command, CommandPreparedStatementQuery, DoPutPreparedStatementResult,
    DoPutUpdateResult, ProstMessageExt,
};
use arrow_flight::{FlightData, FlightEndpoint, FlightInfo, IpcMessage, PutResult, SchemaAsIpc, Ticket};
use bytes::Bytes;
use datafusion::common::ScalarValue;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use prost::Message;
use session::access::Caller;
use session::{Frontend, timed_out};
use sql::{Error, Result, SqlType, Statement};

use super::inbox::Inbox;
use super::ipc::{self, Decoder, Encoder};
use super::{get, invalid};

/// A query's parameters come back in its ticket, and a call other than `DoPut` takes no more than this.
pub const MAX_PARAMETER_BYTES: usize = 4 << 20;

/// A statement, with its parameters as a stream of one row if they have been bound.
#[derive(Message)]
struct Handle {
    #[prost(string, tag = "1")]
    text: String,
    #[prost(message, repeated, tag = "2")]
    parameters: Vec<FlightData>,
}

impl Handle {
    fn of(bytes: Bytes) -> Result<Self> {
        Self::decode(bytes).map_err(|_| invalid("the prepared statement's handle did not come from this cluster"))
    }

    fn unbound(text: String) -> Self {
        Self { text, parameters: Vec::new() }
    }

    fn values(&self) -> Result<Vec<ScalarValue>> {
        let mut decoder = Decoder::default();
        let mut decoded_bytes = 0;
        let mut decode = |message| {
            decoded_bytes += ipc::decompressed_bytes(message)?;
            if decoded_bytes > MAX_PARAMETER_BYTES { Err(parameters_too_large()) } else { decoder.decode(message) }
        };
        let batch = self.parameters.iter().find_map(|message| decode(message).transpose()).transpose()?;
        if batch.as_ref().is_some_and(|batch| parameter_bytes(batch) > MAX_PARAMETER_BYTES) {
            return Err(parameters_too_large());
        }
        batch.filter(|batch| batch.num_rows() > 0).map_or(Ok(Vec::new()), |batch| row_of(&batch, 0))
    }
}

/// One call's user, and what it runs on.
#[derive(Clone)]
pub struct Call {
    pub frontend: Arc<Frontend>,
    pub caller: Caller,
    /// Held while the call does what has an effect.
    uninterrupted: Arc<tokio::sync::Mutex<()>>,
}

/// `None` for what is not Flight SQL, and so should be JSON.
pub fn command(bytes: &[u8]) -> Option<Command> {
    let command = Command::try_from(Any::decode(bytes).ok()?).ok()?;
    (!matches!(command, Command::Unknown(_))).then_some(command)
}

impl Call {
    pub fn new(frontend: Arc<Frontend>, caller: Caller) -> Self {
        Self { frontend, caller, uninterrupted: Arc::default() }
    }

    /// Runs `work` where SQL is run, for as long as a query may take.
    async fn in_time<T: Send + 'static>(&self, work: impl Future<Output = Result<T>> + Send + 'static) -> Result<T> {
        let (limit, uninterrupted) = (self.frontend.query_time, self.uninterrupted.clone());
        let limited = async move {
            tokio::select! {
                biased;
                outcome = work => outcome,
                _ = tokio::time::sleep(limit).then(|()| uninterrupted.lock()) => Err(timed_out(limit)),
            }
        };
        self.frontend.spawn_sql(node::request(limited)).await
    }

    /// The time limit waits for `work`, so that the client learns its outcome.
    async fn to_its_end<T>(&self, work: impl Future<Output = T>) -> T {
        let _held = self.uninterrupted.lock().await;
        work.await
    }

    /// `GetFlightInfo`. Drivers send every statement this way, so one that has no rows to fetch is run here.
    pub async fn info(self, command: Command) -> Result<FlightInfo> {
        let handle = match command {
            Command::CommandStatementQuery(statement) => Handle::unbound(statement.query),
            Command::CommandPreparedStatementQuery(prepared) => Handle::of(prepared.prepared_statement_handle)?,
            other => return flight_info(&listing::of(&self.frontend, other.clone()).await?.schema(), other.into_any()),
        };
        let call = self.clone();
        self.in_time(async move {
            let (_memory, values) = (call.frontend.memory_for(&handle.text)?, handle.values()?);
            let statement = only_statement(&handle.text)?;
            if !matches!(statement, Statement::Query(_)) {
                call.change(&statement, stream::iter([Ok(values)])).await?;
                return Ok(FlightInfo::new().try_with_schema(&Schema::empty())?);
            }
            let plan =
                call.frontend.session.prepare(&call.frontend.node.catalog().await?, &statement, &types(&values))?;
            let ticket = CommandPreparedStatementQuery { prepared_statement_handle: handle.encode_to_vec().into() };
            flight_info(&plan.for_arrow(&values)?.schema(), ticket.as_any())
        })
        .await
    }

    /// `DoGet`, with a ticket from [`Self::info`].
    pub async fn get(self, command: Command) -> Result<BoxStream<'static, Result<FlightData>>> {
        if let Command::CommandPreparedStatementQuery(prepared) = command {
            let handle = Handle::of(prepared.prepared_statement_handle)?;
            let values = handle.values()?;
            return Ok(get::query(self.frontend, self.caller, handle.text, values, None).boxed());
        }
        Ok(stream::iter(messages(&listing::of(&self.frontend, command).await?)?).map(Ok).boxed())
    }

    /// `DoAction`. Closing a prepared statement has nothing to do.
    pub async fn act(self, command: Command) -> Result<Option<Bytes>> {
        let text = match command {
            Command::ActionCreatePreparedStatementRequest(request) => request.query,
            Command::ActionClosePreparedStatementRequest(_) => return Ok(None),
            other => return Err(unsupported(&other)),
        };
        let frontend = self.frontend.clone();
        self.in_time(async move {
            let _memory = frontend.memory_for(&text)?;
            let mut prepared = ActionCreatePreparedStatementResult::default();
            if let statement @ (Statement::Query(_) | Statement::Write(_)) = only_statement(&text)? {
                let plan = frontend.session.prepare(&frontend.node.catalog().await?, &statement, &[])?.for_arrow(&[])?;
                let field =
                    |(number, kind): (u32, &SqlType)| sql::parameter_for_arrow(kind).field(format!("${number}"));
                let parameters = Schema::new(Vec::from_iter((1..).zip(plan.parameter_types()).map(field)));
                (prepared.dataset_schema, prepared.parameter_schema) =
                    (encoded(&plan.schema())?, encoded(&parameters)?);
            }
            prepared.prepared_statement_handle = Handle::unbound(text).encode_to_vec().into();
            Ok(Some(prepared.as_any().encode_to_vec().into()))
        })
        .await
    }

    /// `DoPut`: binds a query's parameters, runs a statement for each row of them, or adds rows to a table.
    pub async fn put(self, command: Command, first: FlightData, rest: Inbox) -> Result<PutResult> {
        let (call, mut batches) = (self.clone(), batches(first, rest));
        self.in_time(async move {
            let (text, mut rows) = match command {
                Command::CommandPreparedStatementQuery(prepared) => {
                    let mut handle = Handle::of(prepared.prepared_statement_handle)?;
                    handle.parameters = match batches.try_next().await? {
                        Some(row) if row.num_rows() <= 1 && batches.try_next().await?.is_none() => messages(&row)?,
                        Some(_) => return Err(invalid("a query takes one row of parameters")),
                        None => Vec::new(),
                    };
                    let prepared_statement_handle = Some(handle.encode_to_vec().into());
                    return Ok(put_result(&DoPutPreparedStatementResult { prepared_statement_handle }));
                }
                Command::CommandStatementIngest(ingest) => return call.ingest(ingest, batches).await.map(row_count),
                Command::CommandStatementUpdate(statement) => (statement.query, batches.peekable()),
                Command::CommandPreparedStatementUpdate(prepared) => {
                    (Handle::of(prepared.prepared_statement_handle)?.text, batches.peekable())
                }
                other => return Err(unsupported(&other)),
            };
            let _memory = call.frontend.memory_for(&text)?;
            let has_values = |batch: &Result<RecordBatch>| !matches!(batch, Ok(batch) if batch.num_columns() == 0);
            let uses = text.matches('$').count();
            let each_row = |batch: Result<RecordBatch>| {
                let batch = batch?;
                // Each use of a parameter becomes a literal of its own.
                let copies = uses.saturating_sub(batch.num_columns()) + 1;
                let largest_row_bytes = parameter_bytes(&batch).saturating_mul(copies);
                let memory = call.frontend.charge(largest_row_bytes.min(isize::MAX as usize))?;
                Ok::<_, Error>(stream::iter((0..batch.num_rows()).map(move |row| {
                    let _held = &memory;
                    row_of(&batch, row)
                })))
            };
            let values = match std::pin::Pin::new(&mut rows).peek().await.is_some_and(has_values) {
                true => rows.map(each_row).try_flatten().boxed(),
                false => stream::iter([Ok(Vec::new())]).boxed(),
            };
            call.change(&only_statement(&text)?, values).await.map(row_count)
        })
        .await
    }
}

fn batches(first: FlightData, mut rest: Inbox) -> BoxStream<'static, Result<RecordBatch>> {
    let batches = async_stream::try_stream! {
        let (mut decoder, mut message) = (Decoder::default(), Some(first));
        while let Some(data) = message {
            if let Some(batch) = rest.decode(&mut decoder, &data).await? {
                yield batch;
            }
            message = rest.next().await?;
        }
    };
    batches.boxed()
}

fn messages(batch: &RecordBatch) -> Result<Vec<FlightData>> {
    let (mut encoder, schema) = Encoder::new(&batch.schema());
    Ok([vec![schema], encoder.encode(batch, |_| String::new())?].concat())
}

/// The most that one row of `batch` takes as values: all its text, and all the items of its lists.
fn parameter_bytes(batch: &RecordBatch) -> usize {
    let column_bytes = |column: &ArrayRef| {
        let items = match column.data_type() {
            DataType::List(_) => column.as_list::<i32>().values().len(),
            DataType::LargeList(_) => column.as_list::<i64>().values().len(),
            _ => 1,
        };
        sql::spelled_out_bytes(column).saturating_add(items * size_of::<ScalarValue>())
    };
    batch.columns().iter().map(column_bytes).fold(0, usize::saturating_add)
}

fn parameters_too_large() -> Error {
    invalid(format!("a query's parameters may take {} MiB", MAX_PARAMETER_BYTES >> 20))
}

fn row_of(batch: &RecordBatch, row: usize) -> Result<Vec<ScalarValue>> {
    let mut values = Vec::new();
    for column in batch.columns() {
        let value = ScalarValue::try_from_array(column, row)?;
        sql::require_storable_times(&match &value {
            _ if value.is_null() => column.slice(row, 0),
            ScalarValue::List(list) => list.value(0),
            ScalarValue::LargeList(list) => list.value(0),
            _ => column.slice(row, 1),
        })
        .map_err(|error| Error { hint: Some("Round it first.".into()), ..error })?;
        values.push(value);
    }
    Ok(values)
}

/// Text and NULL leave a parameter's type to the statement, as a quoted literal does.
pub fn types(values: &[ScalarValue]) -> Vec<Option<SqlType>> {
    let declared = |kind: DataType| (!kind.is_null() && !kind.is_string()).then(|| SqlType::of(&kind));
    values.iter().map(ScalarValue::data_type).map(declared).collect()
}

fn only_statement(text: &str) -> Result<Statement> {
    let [statement] = sql::parse(text)?.try_into().map_err(|_| invalid("a call holds one statement"))?;
    Ok(statement)
}

fn flight_info(schema: &SchemaRef, ticket: Any) -> Result<FlightInfo> {
    let endpoint = FlightEndpoint::new().with_ticket(Ticket::new(ticket.encode_to_vec()));
    Ok(FlightInfo::new().try_with_schema(&sql::schema_for_arrow_clients(schema))?.with_endpoint(endpoint))
}

fn encoded(schema: &Schema) -> Result<Bytes> {
    Ok(IpcMessage::try_from(SchemaAsIpc::new(&sql::schema_for_arrow_clients(schema), &IpcWriteOptions::default()))?.0)
}

fn put_result(metadata: &impl Message) -> PutResult {
    PutResult { app_metadata: metadata.encode_to_vec().into() }
}

fn row_count(rows: u64) -> PutResult {
    put_result(&DoPutUpdateResult { record_count: rows as i64 })
}

fn unsupported(command: &Command) -> Error {
    Error::unsupported(format!("Flight SQL's {}", command.type_url().rsplit('.').next().unwrap_or_default()))
}
