//! `DoPut`: a producer's batches in, their acknowledgements out.
//!
//! Batches are read and queued while earlier ones wait for their tick. Acknowledgements keep the batches' order, and an
//! error takes its batch's place in that order, so all before it are answered first and nothing after it is read.

mod target;

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow_flight::{FlightData, PutResult};
use futures::{FutureExt, Stream};
use node::{Ack, Receipt, Time};
use serde::Deserialize;
use serde_json::json;
use session::access::Caller;
use session::{Frontend, introspection};
use sql::{Catalog, Error, Need, Result, Rights, SqlState};
use tokio::sync::{mpsc, oneshot};
use tokio_util::task::AbortOnDropHandle;

use super::inbox::Inbox;
use super::ipc::{Decoder, too_large};
use super::{crowding, from_json, invalid};
use crate::listener::{Passage, within_bursts};
use target::{LaterNames, Target};

/// How far a producer may be ahead of its acknowledgements.
const BATCHES_AHEAD: usize = 1024;
/// How far a batch may grow on taking its table's types and defaults. A tick takes it whole, so all others wait for it.
const MAX_CONVERSION_BYTES: usize = 2 << 30;
/// Each may cost a look at the table's past when a stream opens.
const MAX_LATER_NAMES: usize = 4096;

#[derive(Deserialize)]
struct Command {
    table: String,
    /// If given, a later table of that name will not do.
    oid: Option<i32>,
    producer: String,
    /// The same in all streams of one run of a client.
    instance: Option<u64>,
    /// The time whose names it uses. A producer that opens another stream gives the one that its first acknowledgement
    /// named, or else the time of that.
    names_at: Option<u64>,
    /// All that its acknowledgements have given.
    #[serde(default)]
    later_names: LaterNames,
}

/// A batch's receipt, and the names that it was the first to use.
type Queued = (Receipt, LaterNames);

#[derive(Deserialize)]
struct Numbered {
    seq: u64,
}

pub fn acknowledgements(
    frontend: Arc<Frontend>,
    caller: Caller,
    first: FlightData,
    mut input: Inbox,
    passage: Passage,
) -> impl Stream<Item = Result<PutResult>> {
    let (receipts, mut unanswered) = mpsc::channel(BATCHES_AHEAD - 1);
    let (node, (opened, mut first_target)) = (frontend.node.clone(), oneshot::channel::<Target>());
    let stop = input.stop_work_on_drop();
    let reader = AbortOnDropHandle::new(tokio::spawn(async move {
        let mut producer = None;
        let gate = passage.gate.clone();
        let reading = read(&frontend, &caller, first, (input, passage), &mut producer, opened, &receipts);
        if let Err(error) = within_bursts(gate, node::request(reading)).await {
            receipts.send(((std::future::ready(Err(error)).boxed(), LaterNames::new()), None)).await.ok();
        }
        // The stream keeps its claim until the last receipt has been awaited.
        producer
    }));
    async_stream::try_stream! {
        let _stop = stop;
        while let Some(((receipt, later_names), instance)) = unanswered.recv().await {
            let Ack { seq, time, duplicate } = receipt.await?;
            // A duplicate was written with the names of its own time.
            let target = first_target.try_recv().ok().filter(|_| !duplicate);
            let names_at = target.and_then(|target| target.names_unlike_at(&node.known_catalog(), time));
            let names_at = names_at.map(|time| format!(r#", "names_at": {}"#, time.0)).unwrap_or_default();
            let later = (!later_names.is_empty()).then(|| format!(r#", "later_names": {}"#, json!(later_names)));
            let later = later.unwrap_or_default();
            let instance = instance.map(|it| format!(r#", "instance": {it}"#)).unwrap_or_default();
            let metadata = format!(r#"{{"seq": {seq}, "time": {}, "duplicate": {duplicate}{names_at}{later}{instance}{}}}"#, time.0, crowding(&node));
            yield PutResult { app_metadata: metadata.into() };
        }
        reader.await.map_err(Error::internal)?;
    }
}

/// `opened` is given the table of a stream that does not say whose names it uses. `receipts` come with its instance.
async fn read(
    frontend: &Frontend,
    caller: &Caller,
    first: FlightData,
    (mut input, mut passage): (Inbox, Passage),
    producer: &mut Option<node::Producer>,
    opened: oneshot::Sender<Target>,
    receipts: &mpsc::Sender<(Queued, Option<u64>)>,
) -> Result<()> {
    let descriptor = first.flight_descriptor.as_ref().ok_or_else(|| {
        invalid("the stream has no descriptor to name its table, so nothing was done")
            .with_hint("ADBC sends none for data without batches. To ingest no rows, give it one empty RecordBatch.")
    })?;
    let command: Command = from_json("the descriptor's command", &descriptor.cmd)?;
    if command.later_names.len() > MAX_LATER_NAMES {
        return Err(invalid(format!("a producer has up to {MAX_LATER_NAMES} later names")).with_hint("Open it anew."));
    }
    let (claimed, mut target) = take_over(frontend, caller, &command).await?;
    let producer = producer.insert(claimed);
    if command.names_at.is_none() {
        _ = opened.send(target.clone());
    }
    let (mut decoder, mut ended) = (Decoder::default(), producer.ended());
    let node = frontend.node.clone();
    let table_id = target.table.id;
    input.watch_lock(move || node.holds_back(table_id));

    let mut message = Some(first);
    while let Some(data) = message {
        if let Some(batch) = input.decode(&mut decoder, &data).await? {
            frontend
                .access
                .require(caller, Need::to_stream(&target.table, batch.column_by_name(sql::DIFF).is_some()))?;
            let Numbered { seq } = from_json("a batch's metadata, such as {\"seq\": 1},", &data.app_metadata)?;
            let batch_bytes = data.data_body.len().max(batch.num_rows() * batch.num_columns());
            drop(data);
            let Ok(place) = receipts.reserve().await else { return Ok(()) };
            producer.is_kept_waiting = passage.may_have_waited();
            let queued = send(frontend, producer, &mut target, &mut input, seq, batch, batch_bytes).await?;
            passage.set_streaming(producer.is_streaming());
            place.send((queued, producer.instance()));
        }
        message = tokio::select! {
            biased;
            error = &mut ended => return Err(error),
            message = input.next() => message?,
        };
        node::next_request();
    }
    producer.until_settled().await
}

/// Takes over the command's producer, if the caller may write to its table.
async fn take_over(frontend: &Frontend, caller: &Caller, command: &Command) -> Result<(node::Producer, Target)> {
    let node = &frontend.node;
    let find = |catalog: Arc<Catalog>| {
        let target = Target::find(&catalog, &command.table, command.names_at.map(Time), &command.later_names)?;
        let table = target.table.clone();
        if command.oid.is_some_and(|oid| oid != introspection::oid(&table)) {
            let message = format!("relation \"{}\" has been dropped, and another has its name", table.name);
            return Err(Error::new(SqlState::UNDEFINED_TABLE, message));
        }
        // Whoever may use a shared producer can use up the numbers of batches for any table.
        let need = match command.producer.starts_with(node::SHARED_PRODUCER_PREFIX) {
            true => Need::Rights(Rights::Write),
            false => Need::to_stream(&table, false),
        };
        frontend.access.require(caller, need.clone()).map(|()| (target, need))
    };
    let claim = async |need| {
        let name = frontend.access.producer(caller, &command.producer).await?;
        node::Producer::claim(node, &name, command.instance, caller.permission(need)).await
    };
    // A producer whose node has failed is claimed in the first tick, which also shows whether the catalog was the latest.
    if let Some(Ok((target, need))) = node.catalog_in_recovery(Time::MIN).map(find) {
        let producer = claim(need).await?;
        let (latest, _) = find(node.known_catalog())?;
        if latest.table.id == target.table.id {
            return Ok((producer, latest));
        }
    }
    let (target, need) = find(node.catalog().await?)?;
    Ok((claim(need).await?, target))
}

/// Queues batch number `seq`. A name that is new to the producer stays with the column that this batch writes, or wrote.
async fn send(
    frontend: &Frontend,
    producer: &mut node::Producer,
    target: &mut Target,
    input: &mut Inbox,
    seq: u64,
    batch: RecordBatch,
    batch_bytes: usize,
) -> Result<Queued> {
    let node = &frontend.node;
    target.follow(&node.known_catalog())?;
    let new_names = target.new_names(&batch);
    let take_up = async |target: &mut Target, time: Option<Time>| {
        let catalog = node.catalog().await?;
        target.follow(&catalog)?;
        let time = time.unwrap_or_else(|| catalog.last_naming());
        target.take_up(&catalog, &new_names.iter().map(|name| (name.clone(), time)).collect())
    };
    let is_next = producer.expects(seq);
    let later_names = if is_next && !new_names.is_empty() { take_up(target, None).await? } else { LaterNames::new() };
    let receipt = queue(frontend, producer, target, input, seq, batch, batch_bytes).await?;
    if is_next || new_names.is_empty() {
        return Ok((receipt, later_names));
    }
    let duplicate = receipt.await?;
    let later_names = take_up(target, Some(duplicate.time)).await?;
    Ok((std::future::ready(Ok(duplicate)).boxed(), later_names))
}

/// Queues batch number `seq`, unless it is a duplicate.
async fn queue(
    frontend: &Frontend,
    producer: &mut node::Producer,
    target: &mut Target,
    input: &mut Inbox,
    seq: u64,
    batch: RecordBatch,
    batch_bytes: usize,
) -> Result<Receipt> {
    let node = &frontend.node;
    let outcome = loop {
        let (table, renamed) = (target.table.clone(), target.renamed(&batch)?);
        let needs = node::in_place(batch_bytes, || [sql::decoding_bytes(&batch), table.conversion_bytes(&renamed)]);
        // After an `ALTER`, a duplicate may be too large to convert.
        let [decoding_bytes, conversion_bytes] = needs.map(|bytes| (bytes < MAX_CONVERSION_BYTES).then_some(bytes));
        let growth_bytes = decoding_bytes.max(conversion_bytes).unwrap_or(0);
        input.reserve_for_conversion(growth_bytes).await?;
        let work_bytes = batch_bytes + growth_bytes;
        let as_sent =
            decoding_bytes.map(|_| node::in_place(work_bytes, || producer.hash_of(seq, table.lineage, &batch)));
        if let Some(duplicate) = as_sent.and_then(|as_sent| producer.resent(seq, &table, as_sent)) {
            return Ok(duplicate);
        }
        if as_sent.is_some() && !producer.expects(seq) {
            let resent =
                |old| producer.resent(seq, &table, node::in_place(work_bytes, || producer.hash_of(seq, old, &batch)));
            if let Some(duplicate) = target.earlier_tables(&node.known_catalog()).into_iter().find_map(resent) {
                return Ok(duplicate);
            }
        }
        let outcome = conversion_bytes.and(as_sent).ok_or_else(too_large).and_then(|as_sent| {
            let convert = || {
                table.require_matchable_retractions(&renamed, &target.recomputed)?;
                let (rows, filled) = table.with_added_columns(renamed.clone(), node.known_time())?;
                Ok((table.check(&rows)?, Some(target.names_in(&batch)), filled, as_sent))
            };
            // The estimate leaves out the tree of a document, and what checks and generated columns make.
            let budget = input.budget().for_at_most(frontend.query_time).prepaid(work_bytes);
            node::in_place(work_bytes, || budget.run(|| sql::budget::refusable(convert)))
        });
        // A default or a rule may just have been changed through another node.
        let is_settled = outcome.is_ok() && !target.uses_defaults(&renamed);
        if is_settled || !target.follow(&*node.catalog().await?)? {
            break outcome;
        }
    };
    drop(batch);
    match outcome {
        Ok((signed, sent, filled, as_sent)) => {
            input.wait_for(producer.send_filled(seq, &target.table, signed, sent, &filled, as_sent)).await
        }
        Err(error) => {
            producer.check_number(seq).await?;
            Err(error
                .with_hint(format!("Nothing in this batch was applied. Correct it and send it again as number {seq}.")))
        }
    }
}
