//! Runs the statements that read or change data, or the catalog.
//!
//! A statement is planned with the catalog that the node already has, and again if the cluster turns out to have a
//! newer one. Rights are checked again then too, since they may have just been taken away through another node.

use std::pin::pin;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema};
use bytes::BufMut;
use datafusion::common::ScalarValue;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::StreamExt;
use node::{Reading, Start};
use pgwire::messages::copy::{CopyDone, CopyInResponse, CopyOutResponse};
use session::introspection::{self, Context};
use session::replaced;
use session::transaction::{kept_bytes, out_of_memory, refuse_provisional};
use sql::{CopyFrom, CopyTo, Error, Need, Prepared, Reach, Relation, Result, Rights, Source, SqlState, Statement};

use super::connection::{Connection, Portal, Progress};
use super::copy::{Dialect, Reader};
use super::long_insert::Piece;
use super::rows::{Layout, Rows, subscription_schema};
use super::statement::Parsed;
use super::wire::{Request, violation};

/// How often a lone write is tried, if failures keep taking its lock away, or others keep altering its table.
const ATTEMPTS: usize = 5;
/// A `COPY` is charged in steps of this much, and not for each of a driver's one-row messages. The first step
/// must count as a tiny write, so that a few rows are taken beside a greedy query.
const COPY_CHARGE_BYTES: usize = 16 << 10;
/// So much of what a write returns is not charged, so that small writes work however full the node is.
const FREE_RETURNED_BYTES: usize = 64 << 10;
const PLAN_COLUMN: &str = "QUERY PLAN";

pub enum Outcome {
    /// With the command's tag.
    Done(String),
    Rows(Rows),
    Fetch {
        cursor: String,
        row_limit: Option<u64>,
    },
}

impl Connection {
    /// Starts the clock. An endless statement has only the limit that its connection chose.
    pub fn begin_statement(&mut self, endless: bool) -> Result<()> {
        let limits = [self.settings.limit("statement_timeout"), (!endless).then_some(self.frontend.query_time)];
        self.interrupt.start_clock(limits.into_iter().flatten().min());
        self.transaction.start(self.default_mode());
        self.apply_settings();
        self.transaction.check_alive()?;
        self.require(Rights::None)
    }

    pub fn require(&self, need: impl Into<Need>) -> Result<()> {
        self.frontend.access.require(&self.caller, need)
    }

    /// Finds the types of a statement's parameters and answer, without running it.
    pub async fn find_types(&mut self, parsed: &mut Parsed) -> Result<()> {
        let (mut parameters, mut schema) = (Vec::new(), None);
        match &parsed.statement {
            None
            | Some(Statement::Alter(_) | Statement::CopyFrom(_) | Statement::User(_) | Statement::DropProducer(_)) => {}
            Some(Statement::Connector(change)) => schema = super::connectors::schema_of(change),
            Some(Statement::Explain(_)) => schema = Some(text_schema([PLAN_COLUMN.to_owned()])),
            Some(Statement::ExplainAnalyze(query)) => {
                if let Statement::Query(_) = **query {
                    parameters = self.types_of(parsed, query).await?.0;
                }
                schema = Some(text_schema([PLAN_COLUMN.to_owned()]));
            }
            Some(Statement::Other(command)) => (parameters, schema) = self.command_types(command)?,
            Some(Statement::Declare(cursor)) => parameters = self.types_of(parsed, &cursor.rows).await?.0,
            Some(Statement::CopyTo(copy)) => parameters = self.types_of(parsed, &copy.rows).await?.0,
            Some(statement) => (parameters, schema) = self.types_of(parsed, statement).await?,
        }
        parsed.resolve_parameters(&parameters);
        parsed.schema = schema;
        Ok(())
    }

    pub async fn types_of(
        &mut self,
        parsed: &Parsed,
        subject: &Statement,
    ) -> Result<(Vec<sql::SqlType>, Option<Arc<Schema>>)> {
        self.begin_statement(false)?;
        if let Some((context, query)) = self.introspection(subject).await? {
            let plan = context.plan(query, &parsed.declared).await?;
            return Ok((plan.parameter_types(), Some(plan.schema())));
        }
        let plan = match subject.past_point(&[]) {
            Some(point) => {
                let catalog = self.interrupt.guard(&mut self.wire, Box::pin(self.transaction.catalog())).await?;
                catalog.prepare_at(point, |catalog| parsed.plan(&self.session, catalog, subject))?
            }
            None => match self.plan(parsed, subject).await? {
                plan if replaced::relations_of(&plan).next().is_none() => plan,
                _ => self.plan_confirmed(parsed, subject).await?,
            },
        };
        let schema = match subject {
            Statement::Write(_) => Some(plan.schema()).filter(|returned| !returned.fields().is_empty()),
            Statement::Subscribe(it) => Some(subscription_schema(&plan.schema(), it.options.token)),
            _ => Some(plan.schema()),
        };
        Ok((plan.parameter_types().to_vec(), schema))
    }

    /// `is_last` says that an implicit transaction ends with this statement.
    pub async fn execute(&mut self, parsed: &Parsed, parameters: &[ScalarValue], is_last: bool) -> Result<Outcome> {
        // The other futures are so large that to move them would cost a good part of a lookup.
        let query = match &parsed.statement {
            Some(query @ Statement::Query(_)) => query,
            Some(statement @ Statement::Write(write)) => {
                let (rows, answer) = Box::pin(self.write_with_retries(parsed, statement, parameters, is_last)).await?;
                let done = || Outcome::Done(write.verb.tag(rows));
                return Ok(answer.map_or_else(done, |answer| Outcome::Rows(answer.of(write.verb))));
            }
            _ => return Box::pin(self.execute_any(parsed, parameters, is_last)).await,
        };
        self.begin_statement(false)?;
        Ok(Outcome::Rows(match self.look_up(parsed, query, parameters).await? {
            Some(rows) => rows,
            None => Box::pin(self.open_with_retries(parsed, query, parameters)).await?,
        }))
    }

    async fn execute_any(&mut self, parsed: &Parsed, parameters: &[ScalarValue], is_last: bool) -> Result<Outcome> {
        let Some(statement) = &parsed.statement else { return Ok(Outcome::Done(String::new())) };
        match statement {
            Statement::Other(command) => self.command(command).await,
            Statement::Declare(cursor) => {
                self.declare(parsed, cursor, parameters).await.map(|()| Outcome::Done("DECLARE CURSOR".into()))
            }
            Statement::Query(_) | Statement::Subscribe(_) => {
                self.rows(parsed, statement, parameters).await.map(Outcome::Rows)
            }
            Statement::CopyTo(copy) => self.copy_to(parsed, copy, parameters).await.map(Outcome::Done),
            Statement::CopyFrom(copy) => {
                let tag = self.copy_from(copy).await?;
                self.check_inserts(is_last).await.map(|()| Outcome::Done(tag))
            }
            Statement::Alter(alter) => Box::pin(self.alter(alter, parameters, is_last)).await.map(Outcome::Done),
            Statement::User(change) => {
                self.change_user(change, is_last).await.map(|()| Outcome::Done(change.tag.into()))
            }
            Statement::Connector(change) => Box::pin(self.change_connector(change)).await,
            Statement::DropProducer(producer) => {
                self.drop_producer(producer).await.map(|()| Outcome::Done("DROP PRODUCER".into()))
            }
            Statement::Explain(subject) | Statement::ExplainAnalyze(subject) => {
                self.begin_statement(false)?;
                let is_analyzed = matches!(statement, Statement::ExplainAnalyze(_));
                let mut lines = if self.transaction.has_deferred() {
                    self.transaction.catalog().await?.explain(subject, &self.session, &Default::default())?
                } else if is_analyzed {
                    Box::pin(self.frontend.node.explain_costs(subject, &self.session)).await?
                } else {
                    self.frontend.node.explain(subject, &self.session).await?
                };
                self.require(Rights::Read)?;
                if is_analyzed && matches!(**subject, Statement::Query(_)) {
                    lines.extend(Box::pin(self.analyze(parsed, subject, parameters)).await?);
                }
                Rows::text("EXPLAIN", vec![(PLAN_COLUMN.to_owned(), lines)]).map(Outcome::Rows)
            }
            Statement::Write(_) => unreachable!("`execute` runs writes itself"),
        }
    }

    /// Asks the cluster only if the statement makes no sense with the catalog at hand.
    pub async fn plan(&mut self, parsed: &Parsed, subject: &Statement) -> Result<Arc<Prepared>> {
        let (node, session) = (&self.frontend.node, &self.session);
        if let Ok(plan) = parsed.plan(session, &self.transaction.preview(&node.known_catalog())?, subject) {
            return Ok(plan);
        }
        let latest = self.interrupt.guard(&mut self.wire, Box::pin(node.catalog())).await?;
        parsed.plan(session, &self.transaction.preview(&latest)?, subject)
    }

    pub(super) async fn plan_confirmed(&mut self, parsed: &Parsed, subject: &Statement) -> Result<Arc<Prepared>> {
        self.interrupt.guard_briefly(&mut self.wire, pin!(self.transaction.catalog())).await?;
        self.plan(parsed, subject).await
    }

    /// What to answer from, if `subject` asks about the catalog or the connection and not about data.
    async fn introspection<'a>(&mut self, subject: &'a Statement) -> Result<Option<(Context, &'a sql::ast::Query)>> {
        let Statement::Query(sql::Query { query, as_of }) = subject else { return Ok(None) };
        let (frontend, mut facts) = (&self.frontend, None);
        let known = self.transaction.preview(&frontend.node.known_catalog())?;
        let catalog = match introspection::subject(query, &known, self.session.path()) {
            introspection::Subject::Data => return Ok(None),
            _ if as_of.is_some() => {
                return Err(Error::unsupported("AS OF, in a query about the catalog or the connection,"));
            }
            introspection::Subject::Connection => frontend.node.known_catalog(),
            introspection::Subject::Catalog => self.interrupt.guard(&mut self.wire, frontend.node.catalog()).await?,
            introspection::Subject::System => {
                let facts = facts.insert(frontend.monitor.facts().await);
                if introspection::reads_rejected_records(query) {
                    self.require(Rights::Read)?;
                    facts.rejected_records =
                        self.interrupt.guard(&mut self.wire, frontend.monitor.rejected_records()).await?;
                }
                frontend.node.known_catalog()
            }
        };
        self.require(if facts.is_some() { Rights::Read } else { Rights::None })?;
        let catalog = self.transaction.preview(&catalog)?;
        // A table whose name starts with `pg_` may have just been created through another node.
        if let introspection::Subject::Data = introspection::subject(query, &catalog, self.session.path()) {
            return Ok(None);
        }
        let settings = self.settings.all().chain(self.transaction_settings());
        let settings = settings.map(|(name, value)| (name, value.to_owned())).collect();
        let backends = introspection::Backends::for_query(query, &frontend.activity).await;
        let context = Context {
            catalog: catalog.as_seen_on(self.session.path()),
            facts,
            backends,
            user: self.caller.name.clone(),
            process_id: self.entry.pid,
            settings: introspection::Settings::new(settings, self.settings.rehearsal()),
            lists: Default::default(),
            session: self.session.clone(),
        };
        Ok(Some((context, query)))
    }

    /// The time to read, and a plan for the catalog of that time.
    pub async fn read(&mut self, parsed: &Parsed, subject: &Statement) -> Result<(Arc<Prepared>, Arc<dyn Source>)> {
        let reading = self.interrupt.guard(&mut self.wire, self.transaction.reading()).await?;
        let plan = self.transaction.plan_at(&reading, |catalog| parsed.plan(&self.session, catalog, subject))?;
        let source = self.transaction.source(reading, &plan)?;
        Ok((plan, source))
    }

    /// The answer, to be sent at once.
    async fn rows(&mut self, parsed: &Parsed, subject: &Statement, parameters: &[ScalarValue]) -> Result<Rows> {
        self.begin_statement(matches!(subject, Statement::Subscribe(_)))?;
        self.open_with_retries(parsed, subject, parameters).await
    }

    async fn open_with_retries(
        &mut self,
        parsed: &Parsed,
        subject: &Statement,
        parameters: &[ScalarValue],
    ) -> Result<Rows> {
        if matches!(subject, Statement::Query(_)) && !self.transaction.shares_time() {
            for _ in 1..replaced::READ_ATTEMPTS {
                let rows = self.open(parsed, subject, parameters).await;
                match self.interrupt.guard(&mut self.wire, async { rows?.begun().await }).await {
                    Err(error) if error.sqlstate == SqlState::SERIALIZATION_FAILURE => {}
                    outcome => return outcome,
                }
            }
        }
        self.open(parsed, subject, parameters).await
    }

    /// The answer, none of whose rows is computed until it is asked for.
    pub async fn open(&mut self, parsed: &Parsed, subject: &Statement, parameters: &[ScalarValue]) -> Result<Rows> {
        if let Some((context, query)) = self.introspection(subject).await? {
            let plan = context.plan(query, &parsed.declared).await?;
            let time = if plan.needs_tick() {
                Some(self.interrupt.guard(&mut self.wire, self.transaction.reading()).await?.time())
            } else {
                None
            };
            let rows = self.interrupt.guard(&mut self.wire, plan.run(time, self.transaction.now(), parameters)).await?;
            for change in plan.changed_settings() {
                self.change_setting(&change.name, change.value.as_deref(), change.is_local)?;
            }
            return Ok(Rows::new(plan.schema(), rows));
        }
        let (plan, source) = match subject {
            Statement::Subscribe(subscribe) => {
                return self.subscribe(parsed, subscribe, parameters).await;
            }
            Statement::Query(sql::Query { as_of: Some(moment), .. }) => {
                let reading = self.frontend.node.read(Some(moment.time(parameters)?));
                let reading: Arc<Reading> = self.interrupt.guard(&mut self.wire, reading).await?;
                let catalog = self.transaction.preview(reading.catalog())?;
                let plan =
                    catalog.prepare_as_of(reading.time(), |catalog| parsed.plan(&self.session, catalog, subject))?;
                refuse_provisional(plan.named().iter())?;
                if plan.locks_rows() {
                    return Err(Error::unsupported("FOR UPDATE with AS OF"));
                }
                (plan, Some(reading as _))
            }
            _ => match self.plan(parsed, subject).await? {
                // A plain view or a type needs no scan, and yet may have been replaced through another node.
                plan if plan.needs_source() || plan.has_names() => {
                    if plan.locks_rows() {
                        self.lock_for_update(parsed, subject, parameters).await?;
                    }
                    self.read(parsed, subject).await.map(|(plan, source)| (plan, Some(source)))?
                }
                plan => (plan, None),
            },
        };
        self.require(plan.need())?;
        // By this pg_dump asks for an error, rather than for only some of a table's rows.
        if let Some(source) = source.as_deref().filter(|_| self.settings.chosen("row_security") == Some("off")) {
            self.interrupt.guard(&mut self.wire, Box::pin(plan.require_no_negative_rows(source))).await?;
        }
        let rows = replaced::answer(&self.frontend.node, &plan, source, parameters);
        let rows = self.interrupt.guard(&mut self.wire, rows).await?;
        Ok(self.while_allowed(&plan, Rows::new(plan.schema(), rows)))
    }

    async fn lock_for_update(
        &mut self,
        parsed: &Parsed,
        subject: &Statement,
        parameters: &[ScalarValue],
    ) -> Result<()> {
        let plan = self.plan_confirmed(parsed, subject).await?;
        self.require(plan.need())?;
        let plan_again = |catalog: &_| {
            let plan = parsed.plan(&self.session, catalog, subject)?;
            self.frontend.access.require(&self.caller, plan.need()).map(|()| plan)
        };
        self.interrupt.guard(&mut self.wire, self.transaction.lock_for_update(plan, plan_again, parameters)).await
    }

    /// Ends `answer` with an error once its user may no longer read.
    fn while_allowed(&self, plan: &Prepared, answer: Rows) -> Rows {
        let (frontend, caller, need) = (self.frontend.clone(), self.caller.clone(), plan.need());
        answer.while_allowed(move || frontend.access.require(&caller, need.clone()))
    }

    async fn subscribe(&mut self, parsed: &Parsed, query: &sql::Subscribe, values: &[ScalarValue]) -> Result<Rows> {
        if !self.transaction.is_explicit() {
            // It ends only in an error, so the changes would never be committed.
            if self.transaction.has_changes() {
                return Err(Error::unsupported("SUBSCRIBE, after changes that were sent with it,")
                    .with_hint("Nothing was applied. COMMIT first, or send it alone."));
            }
            self.transaction.let_go();
        }
        if self.transaction.has_deferred() {
            refuse_provisional(
                self.plan_confirmed(parsed, &Statement::Subscribe(query.clone())).await?.named().iter(),
            )?;
        }
        let point = query.after.map(|after| after.point(values)).transpose()?;
        let request = session::subscription::Request {
            frontend: self.frontend.clone(),
            caller: self.caller.clone(),
            session: self.session.clone(),
            query: query.clone(),
            parameter_types: parsed.declared.clone(),
            parameters: values.to_vec(),
            is_for_arrow: false,
            start: point.map_or(Start::Snapshot, |point| Start::After(point.time)),
            origin: point.and_then(|point| point.origin),
            // In this protocol a client says nothing while it receives, so there is never any contact.
            contact: node::Contact::default(),
        };
        let subscription = self.interrupt.guard(&mut self.wire, request.subscribe()).await?;
        let session::subscription::Subscription { schema, origin, changes, rights } = subscription;
        let columns = Schema::new(&schema.fields()[..schema.fields().len() - 1]);
        Ok(Rows::subscription(&columns, query.options.token.then_some(origin), changes)
            .while_allowed(move || rights.check()))
    }

    pub async fn begin_change(&mut self, need: impl Into<Need>) -> Result<()> {
        let need = need.into();
        self.begin_statement(matches!(need, Need::Rights(Rights::Administer) | Need::AnyCreate))?;
        if self.require(need.clone()).is_err() {
            // They may have just been granted through another node.
            self.interrupt.guard(&mut self.wire, Box::pin(self.frontend.node.catalog())).await?;
            self.require(need)?;
        }
        self.transaction.check_writable()?;
        self.open_bound_queries().await
    }

    /// A query that has been bound is a cursor, and so must not see the changes that come before its first `Execute`.
    async fn open_bound_queries(&mut self) -> Result<()> {
        let waiting = |(name, portal): (&String, &Portal)| {
            (!name.is_empty() && matches!(portal.progress, Progress::Bound(_))).then(|| name.clone())
        };
        for name in Vec::from_iter(self.portals.iter().filter_map(waiting)) {
            let Some(mut portal) = self.portals.remove(&name) else { continue };
            if let Some(query @ Statement::Query(_)) = &portal.parsed.statement
                && let Progress::Bound(meaning) = &portal.progress
            {
                let before = self.use_meaning(Some(meaning.clone()));
                let rows = Box::pin(self.open(&portal.parsed, query, &portal.parameters)).await;
                self.use_meaning(before);
                portal.progress = Progress::Suspended(rows?);
            }
            self.portals.insert(name, portal);
        }
        Ok(())
    }

    /// Runs the `INSERT`s that a long one was cut into, as one statement.
    pub async fn insert_in_pieces(&mut self, pieces: impl Iterator<Item = Piece<'_>>) -> Result<u64> {
        self.begin_change(Need::AnyWrite).await?;
        self.transaction.set_in_pieces(true);
        let rows = self.insert_each(pieces).await;
        self.transaction.set_in_pieces(false);
        let rows = rows?;
        self.check_inserts(true).await.map(|()| rows)
    }

    /// Fails if a key that was just inserted exists. If a commit follows at once, that is left to find it.
    pub async fn check_inserts(&mut self, is_last: bool) -> Result<()> {
        if is_last && !self.transaction.is_explicit() {
            return Ok(());
        }
        self.interrupt.guard(&mut self.wire, self.transaction.check_inserts()).await
    }

    async fn write_with_retries(
        &mut self,
        parsed: &Parsed,
        subject: &Statement,
        parameters: &[ScalarValue],
        is_last: bool,
    ) -> Result<(u64, Option<Rows>)> {
        self.begin_change(Need::AnyWrite).await?;
        if !(is_last && self.transaction.is_blank()) || self.transaction.has_drawn() {
            let (rows, answer) = self.write(parsed, subject, parameters, false).await?;
            if answer.is_some() || !self.is_in_batch {
                Box::pin(self.check_inserts(is_last && answer.is_none())).await?;
            }
            return Ok((rows, answer));
        }
        let now = self.transaction.now();
        let mut attempt = 1;
        loop {
            let committed = async {
                let rows = self.write(parsed, subject, parameters, true).await?;
                Box::pin(self.transaction.commit()).await.map(|()| rows)
            };
            match committed.await {
                Err(error) if error.sqlstate == SqlState::SERIALIZATION_FAILURE && attempt < ATTEMPTS => {
                    self.transaction.restart(now);
                    attempt += 1;
                }
                Err(error) => return Err(error),
                Ok(rows) => {
                    self.interrupt.mark_committed();
                    return Ok(rows);
                }
            }
        }
    }

    /// The number of rows, and the answer if there is a `RETURNING`. A statement that `is_alone` in its transaction may commit.
    pub async fn write(
        &mut self,
        parsed: &Parsed,
        subject: &Statement,
        parameters: &[ScalarValue],
        is_alone: bool,
    ) -> Result<(u64, Option<Rows>)> {
        let plan = self.plan_confirmed(parsed, subject).await?;
        self.require(plan.need())?;
        // The write may be committed before its answer is sent, and from then on nothing may fail.
        if parsed.schema.is_some() {
            parsed.check_unchanged(&plan.schema())?;
        }
        if let Some(upsert) = &parsed.long_upsert {
            return Box::pin(self.write_long_upsert(parsed, subject, &plan, upsert)).await;
        }
        match plan.rows_of_parameters(parameters) {
            Some(rows) if plan.upserts_by_columns() => {
                if let Some(outcome) = Box::pin(self.upsert_by_columns(parsed, subject, &plan, rows)).await? {
                    return Ok(outcome);
                }
            }
            Some(rows) if Box::pin(self.insert_by_columns(&plan, &rows)).await? => {
                return Ok((rows.num_rows() as u64, None));
            }
            _ => {}
        }
        let reach = self.interrupt.guard(&mut self.wire, pin!(self.transaction.reach(&plan, parameters))).await?;
        if let Some(Reach::OneKey(write)) = &reach {
            if !is_alone {
                Box::pin(self.fetch_ahead(&plan, write)).await?;
            } else if let Some((rows, returned)) = self.transaction.commit_by_key(&plan, write).await? {
                return Ok((rows, answer_of(&plan, returned, None)));
            }
        }
        let (frontend, caller) = (&self.frontend, &self.caller);
        let plan_again = |catalog: &_| {
            let plan = parsed.plan(&self.session, catalog, subject)?;
            frontend.access.require(caller, plan.need()).map(|()| plan)
        };
        let change = Box::pin(self.transaction.change(plan.clone(), reach, plan_again, parameters));
        let (rows, returned) = self.interrupt.guard(&mut self.wire, change).await?;
        Ok((rows, self.charged_answer(&plan, returned)?))
    }

    /// The answer waits here for as long as its client takes to read it.
    pub(super) fn charged_answer(&self, plan: &Prepared, returned: Vec<RecordBatch>) -> Result<Option<Rows>> {
        let bytes: usize = returned.iter().map(kept_bytes).sum();
        let memory = self.frontend.charge(bytes.saturating_sub(FREE_RETURNED_BYTES)).map_err(|_| out_of_memory())?;
        Ok(answer_of(plan, returned, Some(memory)))
    }

    async fn copy_to(&mut self, parsed: &Parsed, copy: &CopyTo, parameters: &[ScalarValue]) -> Result<String> {
        self.wire.check_carries_copy()?;
        let dialect = Dialect::new(&copy.options)?;
        let mut rows = self.rows(parsed, &copy.rows, parameters).await?;
        let (format, fields) = (dialect.format(), rows.schema().fields());
        self.wire.put(CopyOutResponse::new(format as i8, fields.len() as i16, vec![format as i16; fields.len()]));
        if let Some(header) = dialect.header(fields.iter().map(|field| field.name().as_str())) {
            self.wire.put_with(b'd', |output| output.put_slice(&header));
        }
        let count =
            rows.send(&mut self.wire, &mut self.interrupt, Layout::Copy(&dialect), self.session.zone(), None).await?;
        if let Some(trailer) = dialect.trailer(count) {
            self.wire.put_with(b'd', |output| output.put_slice(&trailer));
        }
        self.wire.put(CopyDone::new());
        Ok(format!("COPY {count}"))
    }

    async fn copy_from(&mut self, copy: &CopyFrom) -> Result<String> {
        self.begin_change(Need::AnyWrite).await?;
        let dialect = Dialect::new(&copy.options)?;
        let latest = self.interrupt.guard(&mut self.wire, self.frontend.node.catalog()).await?;
        let table = self.transaction.preview(&latest)?.table_on(&copy.table, self.session.path())?.clone();
        let need = Need::to_copy(&table, copy.columns.iter().any(|name| name == sql::DIFF));
        self.require(need.clone())?;
        self.wire.check_carries_copy()?;
        let now = self.interrupt.guard(&mut self.wire, self.transaction.time_for(&table)).await?;
        let (format, fields) = (dialect.format(), copied_fields(&table, &copy.columns)?);
        self.wire.put(CopyInResponse::new(format as i8, fields.len() as i16, vec![format as i16; fields.len()]));
        let (mut reader, mut ended) = (Reader::new(dialect, &fields), false);
        let memory = self.frontend.charge(0)?;
        while !ended {
            match self.interrupt.watch(self.wire.frame()).await?.decode()? {
                Request::CopyData(bytes) => reader.push(&bytes),
                Request::CopyDone => ended = true,
                Request::CopyFail(why) => {
                    return Err(Error::new(SqlState::QUERY_CANCELED, format!("COPY from stdin failed: {why}")));
                }
                Request::Flush | Request::Sync => {}
                _ => return Err(violation("only COPY's data may be sent during COPY")),
            }
            node::next_request();
            memory.try_resize(reader.held_bytes().next_multiple_of(COPY_CHARGE_BYTES)).map_err(|_| out_of_memory())?;
            while let Some(batch) = reader.next_batch(ended)? {
                self.require(need.clone())?;
                let batch = table.settle_zone(batch, self.session.zone(), now)?;
                self.transaction.insert(&table, &batch, &self.session, now).map_err(|error| {
                    match reader.rows() - batch.num_rows() {
                        before if let Some(counted) = Relation::counting_from(before as u64 + 1, &error) => counted,
                        0 => error,
                        before => {
                            error.with_detail(format!("Rows are counted from after the first {before} of the COPY."))
                        }
                    }
                })?;
            }
        }
        let is_given = |name: &str| fields.iter().any(|field| field.name() == name);
        self.transaction.require_own_retractions(&table, reader.rows(), is_given)?;
        Ok(format!("COPY {}", reader.rows()))
    }
}

/// The answer to a write, if it has `RETURNING`. It keeps `memory` until it has been sent.
fn answer_of(plan: &Prepared, returned: Vec<RecordBatch>, memory: Option<MemoryReservation>) -> Option<Rows> {
    let schema = Some(plan.schema()).filter(|schema| !schema.fields().is_empty())?;
    let returned = futures::stream::iter(returned).map(move |batch| {
        let _held = &memory;
        Ok(batch)
    });
    Some(Rows::new(schema, returned.boxed()))
}

pub fn text_schema(names: impl IntoIterator<Item = String>) -> Arc<Schema> {
    Arc::new(Schema::new(names.into_iter().map(|name| Field::new(name, DataType::Utf8, false)).collect::<Vec<_>>()))
}

fn copied_fields(table: &Relation, names: &[String]) -> Result<Vec<Field>> {
    if names.is_empty() {
        return Ok(table
            .schema
            .fields()
            .iter()
            .enumerate()
            .filter(|(at, _)| !table.is_generated(*at))
            .map(|(_, field)| field.as_ref().clone())
            .collect());
    }
    let field = |name: &String| match table.schema.field_with_name(name) {
        Ok(field) => Ok(field.clone()),
        Err(_) if name == sql::DIFF => Ok(Field::new(name, DataType::Int64, false)),
        Err(_) => {
            let message = format!("column \"{name}\" of relation \"{}\" does not exist", table.name);
            Err(Error::new(SqlState::UNDEFINED_COLUMN, message))
        }
    };
    names.iter().map(field).collect()
}
