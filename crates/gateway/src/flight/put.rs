//! `DoPut`: a producer's batches in, their acknowledgements out.
//!
//! Batches are read and queued while earlier ones wait for their tick. Acknowledgements keep the batches' order, and an
//! error takes its batch's place in that order, so all before it are answered first and nothing after it is read.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow_flight::{FlightData, PutResult};
use futures::{FutureExt, Stream};
use node::{Ack, Receipt, SentHash, Time};
use serde::Deserialize;
use session::access::Caller;
use session::{Frontend, introspection};
use sql::{Catalog, Error, Need, Relation, Result, Rights, SqlState};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use super::inbox::Inbox;
use super::ipc::{Decoder, too_large};
use super::{from_json, invalid};

/// How far a producer may be ahead of its acknowledgements.
const BATCHES_AHEAD: usize = 1024;
/// How far a batch may grow on taking its table's types and defaults. A tick takes it whole, so all others wait for it.
const MAX_CONVERSION_BYTES: usize = 2 << 30;

#[derive(Deserialize)]
struct Command {
    table: String,
    /// If given, a later table of that name will not do.
    oid: Option<i32>,
    producer: String,
}

#[derive(Deserialize)]
struct Numbered {
    seq: u64,
}

pub fn acknowledgements(
    frontend: Arc<Frontend>,
    caller: Caller,
    first: FlightData,
    input: Inbox,
) -> impl Stream<Item = Result<PutResult>> {
    let (receipts, mut unanswered) = mpsc::channel(BATCHES_AHEAD - 1);
    let reader = AbortOnDropHandle::new(tokio::spawn(async move {
        let mut producer = None;
        let reading = read(&frontend, &caller, first, input, &mut producer, &receipts);
        if let Err(error) = node::request(reading).await {
            receipts.send(std::future::ready(Err(error)).boxed()).await.ok();
        }
        // The stream keeps its claim until the last receipt has been awaited.
        producer
    }));
    async_stream::try_stream! {
        while let Some(receipt) = unanswered.recv().await {
            let Ack { seq, time, duplicate } = receipt.await?;
            let metadata = format!(r#"{{"seq": {seq}, "time": {}, "duplicate": {duplicate}}}"#, time.0);
            yield PutResult { app_metadata: metadata.into() };
        }
        reader.await.map_err(Error::internal)?;
    }
}

async fn read(
    frontend: &Frontend,
    caller: &Caller,
    first: FlightData,
    mut input: Inbox,
    producer: &mut Option<node::Producer>,
    receipts: &mpsc::Sender<Receipt>,
) -> Result<()> {
    let descriptor = first.flight_descriptor.as_ref().ok_or_else(|| {
        invalid("the stream has no descriptor to name its table, so nothing was done")
            .with_hint("ADBC sends none for data without batches. To ingest no rows, give it one empty RecordBatch.")
    })?;
    let command: Command = from_json("the descriptor's command", &descriptor.cmd)?;
    let (claimed, mut table) = take_over(frontend, caller, &command).await?;
    let producer = producer.insert(claimed);
    let (mut decoder, mut ended) = (Decoder::default(), producer.ended());
    let node = frontend.node.clone();
    let table_id = table.id;
    input.watch_lock(move || node.holds_back(table_id));

    let mut message = Some(first);
    while let Some(data) = message {
        if let Some(batch) = input.decode(&mut decoder, &data).await? {
            frontend.access.require(caller, Need::to_stream(&table, batch.column_by_name(sql::DIFF).is_some()))?;
            let Numbered { seq } = from_json("a batch's metadata, such as {\"seq\": 1},", &data.app_metadata)?;
            let batch_bytes = data.data_body.len().max(batch.num_rows() * batch.num_columns());
            drop(data);
            let needs = node::in_place(batch_bytes, || [sql::decoding_bytes(&batch), table.conversion_bytes(&batch)]);
            // After an `ALTER`, a duplicate may be too large to convert.
            let [decoding_bytes, conversion_bytes] = needs.map(|bytes| (bytes < MAX_CONVERSION_BYTES).then_some(bytes));
            let growth_bytes = decoding_bytes.max(conversion_bytes).unwrap_or(0);
            input.reserve_for_conversion(growth_bytes).await?;
            let work_bytes = batch_bytes + growth_bytes;
            let as_sent = decoding_bytes.map(|_| node::in_place(work_bytes, || SentHash::of(&table, &batch)));
            if let Some(duplicate) = as_sent.and_then(|as_sent| producer.resent(seq, &table, as_sent)) {
                let Ok(()) = receipts.send(duplicate).await else { return Ok(()) };
            } else {
                let outcome = match conversion_bytes.and(as_sent) {
                    Some(as_sent) => checked(frontend, &mut table, batch, work_bytes).await?.map(|it| (it, as_sent)),
                    None => Err(too_large()),
                };
                let ((signed, filled), as_sent) = match outcome {
                    Ok(checked) => checked,
                    Err(error) => {
                        producer.check_number(seq).await?;
                        let hint =
                            format!("Nothing in this batch was applied. Correct it and send it again as number {seq}.");
                        return Err(error.with_hint(hint));
                    }
                };
                let Ok(place) = receipts.reserve().await else { return Ok(()) };
                place.send(input.wait_for(producer.send_filled(seq, &table, signed, &filled, as_sent)).await?);
            }
            node::next_request();
        }
        message = tokio::select! {
            biased;
            error = &mut ended => return Err(error),
            message = input.next() => message?,
        };
    }
    producer.until_settled().await
}

/// Takes over the command's producer, if the caller may write to its table.
async fn take_over(frontend: &Frontend, caller: &Caller, command: &Command) -> Result<(node::Producer, Arc<Relation>)> {
    let node = &frontend.node;
    let find = |catalog: Arc<Catalog>| {
        let table = catalog.table(&command.table)?.clone();
        if command.oid.is_some_and(|oid| oid != introspection::oid(&table)) {
            let message = format!("relation \"{}\" has been dropped, and another has its name", table.name);
            return Err(Error::new(SqlState::UNDEFINED_TABLE, message));
        }
        // Whoever may use a shared producer can use up the numbers of batches for any table.
        let need = match command.producer.starts_with(node::SHARED_PRODUCER_PREFIX) {
            true => Need::Rights(Rights::Write),
            false => Need::to_stream(&table, false),
        };
        frontend.access.require(caller, need.clone()).map(|()| (table, need))
    };
    let claim = async |need| {
        let name = frontend.access.producer(caller, &command.producer).await?;
        node.producer(&name, caller.permission(need)).await
    };
    // A producer whose node has failed is claimed in the first tick, which also shows whether the catalog was the latest.
    if let Some(Ok((table, need))) = node.catalog_in_recovery(Time::MIN).map(find) {
        let producer = claim(need).await?;
        let (latest, _) = find(node.known_catalog())?;
        if latest.id == table.id {
            return Ok((producer, latest));
        }
    }
    let (table, need) = find(node.catalog().await?)?;
    Ok((claim(need).await?, table))
}

/// `batch` as a signed one of `table`, and the positions of the columns that were filled in. The inner error is the batch's own.
async fn checked(
    frontend: &Frontend,
    table: &mut Arc<Relation>,
    batch: RecordBatch,
    work_bytes: usize,
) -> Result<Result<(RecordBatch, Vec<usize>)>> {
    let check = |table: &Relation| {
        node::in_place(work_bytes, || {
            let (rows, filled) = table.with_added_columns(batch.clone(), frontend.node.known_time())?;
            Ok((table.check(&rows)?, filled))
        })
    };
    let mut checked: Result<_> = check(table);
    // An enum may have gained the label since the stream began.
    if checked.as_ref().is_err_and(|error| error.sqlstate == SqlState::INVALID_TEXT)
        && let Some(latest) = frontend.node.catalog().await?.by_id(table.id)
    {
        *table = latest.clone();
        checked = check(table);
    }
    Ok(checked)
}
