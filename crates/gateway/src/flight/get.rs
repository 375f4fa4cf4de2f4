//! `DoGet`: a query's rows at one time, or a subscription's changes.
//!
//! An answer that is cut short, for whatever reason, ends in an error.

use std::sync::Arc;

use arrow_flight::FlightData;
use datafusion::common::ScalarValue;
use futures::future::OptionFuture;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryFutureExt};
use node::{Contact, ReadPoint, Start, Time};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::Value;
use session::access::Caller;
use session::replaced::{self, READ_ATTEMPTS};
use session::subscription::{self, Subscription};
use session::{Frontend, timed_out};
use sql::budget::Budget;
use sql::{
    Catalog, Prepared, ReadOrigin, Result, ResumePoint, RowStream, Source, SqlState, Statement, SubscribeOptions,
};
use tokio::sync::mpsc;

use super::flight_sql::types;
use super::ipc::Encoder;
use super::{from_json, invalid};

/// A subscription's rows are charged where they are read, so a subscriber that has begun is refused no memory here.
const UNCHARGED_BYTES: usize = isize::MAX as usize / 4;

/// A misspelt time must not pass for none.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Ticket {
    sql: Option<String>,
    as_of: Option<u64>,
    subscribe: Option<String>,
    /// A token, or a time.
    after: Option<Value>,
    /// What a token has before its time.
    origin: Option<String>,
    trust_time: Option<bool>,
    snapshot: Option<bool>,
    merge: Option<bool>,
}

pub fn answer(
    frontend: Arc<Frontend>,
    caller: Caller,
    contact: Contact,
    ticket: &[u8],
) -> Result<BoxStream<'static, Result<FlightData>>> {
    match from_json("the ticket", ticket)? {
        Ticket {
            sql: Some(text),
            as_of,
            subscribe: None,
            after: None,
            origin: None,
            trust_time: None,
            merge: None,
            ..
        } => Ok(query(frontend, caller, text, Vec::new(), as_of.map(Time)).boxed()),
        Ticket { subscribe: Some(text), after, origin, trust_time, snapshot, merge, sql: None, as_of: None } => {
            let point = after.map(|after| resume_point(&after, origin.as_deref())).transpose()?;
            let fresh = if snapshot == Some(false) { Start::Now } else { Start::Snapshot };
            let (start, origin) = point.map_or((fresh, None), |point| (Start::After(point.time), point.origin));
            let options =
                SubscribeOptions { merge: merge == Some(true), token: true, trust_time: trust_time == Some(true) };
            let changes = subscription(frontend, caller, contact, text, start, origin, options);
            Ok(node::streamed_request(changes).boxed())
        }
        _ => Err(invalid(
            r#"a ticket has "sql" and perhaps "as_of", or "subscribe" and perhaps "after", "origin", "trust_time", "snapshot" or "merge""#,
        )),
    }
}

fn resume_point(after: &Value, origin: Option<&str>) -> Result<ResumePoint> {
    let after = after.as_str().map_or_else(|| after.to_string(), str::to_owned);
    ResumePoint::parse(&origin.map_or_else(|| after.clone(), |origin| format!("{origin}-{after}")))
}

pub fn query(
    frontend: Arc<Frontend>,
    caller: Caller,
    text: String,
    parameters: Vec<ScalarValue>,
    as_of: Option<Time>,
) -> impl Stream<Item = Result<FlightData>> {
    let (sender, mut messages) = mpsc::channel(1);
    let task = frontend.clone().spawn_sql(async move {
        let limit = frontend.query_time;
        let sending = node::request(send_rows(&frontend, &caller, &text, &parameters, as_of, sender));
        tokio::time::timeout(limit, sending).await.map_err(|_| timed_out(limit))?
    });
    async_stream::try_stream! {
        while let Some(message) = messages.recv().await {
            yield message;
        }
        task.await?;
    }
}

async fn send_rows(
    frontend: &Frontend,
    caller: &Caller,
    text: &str,
    parameters: &[ScalarValue],
    as_of: Option<Time>,
    sender: mpsc::Sender<FlightData>,
) -> Result<()> {
    let _memory = frontend.memory_for(text)?;
    let query = only_select(text)?;
    let as_of = match (as_of, query.as_of.map(|moment| moment.time(parameters)).transpose()?) {
        (Some(ticket), Some(query)) if ticket != query => return Err(invalid("as_of and AS OF name different times")),
        (ticket, query) => ticket.or(query),
    };
    let query = OneOff { frontend, caller, statement: Statement::Query(query), parameters, plan: Mutex::default() };
    let (prepared, time, mut rows) = match OptionFuture::from(as_of.is_none().then(|| query.look_up())).await.flatten()
    {
        Some(answer) => answer,
        None => Box::pin(query.read(as_of)).await?,
    };
    let token = ReadOrigin { is_query: true, ..frontend.origin(time) }.token(time);
    let metadata = [("time".to_owned(), time.0.to_string()), ("token".to_owned(), token)].into();

    let (mut encoder, schema) = Encoder::new(&prepared.schema().as_ref().clone().with_metadata(metadata));
    sender.send(schema).await.ok();
    while let Some(batch) = rows.next().await.transpose()? {
        frontend.access.require(caller, prepared.need())?;
        if batch.num_rows() > 0 {
            node::paced_by_client();
        }
        for message in encoder.encode(&batch, |_| String::new())? {
            sender.send(message).await.ok();
        }
    }
    Ok(())
}

/// A query that is run once.
struct OneOff<'a> {
    frontend: &'a Frontend,
    caller: &'a Caller,
    statement: Statement,
    parameters: &'a [ScalarValue],
    /// The last one, with the catalog that it is for.
    plan: Mutex<Option<(Arc<Catalog>, Plan)>>,
}

type Plan = Result<Arc<Prepared>>;
/// A plan, the time that it reads, and its rows.
type Answer = (Arc<Prepared>, Time, RowStream);

impl OneOff<'_> {
    /// It checks the caller's rights too.
    fn plan(&self, catalog: &Arc<Catalog>) -> Plan {
        let known = self.plan.lock().take().filter(|(planned, _)| Arc::ptr_eq(planned, catalog));
        let prepare = || {
            let plan = self.frontend.session.prepare(catalog, &self.statement, &types(self.parameters))?;
            plan.for_arrow(self.parameters).map(Arc::new)
        };
        let plan = known.map_or_else(prepare, |(_, plan)| plan);
        *self.plan.lock() = Some((catalog.clone(), plan.clone()));
        plan.and_then(|plan| self.frontend.access.require(self.caller, plan.need()).map(|()| plan))
    }

    /// By the short path for lookups, if it is one.
    async fn look_up(&self) -> Option<Answer> {
        let node = &self.frontend.node;
        self.plan(&node.known_catalog()).ok().filter(|plan| plan.may_be_lookup())?;
        let lookup =
            |point: &ReadPoint| self.plan(&point.catalog).ok()?.lookup(self.parameters, point.time, point.time);
        let (rows, time) = node.look_up(lookup).await?;
        let (_, plan) = self.plan.lock().take()?;
        Some((plan.ok()?, time, futures::stream::iter((rows.num_rows() > 0).then_some(Ok(rows))).boxed()))
    }

    async fn read(&self, as_of: Option<Time>) -> Result<Answer> {
        let mut attempt = 1;
        loop {
            let reading = self.frontend.node.read(as_of).await?;
            let plan = match as_of {
                Some(time) => reading.catalog().prepare_as_of(time, |catalog| self.plan(catalog))?,
                None => self.plan(reading.catalog())?,
            };
            let time = reading.time();
            let rows = replaced::answer(&self.frontend.node, &plan, Some(reading), self.parameters);
            match rows.and_then(replaced::begun).await {
                Err(error) if error.sqlstate == SqlState::SERIALIZATION_FAILURE && attempt < READ_ATTEMPTS => {
                    attempt += 1
                }
                rows => return Ok((plan, time, rows?)),
            }
        }
    }
}

fn subscription(
    frontend: Arc<Frontend>,
    caller: Caller,
    contact: Contact,
    text: String,
    start: Start,
    origin: Option<ReadOrigin>,
    options: SubscribeOptions,
) -> impl Stream<Item = Result<FlightData>> {
    async_stream::try_stream! {
        let _memory = frontend.memory_for(&text)?;
        let sql::Query { query, as_of: None } = frontend.spawn_sql(async move { only_select(&text) }).await? else {
            Err(invalid(r#"a subscription starts "after" a time, and not AS OF one"#))?;
            return;
        };
        let node = frontend.node.clone();
        let request = subscription::Request {
            session: frontend.session.clone(),
            frontend,
            caller,
            query: sql::Subscribe { query, after: None, options },
            parameter_types: Vec::new(),
            parameters: Vec::new(),
            is_for_arrow: true,
            start,
            origin,
            contact,
        };
        // A long query is compiled and encoded again as it begins, fetches or meets an `ALTER`. That must give way, as on the
        // Postgres port, or a few such subscribers would silence the node.
        let Subscription { schema, origin, mut changes, .. } = Budget::default().govern(request.subscribe()).await?;
        let budget = Budget::default().prepaid(UNCHARGED_BYTES);
        let metadata = [("origin".to_owned(), origin.to_string())].into();
        let (mut encoder, schema) = Encoder::new(&schema.as_ref().clone().with_metadata(metadata));
        yield schema;
        while let Some(change) = budget.clone().govern(changes.next()).await.transpose()? {
            let (time, crowding) = (change.time, super::crowding(&node));
            let metadata = |last| match change.complete && last {
                true => format!(r#"{{"time": {}, "complete": true, "token": "{}"{crowding}}}"#, time.0, origin.token(time)),
                false => format!(r#"{{"time": {}, "complete": false}}"#, time.0),
            };
            for message in encoder.encode(&change.rows, metadata)? {
                yield message;
            }
        }
    }
}

fn only_select(text: &str) -> Result<sql::Query> {
    match <[Statement; 1]>::try_from(sql::parse(text)?) {
        Ok([Statement::Query(query)]) => Ok(query),
        _ => Err(invalid("a ticket holds one SELECT; other statements go to the Postgres port")),
    }
}
