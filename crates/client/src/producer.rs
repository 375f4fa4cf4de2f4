//! A producer that outlives any node.
//!
//! Each batch is numbered once and kept until it is answered. When a stream fails, the unanswered
//! batches go to another node under the same numbers, so each takes effect exactly once.

use std::collections::VecDeque;

use anyhow::{Context, Result, anyhow, ensure};
use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow::ipc::writer::IpcWriteOptions;
use arrow_flight::utils::batches_to_flight_data;
use arrow_flight::{FlightData, FlightDescriptor, SchemaAsIpc};
use serde::Deserialize;
use serde_json::json;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_stream::wrappers::ReceiverStream;

use super::{Client, Failure, PATIENCE, SILENCE};

/// A node recognises a producer's last 1,024 batches.
const MOST_UNANSWERED_BATCHES: usize = 1_000;
const MOST_UNANSWERED_BYTES: usize = 64 << 20;

/// Hears what becomes of a producer's batches, each of which carries a `Tag`.
pub trait Acknowledgements {
    type Tag;

    /// The batch took effect at `time`. Batches are acknowledged in order, once each.
    fn acknowledged(&mut self, tag: Self::Tag, time: u64);

    fn interrupted(&mut self, failure: &Failure);
}

#[derive(Deserialize)]
struct Answer {
    seq: u64,
    time: u64,
}

pub struct Producer<A: Acknowledgements> {
    client: Client,
    name: String,
    opening: FlightData,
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
        let descriptor = FlightDescriptor::new_cmd(json!({"table": table, "producer": name}).to_string());
        let opening = FlightData::from(SchemaAsIpc::new(schema, &IpcWriteOptions::default()));
        Self {
            client,
            name,
            opening: opening.with_descriptor(descriptor),
            listener,
            answered: Answer { seq: 0, time: 0 },
            unanswered: VecDeque::new(),
            unanswered_bytes: 0,
            progress: Instant::now(),
        }
    }

    /// Goes on from an earlier run, whose batches up to number `seq` are saved. See [`Client::last_saved`].
    pub fn after(self, seq: u64) -> Self {
        Self { answered: Answer { seq, time: 0 }, ..self }
    }

    /// Sends what comes from `input`, taking it only as fast as the cluster does, until `input`
    /// is closed and all is answered.
    pub async fn run(mut self, mut input: mpsc::Receiver<(RecordBatch, A::Tag)>) -> Result<()> {
        loop {
            match self.stream(&mut input).await {
                Ok(()) => return Ok(()),
                Err(failure @ (Failure::Refused(_) | Failure::Broken(_))) if self.progress.elapsed() < PATIENCE => {
                    self.listener.interrupted(&failure);
                    self.client.move_on().await;
                }
                Err(failure) => return Err(failure).context(format!("producer {} gave up", self.name)),
            }
        }
    }

    async fn stream(&mut self, input: &mut mpsc::Receiver<(RecordBatch, A::Tag)>) -> Result<(), Failure> {
        let (outgoing, messages) = mpsc::channel(1);
        outgoing.try_send(self.opening.clone()).expect("a new channel has room");
        let mut flight = self.client.flight().await?;
        let request = self.client.request(ReceiverStream::new(messages));
        let mut answers = timeout(SILENCE, flight.do_put(request)).await??.into_inner();
        let opened = Instant::now();
        let (mut sent, mut more) = (0, true);
        while more || !self.unanswered.is_empty() {
            let room = self.unanswered.len() < MOST_UNANSWERED_BATCHES && self.unanswered_bytes < MOST_UNANSWERED_BYTES;
            tokio::select! {
                answer = answers.message() => {
                    let answer = answer?.ok_or_else(|| Failure::Broken("a node ended a producer's stream".to_owned()))?;
                    sent = usize::checked_sub(sent, 1).ok_or_else(|| anyhow!("an answer came for no batch"))?;
                    self.accept(&answer.app_metadata)?;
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
                () = sleep_until(self.progress.max(opened) + SILENCE), if !self.unanswered.is_empty() => {
                    return Err(Failure::Broken("a node stopped answering a producer".to_owned()));
                }
            }
            if self.unanswered.is_empty() {
                self.progress = Instant::now();
            }
        }
        Ok(())
    }

    fn number(&mut self, batch: RecordBatch, tag: A::Tag) -> Result<()> {
        if self.unanswered.is_empty() {
            self.progress = Instant::now();
        }
        let seq = self.answered.seq + self.unanswered.len() as u64 + 1;
        let data = batches_to_flight_data(&batch.schema(), vec![batch])?.pop().context("a batch has a message")?;
        self.unanswered_bytes += data.data_body.len();
        self.unanswered.push_back((data.with_app_metadata(json!({"seq": seq}).to_string()), tag));
        Ok(())
    }

    fn accept(&mut self, answer: &[u8]) -> Result<()> {
        let answer: Answer = serde_json::from_slice(answer).context("cannot read an acknowledgement")?;
        let Answer { seq, time } = self.answered;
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
        (self.answered, self.progress) = (answer, Instant::now());
        Ok(())
    }
}
