//! One client's conversation, in the simple protocol and the extended one.
//!
//! As in PostgreSQL, statements outside `BEGIN` form an implicit transaction that ends with their query or at the next
//! `Sync`. A write's tag is held back until that commit if nothing comes between them.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::common::ScalarValue;
use datafusion::execution::memory_pool::MemoryReservation;
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{BindComplete, CloseComplete, ParseComplete, PortalSuspended};
use pgwire::messages::response::{CommandComplete, EmptyQueryResponse, ReadyForQuery, TransactionStatus};
use pgwire::messages::startup::ParameterStatus;
use session::Frontend;
use session::access::Caller;
use session::activity::{self, Signal, State};
use session::temporary::TemporarySchema;
use session::transaction::{Transaction, must_be_alone};
use sql::{Error, Result, SqlState};

use super::execute::Outcome;
use super::interrupt::Interrupt;
use super::long_insert;
use super::lookup::{RecentLookups, Signature, Template};
use super::rows::{Layout, Rows, describe};
use super::settings::{Meaning, Settings};
use super::statement::Parsed;
use super::value::decoding_bytes;
use super::wire::{Bind, Formats, Frame, Request, Subject, Wire, utf8, violation};

const APPLICATION: &str = "application_name";

const MAX_STATEMENTS: usize = 10_000;
const MAX_PORTALS: usize = 256;
/// How much a connection's named statements may take before they count against the memory for queries.
const FREE_KEPT_BYTES: usize = 256 << 10;
/// About what a suspended query keeps in small pieces. Each portal but a connection's first two is charged that.
const PORTAL_BYTES: usize = 256 << 10;
const FREE_PORTALS: usize = 2;
/// Likewise for the unnamed portal's parameters, so that small statements work however full the node is.
const FREE_PARAMETER_BYTES: usize = 256 << 10;

const NO_SUCH_STATEMENT: SqlState = SqlState::new(b"26000");
const NO_SUCH_PORTAL: SqlState = SqlState::new(b"34000");
const IDLE_IN_TRANSACTION: SqlState = SqlState::new(b"25P03");
const IDLE_SESSION: SqlState = SqlState::new(b"57P05");
const DUPLICATE_CURSOR: SqlState = SqlState::new(b"42P03");
const DUPLICATE_STATEMENT: SqlState = SqlState::new(b"42P05");

pub struct Connection {
    pub frontend: Arc<Frontend>,
    pub caller: Caller,
    pub wire: Wire,
    pub settings: Settings,
    /// In the zone that the settings had when the statement began.
    pub session: sql::Session,
    pub interrupt: Interrupt,
    /// In `pg_stat_activity`.
    pub entry: activity::Entry,
    pub transaction: Transaction,
    pub statements: HashMap<String, Arc<Parsed>>,
    /// Cursors are portals too.
    pub portals: HashMap<String, Portal>,
    /// That of a portal whose statement is being started, if the settings have changed since its `Bind`.
    starting_portal: Option<Meaning<String>>,
    pub recent_lookups: RecentLookups,
    /// Whether the latest statement is an `INSERT` that leaves the check of its keys to the next.
    pub is_in_batch: bool,
    pub temporary: Option<TemporarySchema>,
}

pub struct Portal {
    pub parsed: Arc<Parsed>,
    pub parameters: Vec<ScalarValue>,
    pub formats: Formats,
    pub progress: Progress,
    /// How many savepoints the transaction had made when this was opened. Rolling back to one of those closes it.
    pub savepoints_made: u64,
    /// What the parameters take, if that is much, or the portal has a name and so outlasts the next.
    pub _memory: Option<MemoryReservation>,
}

pub enum Progress {
    Bound(Meaning<String>),
    Suspended(Rows),
    Finished,
}

impl Connection {
    pub fn new(frontend: Arc<Frontend>, caller: Caller, wire: Wire, settings: Settings) -> Self {
        let (guest, (cancel, cancelled)) = (wire.guest(), tokio::sync::watch::channel(()));
        let interrupt = Interrupt::new(cancelled);
        let entry = frontend.activity.register(&caller.name, guest.client, move |signal| {
            if signal == Signal::Terminate {
                guest.terminate();
            }
            cancel.send_replace(());
        });
        entry.set_application(settings.chosen(APPLICATION).unwrap_or_default());
        let transaction = Transaction::new(&frontend, caller.clone()).while_wanted(interrupt.is_wanted());
        let (statements, portals) = (HashMap::new(), HashMap::new());
        let session = transaction.session();
        let recent_lookups = RecentLookups::default();
        Self {
            frontend,
            caller,
            wire,
            settings,
            session,
            interrupt,
            entry,
            transaction,
            statements,
            portals,
            starting_portal: None,
            recent_lookups,
            is_in_batch: false,
            temporary: None,
        }
    }

    /// Returns when the client says goodbye, or with what ended the connection.
    pub async fn run(&mut self) -> Result<()> {
        let guest = self.wire.guest();
        self.interrupt.budget(move || guest.has_left()).govern(self.converse()).await
    }

    async fn converse(&mut self) -> Result<()> {
        self.put_ready();
        let (mut idle, mut skipping) = (true, false);
        loop {
            let mut frame = if idle { self.frame_after_idling().await? } else { self.wire.frame().await? };
            if std::mem::take(&mut idle) {
                self.begin_request();
                frame = self.answer_lookups(frame).await?;
            }
            // A pipeline's client sends more without a `Sync`, and may have heard from others meanwhile.
            if std::mem::take(&mut self.wire.has_received) {
                self.transaction.begin_request();
            }
            let ends_exchange = matches!(frame.tag, b'Q' | b'S');
            if skipping && !matches!(frame.tag, b'S' | b'X') {
                continue;
            }
            let outcome = match frame.decode() {
                Ok(Request::Terminate) => return Ok(()),
                Ok(request) => self.answer(request).await,
                Err(error) => Err(error),
            };
            self.wire.end_turn();
            if let Err(error) = outcome {
                if self.wire.is_ended_by(&error) {
                    return Err(error);
                }
                let error = self.frontend.with_failing_row(&self.caller, error).await;
                self.wire.put_error("ERROR", &error);
                self.transaction.fail();
                if !self.transaction.is_explicit() {
                    self.settings.roll_back();
                    self.roll_back_portals();
                }
                skipping = true;
            }
            if ends_exchange {
                self.put_ready();
                (idle, skipping) = (true, false);
            }
            if self.wire.is_full() {
                self.wire.flush().await?;
            }
        }
    }

    pub fn begin_request(&mut self) {
        self.interrupt.forget_requests();
        self.transaction.begin_request();
        node::next_request();
    }

    /// The client's next message, unless it stays idle for longer than it has asked to be allowed.
    async fn frame_after_idling(&mut self) -> Result<Frame> {
        let (setting, sqlstate) = match self.transaction.is_explicit() {
            true => ("idle_in_transaction_session_timeout", IDLE_IN_TRANSACTION),
            false => ("idle_session_timeout", IDLE_SESSION),
        };
        let Some(limit) = self.settings.limit(setting) else { return self.wire.frame().await };
        // A client that is still being sent its answer is not idle.
        self.wire.flush().await?;
        tokio::time::timeout(limit, self.wire.frame()).await.unwrap_or_else(|_| {
            self.transaction.roll_back();
            Err(Error::new(sqlstate, format!("terminating connection due to {setting}")))
        })
    }

    /// Hands the settings to the parts that act on them.
    pub fn apply_settings(&mut self) {
        let meaning = self.starting_portal.as_ref().map_or_else(|| self.settings.meaning(), Meaning::borrowed);
        if meaning.zone.unwrap_or("UTC") != self.session.zone().name() {
            self.session.set_zone(meaning.zone());
        }
        let path = meaning.path.map(|path| sql::SearchPath::parse(path, &self.caller.name));
        let mut path = path.unwrap_or_default();
        path.temporary = self.temporary.as_ref().map(|it| it.id_and_name.clone());
        self.session.set_path(path);
        self.session.unenforced = self.settings.unenforced();
        self.transaction.set_lock_timeout(self.settings.limit("lock_timeout"));
        self.wire.mute(self.settings.muted_severities());
    }

    /// Has a portal's statement mean what it did at its `Bind`, and gives what held before. That is to be put back.
    pub fn use_meaning(&mut self, meaning: Option<Meaning<String>>) -> Option<Meaning<String>> {
        let meaning = meaning.filter(|it| it.borrowed() != self.settings.meaning());
        let before = std::mem::replace(&mut self.starting_portal, meaning);
        if before != self.starting_portal {
            self.apply_settings();
        }
        before
    }

    fn put_ready(&mut self) {
        if !self.transaction.is_explicit() {
            self.settings.commit();
            self.commit_portals();
        }
        for (name, value) in self.settings.take_news() {
            if name == APPLICATION {
                self.entry.set_application(value);
            }
            self.wire.put(ParameterStatus::new(name.into(), value.into()));
        }
        let (status, state) = match &self.transaction {
            failed if failed.has_failed() => (TransactionStatus::Error, State::IdleInFailedTransaction),
            open if open.is_explicit() => (TransactionStatus::Transaction, State::IdleInTransaction),
            _ => (TransactionStatus::Idle, State::Idle),
        };
        self.entry.end(state);
        self.wire.put(ReadyForQuery::new(status));
    }

    async fn answer(&mut self, request: Request) -> Result<()> {
        match request {
            Request::Query(text) => self.simple_query(utf8(&text)?).await,
            Request::Parse { name, text, parameter_oids } => self.parse(name, (text, parameter_oids)).await,
            Request::Bind(bind) => self.bind(bind),
            Request::Describe(subject) => self.describe(subject),
            Request::Execute { portal, row_limit } => self.execute_portal(portal, row_limit).await,
            Request::Close(subject) => {
                match subject {
                    Subject::Statement(name) => drop(self.statements.remove(&name)),
                    Subject::Portal(name) => drop(self.portals.remove(&name)),
                }
                self.wire.put(CloseComplete::new());
                Ok(())
            }
            Request::Flush => self.wire.flush().await,
            Request::Sync => self.commit_if_implicit().await,
            // What is left of a COPY that has already failed.
            Request::CopyData(_) | Request::CopyDone | Request::CopyFail(_) => Ok(()),
            Request::Password(_) | Request::Terminate => Err(violation("a password was not asked for")),
        }
    }

    async fn simple_query(&mut self, text: &str) -> Result<()> {
        self.entry.begin(text);
        self.follow_batch(None).await?;
        if let Some(pieces) = long_insert::pieces(text) {
            let rows = Box::pin(self.insert_in_pieces(pieces)).await?;
            return self.complete(format!("INSERT 0 {rows}"), true).await;
        }
        if let Some(parsed) = self.parse_long_upsert(text) {
            return Box::pin(self.run_long_upsert(&parsed)).await;
        }
        let template = Template::of(text);
        if let Some(template) = &template
            && let Some(rows) = self.look_up_like(template).await?
        {
            let tag = self.send_as_text(rows).await?;
            return self.complete(tag, true).await;
        }
        Box::pin(self.parse_and_run(text, template)).await
    }

    async fn parse_and_run(&mut self, text: &str, mut template: Option<Template>) -> Result<()> {
        let _memory = self.frontend.memory_for(text)?;
        self.wire.end_turn();
        let statements = self.parse_in_time(text)?;
        if statements.len() > 1 && statements.iter().any(|it| matches!(it, sql::Statement::DropProducer(_))) {
            return Err(must_be_alone("DROP PRODUCER"));
        }
        super::connectors::refuse_early_drop(&statements)?;
        let mut statements = statements.into_iter().peekable();
        if statements.peek().is_none() {
            self.wire.put(EmptyQueryResponse::new());
        }
        while let Some(statement) = statements.next() {
            let is_last = statements.peek().is_none();
            let tag = match self.execute(&Parsed::new(Some(statement), &[]), &[], is_last).await? {
                Outcome::Done(tag) => tag,
                Outcome::Rows(rows) => {
                    if let Some(template) = template.take().filter(|_| rows.is_lookup()) {
                        self.remember_template(template);
                    }
                    self.send_as_text(rows).await?
                }
                Outcome::Fetch { cursor, row_limit } => {
                    self.describe(Subject::Portal(cursor.clone()))?;
                    self.fetch(&cursor, &Formats::default(), row_limit).await?
                }
            };
            if is_last || self.transaction.is_blank() {
                self.complete(tag, is_last).await?;
            } else {
                node::next_statement();
                self.wire.put(CommandComplete::new(tag));
            }
        }
        self.commit_if_implicit().await
    }

    /// Sends the answer to a simple query, and gives its tag.
    pub(super) async fn send_as_text(&mut self, mut rows: Rows) -> Result<String> {
        describe(&mut self.wire, rows.schema(), &Formats::default());
        self.send(&mut rows, &Formats::default(), None).await.map(Option::unwrap_or_default)
    }

    pub(super) fn parse_in_time(&mut self, text: &str) -> Result<Vec<sql::Statement>> {
        self.interrupt.limit_computing(self.settings.limit("statement_timeout"));
        sql::parse(text)
    }

    pub(super) async fn complete(&mut self, tag: String, is_last: bool) -> Result<()> {
        if is_last {
            self.commit_if_implicit().await?;
        } else {
            // A pipeline goes at its client's pace, so each of its statements has its own deadline.
            node::next_request();
        }
        self.wire.put(CommandComplete::new(tag));
        Ok(())
    }

    /// The command's tag, unless the limit was reached first.
    async fn send(&mut self, rows: &mut Rows, formats: &Formats, row_limit: Option<u64>) -> Result<Option<String>> {
        let count = rows
            .send(&mut self.wire, &mut self.interrupt, Layout::Rows(formats), self.session.zone(), row_limit)
            .await?;
        Ok((Some(count) != row_limit).then(|| rows.tag(count)))
    }

    async fn fetch(&mut self, cursor: &str, formats: &Formats, row_limit: Option<u64>) -> Result<String> {
        let Some(Portal { progress: Progress::Suspended(rows), .. }) = self.portals.get_mut(cursor) else {
            return Err(no_such_portal(cursor));
        };
        let count = rows
            .send(&mut self.wire, &mut self.interrupt, Layout::Rows(formats), self.session.zone(), row_limit)
            .await?;
        Ok(format!("FETCH {count}"))
    }

    async fn parse(&mut self, name: String, signature: Signature) -> Result<()> {
        let (text, parameter_oids) = &signature;
        self.entry.begin(text);
        if name.is_empty() {
            self.statements.remove(&name);
            if let Some(parsed) = self.parsed_before(&signature).await? {
                self.statements.insert(name, parsed);
                self.wire.put(ParseComplete::new());
                return Ok(());
            }
        } else {
            self.check_room_for_statement(&name)?;
        }
        let kept_bytes = self.statements.values().map(|parsed| parsed.size_bytes).sum::<usize>();
        let memory = self.frontend.memory_for(text)?;
        let (statements, syntax_bytes) = sql::budget::measured(|| self.parse_in_time(text));
        let mut statements = statements?;
        if statements.len() > 1 {
            return Err(Error::new(
                SqlState::SYNTAX_ERROR,
                "cannot insert multiple commands into a prepared statement",
            ));
        }
        let mut parsed = Parsed::new(statements.pop(), parameter_oids);
        parsed.count_uses(text);
        parsed.listed_text = activity::listed_part(text).into();
        Box::pin(self.find_types(&mut parsed)).await?;
        parsed.size_bytes = syntax_bytes + parsed.plan_bytes();
        drop(memory);
        let is_free = parsed.size_bytes + if name.is_empty() { 0 } else { kept_bytes } <= FREE_KEPT_BYTES;
        parsed.memory = (!is_free).then(|| self.frontend.charge(parsed.size_bytes)).transpose()?;
        let parsed = Arc::new(parsed);
        if name.is_empty() {
            self.remember_parsed(signature, &parsed);
        }
        self.statements.insert(name, parsed);
        self.wire.put(ParseComplete::new());
        Ok(())
    }

    pub fn check_room_for_statement(&self, name: &str) -> Result<()> {
        if self.statements.contains_key(name) {
            return Err(Error::new(DUPLICATE_STATEMENT, format!("prepared statement \"{name}\" already exists")));
        }
        if self.statements.len() >= MAX_STATEMENTS {
            return Err(too_many(MAX_STATEMENTS, "prepared statements"));
        }
        Ok(())
    }

    fn bind(&mut self, bind: Bind) -> Result<()> {
        let parsed = self.statement(&bind.statement)?.clone();
        let (given, needed) = (bind.parameters.len(), parsed.parameter_types.len());
        if given != needed {
            return Err(violation(format!(
                "bind message supplies {given} parameters, but the statement requires {needed}"
            )));
        }
        // Each use of a parameter becomes a literal of its own.
        let bytes_of = |(index, bytes): (usize, &Option<Bytes>)| {
            let format = bind.parameter_formats.of(index);
            let bytes = decoding_bytes(&parsed.parameter_types[index], format, bytes.as_deref().unwrap_or_default());
            bytes * parsed.uses_of(index)
        };
        let bytes: usize = bind.parameters.iter().enumerate().map(bytes_of).sum();
        let is_free = bind.portal.is_empty() && bytes <= FREE_PARAMETER_BYTES;
        let _memory = (!is_free).then(|| self.frontend.charge(bytes)).transpose()?;
        let parameters = parsed.decode_parameters(&bind)?;
        let savepoints_made = self.transaction.savepoints_made();
        let portal = Portal {
            parsed,
            parameters,
            formats: bind.result_formats,
            progress: Progress::Bound(self.settings.meaning().kept()),
            savepoints_made,
            _memory,
        };
        self.open_portal(bind.portal, portal)?;
        self.wire.put(BindComplete::new());
        Ok(())
    }

    pub fn open_portal(&mut self, name: String, mut portal: Portal) -> Result<()> {
        if !name.is_empty() && self.portals.contains_key(&name) {
            return Err(Error::new(DUPLICATE_CURSOR, format!("cursor \"{name}\" already exists")));
        }
        if self.portals.len() >= MAX_PORTALS && !self.portals.contains_key(&name) {
            return Err(too_many(MAX_PORTALS, "portals and cursors"));
        }
        if self.portals.len() >= FREE_PORTALS {
            let bytes = portal._memory.take().map_or(0, |parameters| parameters.size());
            portal._memory = Some(self.frontend.charge(bytes + PORTAL_BYTES)?);
        }
        self.portals.insert(name, portal);
        Ok(())
    }

    fn describe(&mut self, subject: Subject) -> Result<()> {
        let (schema, formats) = match subject {
            Subject::Statement(name) => {
                let parsed = self.statement(&name)?.clone();
                self.wire.put(ParameterDescription::new(parsed.parameter_types.iter().map(|t| t.oid()).collect()));
                (parsed.schema.clone(), Formats::default())
            }
            Subject::Portal(name) => {
                self.follow_cursor(&name);
                let portal = self.portals.get_mut(&name).ok_or_else(|| no_such_portal(&name))?;
                let catalog = || self.frontend.node.known_catalog();
                if let Some(then) = portal.parsed.at_its_time(&self.session, catalog, &portal.parameters) {
                    portal.parsed = Arc::new(then);
                }
                (portal.parsed.schema.clone(), portal.formats.clone())
            }
        };
        match schema {
            Some(schema) => describe(&mut self.wire, &schema, &formats),
            None => self.wire.put(NoData::new()),
        }
        Ok(())
    }

    /// A `FETCH` has the columns of the cursor that now has the name, which may be newer than the statement.
    fn follow_cursor(&mut self, portal: &str) {
        let statement = self.portals.get(portal).and_then(|portal| portal.parsed.statement.as_ref());
        let Some(fetch @ sql::Statement::Other(command)) = statement else { return };
        let sql::ast::Statement::Fetch { name, .. } = &**command else { return };
        let Some(cursor) = self.portals.get(&sql::identifier(name)) else { return };
        let mut parsed = Parsed::new(Some(fetch.clone()), &[]);
        parsed.schema = cursor.parsed.schema.clone();
        parsed.listed_text = self.portals[portal].parsed.listed_text.clone();
        self.portals.entry(portal.to_owned()).and_modify(|portal| portal.parsed = Arc::new(parsed));
    }

    async fn execute_portal(&mut self, name: String, row_limit: Option<u64>) -> Result<()> {
        let mut portal = self.portals.remove(&name).ok_or_else(|| no_such_portal(&name))?;
        self.entry.begin(&portal.parsed.listed_text);
        self.follow_batch(portal.parsed.statement.as_ref()).await?;
        let is_last = self.wire.next_tag() == Some(b'S');
        let outcome = match std::mem::replace(&mut portal.progress, Progress::Finished) {
            _ if portal.parsed.statement.is_none() => {
                self.wire.put(EmptyQueryResponse::new());
                return Ok(());
            }
            Progress::Bound(meaning) => {
                let before = self.use_meaning(Some(meaning));
                let outcome = self.execute(&portal.parsed, &portal.parameters, is_last).await;
                self.use_meaning(before);
                outcome?
            }
            Progress::Suspended(rows) => {
                self.begin_statement(rows.is_endless())?;
                Outcome::Rows(rows)
            }
            Progress::Finished if portal.parsed.schema.is_some() => Outcome::Done("SELECT 0".into()),
            Progress::Finished => return Err(violation(format!("portal \"{name}\" has already run"))),
        };
        match outcome {
            Outcome::Done(tag) => self.complete(tag, is_last).await?,
            Outcome::Fetch { cursor, row_limit } => {
                if let Some(schema) = self.portals.get(&cursor).and_then(|cursor| cursor.parsed.schema.as_ref()) {
                    portal.parsed.check_unchanged(schema)?;
                }
                let tag = self.fetch(&cursor, &portal.formats, row_limit).await?;
                self.complete(tag, is_last).await?;
            }
            Outcome::Rows(mut rows) => {
                portal.parsed.check_unchanged(rows.schema())?;
                if let Some(tag) = self.send(&mut rows, &portal.formats, row_limit).await? {
                    self.complete(tag, is_last).await?;
                } else {
                    portal.progress = Progress::Suspended(rows);
                    self.wire.put(PortalSuspended::new());
                }
            }
        }
        self.portals.insert(name, portal);
        Ok(())
    }

    pub fn statement(&self, name: &str) -> Result<&Arc<Parsed>> {
        self.statements.get(name).ok_or_else(|| no_such_statement(name))
    }
}

pub fn no_such_statement(name: &str) -> Error {
    Error::new(NO_SUCH_STATEMENT, format!("prepared statement \"{name}\" does not exist"))
}

pub fn no_such_portal(name: &str) -> Error {
    Error::new(NO_SUCH_PORTAL, format!("portal \"{name}\" does not exist"))
}

fn too_many(limit: usize, what: &str) -> Error {
    Error::new(SqlState::LIMIT_EXCEEDED, format!("a connection may have {limit} {what}")).with_hint("Close some.")
}
