//! Producers, readers and subscribers, which outlive any node.
//!
//! A client is a series of sessions, each a task in some node's process that makes the calls which the gateway would. A
//! session ends with its process or at its first refusal. Any other error than a refusal is a broken promise.

mod commits;
mod events;
mod keys;
mod lookups;
mod replaced;
pub mod stacked;
mod staged;
mod subscribers;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::datatypes::Int64Type;
use futures::TryStreamExt;
use node::{Node, Time};
use parking_lot::Mutex;
use sql::{Catalog, Result, Scan, Source, SqlState, Statement};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use self::subscribers::{SUBSCRIBERS, Subscriber};
use crate::context::{self, NodeId, chance, count, draw, ms, pick, up_to};
use crate::history::{self, History, Insert, PASSING_VIEW, PRODUCERS, RELATIONS, Rows, SLICED, TABLES, VIEWS};
use crate::libc_hooks;
use crate::world::World;

/// How long a client takes, at most, to see that its session is over.
const MAX_RECONNECT_TIME: Duration = ms(400);
/// At each look, a client leaves a session that is still running, which goes on beside the new one.
const CHANCE_OF_IMPATIENCE: f64 = 0.01;
const MAX_BATCHES_IN_FLIGHT: usize = 3;
const DISK_FULL: SqlState = SqlState::new(b"53100");
const OUTCOME_UNKNOWN: SqlState = SqlState::new(b"40003");

/// Cheap to clone.
#[derive(Clone)]
pub struct Clients(Arc<Mutex<State>>);

pub struct State {
    pub history: History,
    /// The longest pause between one producer's batches. With none, they only send again what is not acknowledged.
    pub max_pause: Option<Duration>,
    subscribers: Vec<Subscriber>,
    pub has_schema: bool,
    /// Those of [`SLICED`] that this seed has.
    sliced: &'static [&'static str],
    told: keys::Told,
    staged: staged::Told,
    events: events::Told,
    /// Why the node that was to read everything said that it was unavailable.
    pub last_read_refusal: Option<String>,
}

#[derive(Clone, Copy)]
enum Role {
    Producer(usize),
    Inserter,
    Reader,
    Subscriber(usize),
    Administrator,
    Committer,
    KeyedWriter,
    KeyedReader,
    Stager,
    Timekeeper,
    Replacer,
    KeyHolder,
    Rebuilder,
    StackReader,
}

impl Role {
    fn reads_views(self) -> bool {
        matches!(
            self,
            Self::Reader
                | Self::Subscriber(_)
                | Self::KeyedReader
                | Self::Stager
                | Self::Timekeeper
                | Self::StackReader
        )
    }
}

/// Does what a process does only once, such as listing SQL's functions, so that each seed need not.
pub fn warm_up() {
    let create = |catalog: Catalog, text| altered(&catalog, text).ok()?.catalog;
    TABLES.into_iter().chain(VIEWS).try_fold(Catalog::default(), create).expect("the schema is valid");
}

fn altered(catalog: &Catalog, text: &str) -> Result<sql::Altered> {
    catalog.alter(&statement(text)?)
}

fn is_paused(relation: &str, error: &sql::Error) -> bool {
    (SLICED[..2].contains(&relation) || stacked::may_be_paused(relation))
        && error.message == sql::Error::paused(relation).message
}

fn statement(text: &str) -> Result<sql::Alter> {
    let Some(Statement::Alter(statement)) = sql::parse(text)?.pop() else { unreachable!("{text} defines something") };
    Ok(statement)
}

impl Clients {
    pub fn start(world: &mut World, max_pause: Duration) -> Self {
        let clients = Self(Arc::new(Mutex::new(State {
            history: History::default(),
            max_pause: Some(max_pause),
            subscribers: Subscriber::draw_all(),
            has_schema: false,
            sliced: if chance(0.25) { &SLICED } else { &[] },
            told: keys::Told::default(),
            staged: staged::Told::default(),
            events: events::Told::default(),
            last_read_refusal: None,
        })));
        let numbered = (0..PRODUCERS).map(Role::Producer).chain((0..SUBSCRIBERS).map(Role::Subscriber));
        for role in numbered.chain([Role::Inserter, Role::Reader, Role::Administrator]) {
            clients.clone().keep_connected(world, role, None);
        }
        if std::env::var_os("SIMULATION_COMMITS").is_some() {
            (0..2).for_each(|_| clients.clone().keep_connected(world, Role::Committer, None));
        }
        if std::env::var_os("SIMULATION_STAGED").is_some() {
            (0..3).for_each(|_| clients.clone().keep_connected(world, Role::Stager, None));
        }
        if std::env::var_os("SIMULATION_EVENTS").is_some() {
            (0..5).for_each(|_| clients.clone().keep_connected(world, Role::Timekeeper, None));
        }
        if std::env::var_os("SIMULATION_REPLACED").is_some() {
            for role in [Role::Replacer, Role::Replacer, Role::KeyHolder, Role::KeyHolder, Role::KeyHolder] {
                clients.clone().keep_connected(world, role, None);
            }
        }
        if std::env::var_os("SIMULATION_KEYS").is_some() {
            (0..4).for_each(|_| clients.clone().keep_connected(world, Role::KeyedWriter, None));
        }
        if std::env::var_os("SIMULATION_LOOKUPS").is_some() {
            (0..3).for_each(|_| clients.clone().keep_connected(world, Role::KeyedReader, None));
        }
        if stacked::is_on() {
            for role in [Role::Rebuilder, Role::StackReader, Role::StackReader] {
                clients.clone().keep_connected(world, role, None);
            }
        }
        clients
    }

    pub fn state(&self) -> parking_lot::MutexGuard<'_, State> {
        self.0.lock()
    }

    /// Records what a node has answered, unless it died before it could.
    fn record(&self, change: impl FnOnce(&mut State)) {
        if context::is_alive() {
            change(&mut self.state());
        }
    }

    fn keep_connected(self, world: &mut World, role: Role, mut session: Option<JoinHandle<()>>) {
        let nodes = world.running_nodes();
        let is_wanted = self.state().has_schema || matches!(role, Role::Administrator);
        let is_over = session.as_ref().is_none_or(JoinHandle::is_finished) || chance(CHANCE_OF_IMPATIENCE);
        if is_wanted && is_over && !nodes.is_empty() {
            let clients = self.clone();
            session = Some(world.spawn(pick(&nodes), async move |node| {
                let outcome = match role {
                    Role::Producer(producer) => clients.produce(&node, producer).await,
                    Role::Inserter => clients.insert(&node).await,
                    Role::Reader => clients.read_any(&node).await,
                    Role::Subscriber(number) => clients.subscribe(&node, number).await,
                    Role::Administrator => clients.administer(&node).await,
                    Role::Committer => clients.commit(&node).await,
                    Role::Stager => clients.stage_or_check(&node).await,
                    Role::Timekeeper => clients.use_event_time(&node).await,
                    Role::Replacer => clients.replace_large_rows(&node).await,
                    Role::KeyHolder => clients.hold_a_key(&node).await,
                    Role::Rebuilder => clients.build_again(&node).await,
                    Role::StackReader => clients.read_stacked(&node).await,
                    Role::KeyedWriter => clients.write_by_key(&node).await,
                    Role::KeyedReader => clients.look_up(&node).await,
                };
                outcome.unwrap_or_else(|error| check_refusal(role, error));
            }));
        }
        world.after(up_to(MAX_RECONNECT_TIME), move |world| self.keep_connected(world, role, session));
    }

    /// Creates what is missing, and then now and again creates or drops the passing view.
    async fn administer(&self, node: &Node) -> Result<()> {
        let sliced = self.state().sliced;
        if !self.state().has_schema {
            let view = |(customer, name)| {
                format!("CREATE MATERIALIZED VIEW {name} AS SELECT amount FROM orders WHERE customer = {customer}")
            };
            let views = Vec::from_iter(sliced.iter().enumerate().map(view));
            let lasting = RELATIONS.into_iter().zip(TABLES.into_iter().chain(VIEWS));
            let lasting = lasting.chain(stacked::VIEWS.into_iter().filter(|_| stacked::is_on()));
            for (name, text) in lasting.chain(sliced.iter().copied().zip(views.iter().map(String::as_str))) {
                let nothing = || sql::Altered { catalog: None, created: None, notices: Vec::new() };
                node.alter(|it| if it.relation(name).is_ok() { Ok(nothing()) } else { altered(it, text) }).await?;
            }
            self.record(|state| state.has_schema = true);
        }
        for _ in 0..sliced.len().min(4) {
            sleep(up_to(ms(2_000))).await;
            if self.state().max_pause.is_some() {
                let text = format!("ALTER MATERIALIZED VIEW {} {}", pick(&SLICED[..2]), pick(&["PAUSE", "RESUME"]));
                node.alter(|it| altered(it, &text)).await?;
                count("views paused or resumed", 1);
            }
        }
        sleep(up_to(ms(20_000))).await;
        if self.state().max_pause.is_some() {
            let exists = |catalog: &Catalog| catalog.relation("placed").is_ok();
            node.alter(|it| altered(it, if exists(it) { "DROP MATERIALIZED VIEW placed" } else { PASSING_VIEW }))
                .await?;
            count("views created or dropped", 1);
        }
        Ok(())
    }

    async fn produce(&self, node: &Node, producer: usize) -> Result<()> {
        if self.state().is_done(producer) {
            return Ok(());
        }
        let table = node.catalog().await?.table(history::table_of(producer))?.clone();
        let mut stream = node.producer(&format!("p{producer}"), Arc::new(|_| Ok(()))).await?;
        // Some of what was acknowledged is sent again, and must be recognised.
        let mut position = self.state().history.acknowledged(producer).saturating_sub(draw(0..3));
        let mut receipts = VecDeque::new();
        loop {
            for _ in 0..draw(1..=MAX_BATCHES_IN_FLIGHT) {
                let updates = {
                    let mut state = self.state();
                    if state.max_pause.is_none() && position == state.history.batches(producer) {
                        break;
                    }
                    state.history.batch(producer, position)
                };
                let batch = table.check(&record_batch(&table.signed_schema(), &updates))?;
                receipts.push_back((position, stream.send(position as u64 + 1, &table, batch).await?));
                position += 1;
            }
            while let Some((position, receipt)) = receipts.pop_front() {
                let ack = receipt.await?;
                count("duplicates recognised", ack.duplicate.into());
                self.record(|state| state.history.acknowledge(producer, position, ack.time));
            }
            let max_pause = self.state().max_pause;
            match max_pause {
                Some(max_pause) => sleep(up_to(max_pause)).await,
                None if position == self.state().history.batches(producer) => return Ok(()),
                None => {}
            }
        }
    }

    /// Inserts a row as a statement does, which can't be sent again.
    async fn insert(&self, node: &Node) -> Result<()> {
        let Some(max_pause) = self.state().max_pause else { return Ok(()) };
        sleep(up_to(max_pause)).await;
        let table = node.catalog().await?.table("notes")?.clone();
        let id = self.state().history.begin_insert();
        let batch = table.check(&record_batch(&table.signed_schema(), &[(vec![id], 1)]))?;
        let written = node.write(vec![(table, batch)], None, Arc::new(|_| Ok(()))).await;
        let outcome = match &written {
            Ok(time) => Insert::Applied(*time),
            Err(error) if error.sqlstate == OUTCOME_UNKNOWN => Insert::Unknown,
            Err(_) => Insert::Refused,
        };
        self.record(|state| state.history.end_insert(id, outcome));
        written.map(drop)
    }

    async fn read_any(&self, node: &Node) -> Result<()> {
        sleep(up_to(ms(1000))).await;
        let latest = self.state().history.latest;
        let past = Time(latest.0.saturating_sub(draw(0..4000)));
        let sliced = self.state().sliced;
        let relation = if !sliced.is_empty() && chance(0.5) { pick(sliced) } else { pick(&RELATIONS) };
        let as_of = chance(0.2).then_some(past);
        match self.read(node, relation, as_of).await {
            Err(error) if error.sqlstate == SqlState::UNDEFINED_TABLE && relation == "placed" => Ok(()),
            Err(error) if is_paused(relation, &error) => Ok(()),
            outcome => outcome,
        }
    }

    async fn read(&self, node: &Node, relation: &'static str, as_of: Option<Time>) -> Result<()> {
        let known = self.state().history.latest;
        let reading = node.read(as_of).await?;
        let time = reading.time();
        assert!(as_of.is_some() || time >= known, "a read is at {time}, though {known} was complete before it began");
        let named = reading.catalog().relation(relation)?;
        reading.catalog().check_existed(std::slice::from_ref(named), time)?;
        let rows = match reading.scan(Arc::new(Scan::everything(named)?)).try_collect::<Vec<_>>().await {
            Err(error) if error.sqlstate == SqlState::DIVISION_BY_ZERO => stacked::failure(),
            batches => each_once(&batches?),
        };
        self.record(|state| state.history.answer(time, relation, rows));
        Ok(())
    }

    /// Reads every lasting relation through `node`. It is for a cluster without faults, so the caller must account
    /// for a [refusal](State::last_read_refusal).
    pub fn read_everything(&self, world: &mut World, node: NodeId) -> JoinHandle<()> {
        let clients = self.clone();
        world.spawn(node, async move |node| {
            for relation in
                RELATIONS.into_iter().chain(SLICED).filter(|name| node.known_catalog().relation(name).is_ok())
            {
                match clients.read(&node, relation, None).await {
                    Err(error) if error.sqlstate == SqlState::UNDEFINED_TABLE && relation == "placed" => {}
                    Err(error) if is_paused(relation, &error) => {}
                    Err(error) if error.sqlstate == node::UNAVAILABLE => {
                        return clients.state().last_read_refusal =
                            Some(format!("{relation} can't be read at the end: {error}"));
                    }
                    outcome => outcome.unwrap_or_else(|error| panic!("{relation} can't be read at the end: {error}")),
                }
            }
            count("seeds that end with a hot key", (!node.status().await.hot_keys.is_empty()).into());
        })
    }

    /// Ends once the workers store at most three times the live rows of `orders`. Producers must have stopped.
    pub fn await_compaction(&self, world: &mut World, node: NodeId) -> JoinHandle<()> {
        let live_rows = self.state().history.live_orders() as u64;
        world.spawn(node, async move |node| {
            loop {
                let workers = node.status().await.nodes.into_iter().flat_map(|node| node.workers);
                let parts = workers.flat_map(|worker| worker.arrangements);
                let orders = parts.filter(|part| part.relation.as_deref() == Some("orders"));
                if (live_rows..=3 * live_rows).contains(&orders.map(|part| part.stored_updates).sum()) {
                    return count("compactions awaited", 1);
                }
                sleep(ms(1000)).await;
            }
        })
    }
}

impl State {
    pub fn have_subscribers_reached(&self, time: Time) -> bool {
        self.subscribers.iter().all(|subscriber| subscriber.has.as_ref().is_some_and(|(has, _)| *has >= time))
    }

    /// Whether a producer has stopped, with every batch acknowledged.
    pub fn is_done(&self, producer: usize) -> bool {
        self.max_pause.is_none() && self.history.acknowledged(producer) == self.history.batches(producer)
    }
}

fn check_refusal(role: Role, error: sql::Error) {
    let refusals =
        [node::UNAVAILABLE, node::SUPERSEDED, node::OUT_OF_RANGE, OUTCOME_UNKNOWN, SqlState::OUT_OF_MEMORY, DISK_FULL];
    // Where each step seems to take milliseconds, any view is costly, and so is emptied when it is too far behind.
    let has_fallen_behind = error.sqlstate == SqlState::new(b"55000") && error.message.contains("can't keep up");
    if has_fallen_behind && role.reads_views() && libc_hooks::cpu_time_a_reading() >= ms(1) {
        return count("refusals by costly views", 1);
    }
    assert!(refusals.contains(&error.sqlstate) || !context::is_alive(), "a client was told: {error:?}");
    tracing::debug!(%error, "a client is refused");
    count("refusals", 1);
}

fn record_batch(schema: &arrow::datatypes::SchemaRef, updates: &[(Vec<i64>, i64)]) -> RecordBatch {
    let column = |index: usize| -> ArrayRef {
        Arc::new(Int64Array::from_iter_values(updates.iter().map(|(row, diff)| *row.get(index).unwrap_or(diff))))
    };
    RecordBatch::try_new(schema.clone(), (0..schema.fields().len()).map(column).collect()).expect("all are BIGINT")
}

/// The rows of one answer, which must each come once and with a count that is not zero.
fn each_once(batches: &[RecordBatch]) -> Rows {
    let mut rows = Rows::new();
    for batch in batches {
        for index in 0..batch.num_rows() {
            let value = |column: &ArrayRef| column.as_primitive::<Int64Type>().value(index);
            let mut row = Vec::from_iter(batch.columns().iter().map(value));
            let diff = row.pop().expect("the last column is the count");
            assert!(diff != 0 && !rows.contains_key(&row), "an answer has {row:?} twice, or with a count of zero");
            rows.insert(row, diff);
        }
    }
    rows
}
