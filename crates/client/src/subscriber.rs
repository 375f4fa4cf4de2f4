//! A subscription that outlives any node.
//!
//! Only complete times count. When a stream fails, whatever came after the last one is dropped,
//! and the subscription resumes by that time's token on another node. That tells the node which cluster it is
//! of, and what the query meant.

use std::convert::Infallible;

use anyhow::{Context, Result, anyhow};
use arrow::array::RecordBatch;
use arrow_flight::decode::DecodedPayload;
use futures::TryStreamExt;
use serde::Deserialize;
use serde_json::json;
use tokio::time::{Instant, timeout};

use super::evictions::unless;
use super::{Client, Failure, SILENCE, TIME_LIMIT};

/// Accumulates a subscription's changes.
pub trait Changes {
    /// Adds rows, with their `_diff`, to the time that is under way.
    fn add(&mut self, rows: &RecordBatch) -> Result<()>;

    fn complete(&mut self, time: u64) -> Result<()>;

    /// Forgets the time that was under way. After [`Failure::Expired`], forgets all: a snapshot follows.
    fn interrupted(&mut self, failure: &Failure);
}

#[derive(Deserialize)]
struct Label {
    time: u64,
    /// Only a time's last batch has one.
    token: Option<String>,
    #[serde(default)]
    crowded: bool,
}

struct Subscription<C> {
    client: Client,
    query: String,
    changes: C,
    /// The last complete time.
    held: u64,
    needs_snapshot: bool,
    /// The query of the last snapshot, and the last token.
    ticket: serde_json::Value,
    /// Those of the first batch, in SQL. In a later snapshot, a `*` would take in any that have been added since.
    columns: Option<String>,
    progress: Instant,
}

/// Follows `query`, from a snapshot on. Returns only if that proves impossible, or the stream is wrong.
pub async fn subscribe(client: Client, query: String, changes: impl Changes) -> Result<Infallible> {
    let mut subscription = Subscription {
        client,
        query,
        changes,
        held: 0,
        needs_snapshot: true,
        ticket: json!({}),
        columns: None,
        progress: Instant::now(),
    };
    loop {
        let Err(failure) = subscription.stream().await else { continue };
        if matches!(failure, Failure::Fatal(_)) || subscription.progress.elapsed() > TIME_LIMIT {
            return Err(failure).context(format!("the subscriber to `{}` gave up", subscription.query));
        }
        subscription.needs_snapshot |= matches!(failure, Failure::Expired(_));
        subscription.changes.interrupted(&failure);
        subscription.client.move_on().await;
    }
}

impl<C: Changes> Subscription<C> {
    /// Succeeds if the client has chosen a better node.
    async fn stream(&mut self) -> Result<(), Failure> {
        if self.needs_snapshot {
            let query = self.query.trim_end().trim_end_matches(';');
            let same_columns =
                self.columns.as_ref().map(|columns| format!("SELECT {columns} FROM ({query}\n) AS followed"));
            self.ticket = json!({"subscribe": same_columns.as_ref().unwrap_or(&self.query)});
        }
        let ticket = self.ticket.clone();
        let mut messages = unless(self.client.until_evicted(Instant::now()), self.client.get(ticket)).await?;
        loop {
            let next = async { Ok(timeout(SILENCE, messages.try_next()).await??) };
            let Some(message) = unless(self.client.until_evicted(Instant::now()), next).await? else { break };
            let DecodedPayload::RecordBatch(rows) = &message.payload else { continue };
            let Label { time, token, crowded } =
                serde_json::from_slice(&message.app_metadata()).context("cannot read a batch's time")?;
            if time < self.held || (time == self.held && !self.needs_snapshot) {
                return Err(anyhow!("time {time} came after time {} was complete", self.held).into());
            }
            if self.columns.is_none() && self.query.contains('*') {
                self.columns = column_list(rows);
            }
            self.changes.add(rows)?;
            if let Some(token) = token {
                self.changes.complete(time)?;
                self.ticket["after"] = token.into();
                (self.held, self.needs_snapshot, self.progress) = (time, false, Instant::now());
                if crowded && self.client.leave_crowded_node() {
                    return Ok(());
                }
            }
        }
        Err(Failure::Broken("a node ended a subscription".to_owned()))
    }
}

/// The columns of `rows` but for their counts, unless there are none or two have one name.
fn column_list(rows: &RecordBatch) -> Option<String> {
    let (_, fields) = rows.schema_ref().fields().split_last()?;
    let names = Vec::from_iter(fields.iter().map(|field| format!("\"{}\"", field.name().replace('"', "\"\""))));
    (!names.is_empty() && std::collections::BTreeSet::from_iter(&names).len() == names.len()).then(|| names.join(", "))
}
