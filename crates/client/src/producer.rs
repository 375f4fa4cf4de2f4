//! A producer that outlives any node.
//!
//! Each batch is numbered once and kept until it is answered. When a stream fails, the unanswered
//! batches go to another node under the same numbers, so each takes effect exactly once. It goes back to its own node
//! in the same way, once that serves again.
//!
//! It stops when another producer of its name takes over. But a stream that it gave up on can do that too, from
//! a node that was only paused. The cluster knows such a stream by its instance.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef};
use arrow::ipc::writer::IpcWriteOptions;
use arrow_flight::utils::batches_to_flight_data;
use arrow_flight::{FlightData, FlightDescriptor, SchemaAsIpc};
use serde::Deserialize;
use serde_json::json;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_stream::wrappers::ReceiverStream;

use super::evictions::unless;
use super::home::Sighting;
use super::{Client, Failure, SILENCE, TIME_LIMIT};

/// A node recognises a producer's last 1,024 batches.
const MAX_UNANSWERED_BATCHES: usize = 1_000;
const MAX_UNANSWERED_BYTES: usize = 64 << 20;

/// Hears what becomes of a producer's batches, each of which carries a `Tag`.
pub trait Acknowledgements {
    type Tag;

    /// The batch took effect at `time`. Batches are acknowledged in order, once each.
    fn acknowledged(&mut self, tag: Self::Tag, time: u64);

    fn interrupted(&mut self, failure: &Failure);
}

#[derive(Default, Deserialize)]
struct Answer {
    seq: u64,
    time: u64,
    /// Set if a name has changed between the stream's opening and `time`.
    names_at: Option<u64>,
    /// The names that its batch was the first to use, if their columns are newer than the producer.
    #[serde(default)]
    later_names: BTreeMap<String, u64>,
    #[serde(default)]
    crowded: bool,
}

/// How a stream ends, unless it fails.
enum Ending {
    Done,
    /// The client has chosen a better node.
    Moved,
}

pub struct Producer<A: Acknowledgements> {
    client: Client,
    name: String,
    /// Of the batches as they are sent.
    schema: SchemaRef,
    opening: FlightData,
    command: serde_json::Value,
    listener: A,
    answered: Answer,
    unanswered: VecDeque<(FlightData, A::Tag)>,
    unanswered_bytes: usize,
    /// The last answer, or the last moment when there was nothing to answer.
    progress: Instant,
}

impl<A: Acknowledgements> Producer<A> {
    /// Its first batch is number 1.
    pub fn new(client: Client, name: String, table: &str, schema: &SchemaRef, listener: A) -> Self {
        let schema = Arc::new(Schema::new(Vec::from_iter(schema.fields().iter().map(without_dictionary))));
        let opening = FlightData::from(SchemaAsIpc::new(&schema, &IpcWriteOptions::default()));
        Self {
            client,
            command: json!({"table": table, "producer": name, "instance": RandomState::new().hash_one(0) >> 11}),
            name,
            schema,
            opening,
            listener,
            answered: Answer::default(),
            unanswered: VecDeque::new(),
            unanswered_bytes: 0,
            progress: Instant::now(),
        }
    }

    /// Goes on from an earlier run, whose batches up to number `seq` are saved. See [`Client::last_saved`].
    pub fn after(self, seq: u64) -> Self {
        Self { answered: Answer { seq, ..Answer::default() }, ..self }
    }

    /// Writes only to the table with this `oid`, and not to a later one of the same name.
    pub fn only_to(mut self, oid: i32) -> Self {
        self.command["oid"] = oid.into();
        self
    }

    /// Sends what comes from `input`, taking it only as fast as the cluster does, until `input`
    /// is closed and all is answered.
    pub async fn run(mut self, mut input: mpsc::Receiver<(RecordBatch, A::Tag)>) -> Result<()> {
        loop {
            let failure = match self.stream(&mut input).await {
                Ok(Ending::Done) => return Ok(()),
                Ok(Ending::Moved) => continue,
                Err(Failure::Fatal(error)) => return Err(error.context(self.gave_up())),
                Err(failure) => failure,
            };
            if matches!(failure, Failure::Expired(_)) || self.progress.elapsed() >= TIME_LIMIT {
                return Err(failure).context(self.gave_up());
            }
            self.listener.interrupted(&failure);
            self.client.move_on().await;
        }
    }

    fn gave_up(&self) -> String {
        format!("producer {} gave up", self.name)
    }

    async fn stream(&mut self, input: &mut mpsc::Receiver<(RecordBatch, A::Tag)>) -> Result<Ending, Failure> {
        let (outgoing, messages) = mpsc::channel(1);
        let descriptor = FlightDescriptor::new_cmd(self.command.to_string());
        outgoing.try_send(self.opening.clone().with_descriptor(descriptor)).expect("a new channel has room");
        let started = Instant::now();
        let mut flight = unless(self.client.until_evicted(started), self.client.flight()).await?;
        let request = self.client.request(ReceiverStream::new(messages));
        let opening = async { Ok(timeout(SILENCE, flight.do_put(request)).await??) };
        let mut answers = unless(self.client.until_evicted(started), opening).await?.into_inner();
        let opened = Instant::now();
        let (mut sent, mut more) = (0, true);
        let (mut watching, mut sighting) = (Box::pin(self.client.next_sighting(&self.name)), None::<Sighting>);
        while more || !self.unanswered.is_empty() {
            let room = self.unanswered.len() < MAX_UNANSWERED_BATCHES && self.unanswered_bytes < MAX_UNANSWERED_BYTES;
            tokio::select! {
                answer = answers.message() => {
                    let answer = answer?.ok_or_else(|| Failure::Broken("a node ended a producer's stream".to_owned()))?;
                    sent = usize::checked_sub(sent, 1).ok_or_else(|| anyhow!("an answer came for no batch"))?;
                    self.accept(&answer.app_metadata)?;
                    // Only now, when the name is known to be its own: an idle producer must not take it back from a successor.
                    if more && sighting.as_ref().is_some_and(Sighting::is_current) {
                        self.client.go_home();
                        return Ok(Ending::Moved);
                    }
                    if more && self.answered.crowded && self.client.leave_crowded_node() {
                        return Ok(Ending::Moved);
                    }
                }
                latest = &mut watching, if self.client.is_away() => {
                    (watching, sighting) = (Box::pin(self.client.next_sighting(&self.name)), Some(latest));
                }
                // If the stream has ended, the answers say why.
                Ok(permit) = outgoing.reserve(), if sent < self.unanswered.len() => {
                    permit.send(self.unanswered[sent].0.clone());
                    sent += 1;
                }
                next = input.recv(), if more && room && sent == self.unanswered.len() => match next {
                    Some((batch, tag)) => self.number(batch, tag)?,
                    None => more = false,
                },
                failure = self.client.until_evicted(self.progress.max(opened)), if !self.unanswered.is_empty() => {
                    return Err(failure);
                }
                () = sleep_until(self.progress.max(opened) + SILENCE), if !self.unanswered.is_empty() => {
                    return Err(Failure::Broken("a node stopped answering a producer".to_owned()));
                }
            }
            if self.unanswered.is_empty() {
                self.progress = Instant::now();
            }
        }
        Ok(Ending::Done)
    }

    fn number(&mut self, batch: RecordBatch, tag: A::Tag) -> Result<()> {
        if self.unanswered.is_empty() {
            self.progress = Instant::now();
        }
        let seq = self.answered.seq + self.unanswered.len() as u64 + 1;
        let plain = |column: &ArrayRef| match column.data_type() {
            DataType::Dictionary(_, values) => cast(column, values),
            _ => Ok(column.clone()),
        };
        let columns = batch.columns().iter().map(plain).collect::<Result<_, _>>()?;
        let batch = RecordBatch::try_new(self.schema.clone(), columns)
            .with_context(|| format!("batch {seq} does not fit the producer's schema"))?;
        let data = batches_to_flight_data(&self.schema, vec![batch])?.pop().context("a batch has a message")?;
        self.unanswered_bytes += data.data_body.len();
        self.unanswered.push_back((data.with_app_metadata(json!({"seq": seq}).to_string()), tag));
        Ok(())
    }

    fn accept(&mut self, answer: &[u8]) -> Result<()> {
        let answer: Answer = serde_json::from_slice(answer).context("cannot read an acknowledgement")?;
        let Answer { seq, time, .. } = self.answered;
        ensure!(answer.seq == seq + 1, "batch {} was answered after batch {seq}", answer.seq);
        ensure!(
            answer.time >= time,
            "batch {} took effect at {}, before batch {seq} at {time}",
            answer.seq,
            answer.time
        );
        let (data, tag) = self.unanswered.pop_front().context("an answer came for no batch")?;
        self.unanswered_bytes -= data.data_body.len();
        self.listener.acknowledged(tag, answer.time);
        // Later streams mean the same columns, whatever is renamed.
        if self.command["names_at"].is_null() {
            self.command["names_at"] = answer.names_at.unwrap_or(answer.time).into();
        }
        for (name, time) in &answer.later_names {
            self.command["later_names"][name] = (*time).into();
        }
        (self.answered, self.progress) = (answer, Instant::now());
        Ok(())
    }
}

/// A dictionary would be a message of its own, which a batch that is sent again on a new stream would lack.
fn without_dictionary(field: &FieldRef) -> FieldRef {
    match field.data_type() {
        DataType::Dictionary(_, values) => Arc::new(field.as_ref().clone().with_data_type(values.as_ref().clone())),
        _ => field.clone(),
    }
}
