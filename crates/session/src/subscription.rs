//! A client's subscription, on any port: what its query means, and whether its user may go on reading that.
//!
//! A client resumes with a query's text and a token, so those two must say which rows it has:
//!
//! - A token is good only in the cluster that gave it. A bare time names none, so its client must vouch for it.
//! - A query's token is good only if that query has left out no negative count.
//! - The text is bound with the names that it first had, or for a bare time with those of that time.
//! - A subscription ends just before a time at which its text would mean other rows, as after a swap by renames.
//! - It goes on where `*` would only take in more columns. The catalog notes that, and from then on such a text can be
//!   resumed only with a token, which says when it was first bound.
//!
//! Rights are judged for each version of a view that is read, since each may be made from other tables.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use arrow::datatypes::SchemaRef;
use datafusion::common::ScalarValue;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt};
use node::{Change, Contact, Start};
use parking_lot::Mutex;
use repr::{RelationId, Time};
use sql::{Catalog, Error, Naming, Need, ReadOrigin, Relation, Result, Scan, Session, SqlState, SqlType, Statement};

use crate::Frontend;
use crate::access::Caller;
use crate::replaced::READ_ATTEMPTS;

pub struct Request {
    pub frontend: Arc<Frontend>,
    pub caller: Caller,
    pub session: Session,
    pub query: sql::Subscribe,
    pub parameter_types: Vec<Option<SqlType>>,
    pub parameters: Vec<ScalarValue>,
    /// Whether columns have the types that Arrow's clients get.
    pub is_for_arrow: bool,
    pub start: Start,
    /// That of the token which it resumes by.
    pub origin: Option<ReadOrigin>,
    pub contact: Contact,
}

pub struct Subscription {
    /// The query's columns, and then `_diff`.
    pub schema: SchemaRef,
    pub origin: ReadOrigin,
    pub changes: BoxStream<'static, Result<Change>>,
    pub rights: Arc<Rights>,
}

/// What a subscription's user needs for the versions whose rows are on their way.
pub struct Rights {
    request: Arc<Request>,
    /// The oldest first.
    versions: Mutex<Vec<VersionRead>>,
}

struct VersionRead {
    since: Time,
    need: Need,
    /// The lineages of the tables that it is made from.
    tables: Vec<RelationId>,
}

/// What a query means under one [`Naming`].
#[derive(Clone)]
struct Meaning {
    scan: Arc<Scan>,
    named: Vec<Arc<Relation>>,
}

/// A subscription that the node has begun.
struct Following {
    request: Arc<Request>,
    rights: Arc<Rights>,
    meaning: Meaning,
    names_at: Time,
    /// The query is known to have had no other meaning up to this time.
    checked: Time,
    /// The later times at which it may have got one, and the catalog that says so.
    namings: (BTreeSet<Time>, Weak<Catalog>),
}

impl Frontend {
    /// That of rows which are read here with the names of `names_at`.
    pub fn origin(&self, names_at: Time) -> ReadOrigin {
        ReadOrigin { cluster: self.node.network().cluster().map_or(0, |id| id.0), names_at, is_query: false }
    }
}

impl Request {
    pub fn subscribe(self) -> BoxFuture<'static, Result<Subscription>> {
        let request = Arc::new(self);
        let rights = Arc::new(Rights { request: request.clone(), versions: Mutex::default() });
        async move {
            request.refuse_bare_time()?;
            let mut attempts = 1;
            let (mut following, mut changes) = request.begin(&rights, &mut attempts).await?;
            following.check_query_was_whole().await.map_err(|error| following.marked(error))?;
            let schema = following.meaning.scan.schema();
            let origin = request.frontend.origin(following.names_at);
            let changes = async_stream::try_stream! {
                loop {
                    match following.pass(changes.try_next().await).await {
                        Ok(change) => {
                            attempts = READ_ATTEMPTS;
                            yield change;
                        }
                        Err(error) if request.may_start_again(&error, &mut attempts) => {
                            let promised = following.meaning.scan.schema();
                            (following, changes) = request.begin(&following.rights, &mut attempts).await?;
                            if following.meaning.scan.schema() != promised {
                                Err(start_over("the relation has been replaced by one with other columns".to_owned()))?;
                            }
                        }
                        Err(error) => Err(following.too_late_if_succeeded(error).await)?,
                    }
                }
            };
            Ok(Subscription { schema, origin, changes: changes.boxed(), rights })
        }
        .boxed()
    }

    /// Two clusters may both have ticked in one millisecond, and nothing here could tell which of them a bare time is of.
    fn refuse_bare_time(&self) -> Result<()> {
        let Start::After(Time(time)) = self.start else { return Ok(()) };
        if self.origin.is_some() || self.query.options.trust_time {
            return Ok(());
        }
        let hint = if self.is_for_arrow {
            r#"Give the "token" of the last complete time as "after". Or, if this cluster gave you the time, add "trust_time": true."#
                .to_owned()
        } else {
            format!(
                "Subscribe WITH (token = true), and resume AFTER the last _token, in single quotes. \
                 Or, if this cluster gave you the time, write AFTER {time} WITH (trust_time = true)."
            )
        };
        let message = format!("time {time} does not say which cluster it is of");
        Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message).with_hint(hint))
    }

    /// Whether `error` may only say that a relation was replaced while a new subscription to it began.
    fn may_start_again(&self, error: &Error, attempts: &mut usize) -> bool {
        *attempts += 1;
        error.sqlstate == SqlState::UNDEFINED_TABLE
            && !matches!(self.start, Start::After(_))
            && *attempts <= READ_ATTEMPTS
    }

    async fn begin(
        self: &Arc<Self>,
        rights: &Arc<Rights>,
        attempts: &mut usize,
    ) -> Result<(Following, BoxStream<'static, Result<Change>>)> {
        loop {
            let (meaning, names_at) = self.resolve().await?;
            let Meaning { scan, named } = meaning.clone();
            let contact = Some(self.contact.clone());
            let request = node::Subscribe { scan, named, start: self.start, merge: self.query.options.merge, contact };
            rights.versions.lock().clear();
            let listener = rights.clone();
            let on_version = Box::new(move |catalog: &_, named: &[_], since| listener.add(catalog, named, since));
            let changes = match self.frontend.node.subscribe_with(request, on_version).await {
                Err(error) if self.may_start_again(&error, attempts) => continue,
                changes => changes?,
            };
            let checked = if let Start::After(time) = self.start { time.max(names_at) } else { names_at };
            let (request, rights) = (self.clone(), rights.clone());
            return Ok((
                Following { request, rights, meaning, names_at, checked, namings: Default::default() },
                changes,
            ));
        }
    }

    /// What the client means, and the time whose names it uses.
    async fn resolve(self: &Arc<Self>) -> Result<(Meaning, Time)> {
        let node = &self.frontend.node;
        let resolve_in = |catalog: Arc<Catalog>| {
            let request = self.clone();
            self.frontend.spawn_sql(async move {
                let (meaning, names_at) = match request.start {
                    Start::After(time) => request.resumed(&catalog, time)?,
                    _ => (request.bind(&catalog)?, catalog.last_naming()),
                };
                request.frontend.access.require(&request.caller, catalog.need_to_read(&meaning.named))?;
                Ok((meaning, names_at))
            })
        };
        if let Start::After(time) = self.start
            && let Some(catalog) = node.catalog_in_recovery(time)
            && let Ok(resolved) = resolve_in(catalog).await
        {
            return Ok(resolved);
        }
        resolve_in(node.catalog().await?).await
    }

    fn resumed(&self, catalog: &Arc<Catalog>, after: Time) -> Result<(Meaning, Time)> {
        if self.origin.is_some_and(|origin| origin.cluster != self.frontend.origin(after).cluster) {
            return Err(start_over("this subscription began in another cluster".to_owned()));
        }
        let names_at = self.origin.map_or(after, |origin| origin.names_at);
        let naming = Naming { versions_at: after, ..Naming::at(names_at) };
        let meaning = self.bind(&catalog.named_as(naming));
        let meaning = meaning.or_else(|_| self.bind(catalog).and(Err(sql::other_names_at(names_at))))?;
        // Its grant may be newer than the drop.
        if self.frontend.access.require(&self.caller, sql::Rights::Read).is_err() {
            let left = self.bind(&catalog.named_as(Naming { versions_at: Time::MAX, ..naming }));
            if !left.is_ok_and(|left| meaning.scan.is_same_query(catalog, &left.scan)) {
                return Err(start_over(format!(
                    "a column that this query used at time {after} has been dropped or changed"
                )));
            }
        }
        let additions = meaning.named.iter().flat_map(|relation| catalog.narrow_subscribers(relation.lineage));
        for added in additions.filter(|added| self.origin.is_none() && *added <= after) {
            let narrow = self.bind(&catalog.named_as(Naming { columns_at: Time(added.0 - 1), ..naming }));
            if narrow.is_ok_and(|narrow| !narrow.scan.is_same_query(catalog, &meaning.scan)) {
                let why = format!("a subscriber to this query may or may not have the columns added at time {added}");
                return Err(start_over(why).with_hint("Name the columns that you have, or start from a snapshot."));
            }
        }
        Ok((meaning, names_at))
    }

    fn bind(&self, catalog: &Arc<Catalog>) -> Result<Meaning> {
        let plan = self.session.prepare(catalog, &Statement::Subscribe(self.query.clone()), &self.parameter_types)?;
        let plan = if self.is_for_arrow { plan.for_arrow(&self.parameters)? } else { plan };
        Ok(Meaning { scan: Arc::new(plan.subscription(&self.parameters)?), named: plan.named().to_vec() })
    }
}

impl Following {
    /// A query leaves out negative counts, so its client would take the insertion that cancels one for a row.
    async fn check_query_was_whole(&self) -> Result<()> {
        let (Request { frontend, start, origin, .. }, scan) = (&*self.request, &self.meaning.scan);
        if let Start::After(time) = *start
            && origin.is_some_and(|origin| origin.is_query)
            && scan.may_be_negative(&frontend.node.known_catalog())
            && scan.has_negative_rows(&*frontend.node.read(Some(time)).await?).await?
        {
            return Err(start_over(format!("at time {time} some rows had negative counts, which a query leaves out")));
        }
        Ok(())
    }

    /// What the node has given, if the client is to have it.
    async fn pass(&mut self, next: Result<Option<Change>>) -> Result<Change> {
        let stopping = || Error::new(node::UNAVAILABLE, "the node is stopping");
        let change = next.map_err(|error| self.marked(error))?.ok_or_else(stopping)?;
        self.check_meaning(change.time).await?;
        self.rights.advance(change.time);
        self.rights.check().map(|()| change)
    }

    /// A version that has a successor is dropped once nobody holds it. To whoever was still reading it, its time is then too old.
    async fn too_late_if_succeeded(&self, error: Error) -> Error {
        let Meaning { scan, named } = &self.meaning;
        if error.sqlstate == SqlState::UNDEFINED_TABLE
            && let Ok(catalog) = self.request.frontend.node.catalog().await
            && catalog.by_id(scan.relation().id).is_none()
            && named.iter().chain([scan.relation()]).all(|it| catalog.current(it.lineage).is_some())
        {
            return start_over(format!(
                "\"{}\" has been altered, and its rows from before are gone",
                scan.relation().name
            ));
        }
        error
    }

    /// `error`, with the relations whose values it may quote.
    fn marked(&self, error: Error) -> Error {
        if error.failed_view().is_none() {
            let Meaning { scan, named } = &self.meaning;
            let scanned = scan.relation().lineage;
            let is_behind_view = named.iter().all(|relation| relation.lineage != scanned);
            let is_of_names = [SqlState::UNDEFINED_TABLE, SqlState::UNDEFINED_COLUMN, SqlState::SNAPSHOT_TOO_OLD]
                .contains(&error.sqlstate);
            return if is_behind_view && !is_of_names { error.may_quote(&[scanned]) } else { error };
        }
        self.rights.versions.lock().iter().fold(error, |error, version| error.may_quote(&version.tables))
    }

    /// Fails if the query has come to mean other rows by `time`.
    async fn check_meaning(&mut self, time: Time) -> Result<()> {
        let catalog = self.request.frontend.node.known_catalog();
        if self.namings.1.as_ptr() != Arc::as_ptr(&catalog) {
            let mut times = BTreeSet::new();
            for relation in &self.meaning.named {
                let name = catalog.names_at(relation.lineage, self.names_at).map_or(&relation.qualified, |it| it.0);
                times.extend(catalog.namings_of(&name.name).into_iter().filter(|naming| *naming > self.checked));
            }
            self.namings = (times, Arc::downgrade(&catalog));
        }
        while let Some(naming) = self.namings.0.first().copied().filter(|naming| *naming <= time) {
            self.check_naming(&catalog, naming).await?;
            self.namings.0.remove(&naming);
            self.checked = naming;
        }
        Ok(())
    }

    async fn check_naming(&self, catalog: &Arc<Catalog>, time: Time) -> Result<()> {
        let frontend = &self.request.frontend;
        // `None` if the query means nothing.
        let is_same = |naming| {
            let (request, catalog, own) = (self.request.clone(), catalog.clone(), self.meaning.scan.clone());
            let own_naming = Naming::at(self.names_at);
            frontend.spawn_sql(async move {
                match request.bind(&catalog.named_as(naming)) {
                    // The wider type may choose another overload.
                    Ok(other)
                        if own.is_widened_in(&catalog, &other.scan)
                            && other.named.iter().any(|it| catalog.is_overloaded(it.id)) =>
                    {
                        Ok(Some(false))
                    }
                    // A new label or a wider type changes a query's expressions, and not its meaning.
                    Ok(other) if own.has_other_labels(&other.scan) || own.is_widened_in(&catalog, &other.scan) => {
                        let own_naming = match own.is_widened_in(&catalog, &other.scan) {
                            true => Naming { versions_at: time, ..own_naming },
                            false => own_naming,
                        };
                        Ok(Some(request.bind(&catalog.named_as(own_naming)).is_ok_and(|Meaning { scan, .. }| {
                            scan.relation().lineage == own.relation().lineage
                                && scan.is_same_query(&catalog, &other.scan)
                        })))
                    }
                    Ok(other) => Ok(Some(own.is_same_query(&catalog, &other.scan))),
                    Err(error) if error.sqlstate == SqlState::OUT_OF_MEMORY => Err(error),
                    Err(_) => Ok(None),
                }
            })
        };
        let mut naming = Naming::at(time);
        let mut verdict = is_same(naming).await?;
        // After a rename its client may resume by the new names, so changes of columns still matter.
        if verdict.is_none() {
            naming.relations_at = self.names_at;
            verdict = is_same(naming).await?;
        }
        match verdict {
            Some(true) => return Ok(()),
            Some(false) if is_same(Naming { columns_at: self.names_at, ..naming }).await? != Some(true) => {
                let why = format!("from time {time}, the query's names stand for another relation or column");
                return Err(start_over(why));
            }
            None if is_same(Naming { names_at: self.names_at, ..naming }).await? == Some(true) => {
                return Ok(());
            }
            _ => {}
        }
        frontend.node.alter(|catalog| Ok(catalog.note_narrow_subscriber(&self.meaning.named, time))).await.map(drop)
    }
}

fn start_over(why: String) -> Error {
    Error::new(SqlState::SNAPSHOT_TOO_OLD, why).with_hint("Start again from a snapshot.")
}

impl Rights {
    /// Fails once the user may no longer read the rows that were given last, or those that are to come.
    pub fn check(&self) -> Result<()> {
        let Request { frontend, caller, .. } = &*self.request;
        self.versions.lock().iter().try_for_each(|version| frontend.access.require(caller, version.need.clone()))
    }

    fn add(&self, catalog: &Catalog, named: &[Arc<Relation>], since: Time) {
        let tables = catalog.with_all_inputs(named).into_values().filter(|it| it.is_table()).map(|it| it.lineage);
        self.versions.lock().push(VersionRead { since, need: catalog.need_to_read(named), tables: tables.collect() });
    }

    /// Forgets the versions that `time` has nothing of. The time of a switch has rows of both.
    fn advance(&self, time: Time) {
        let mut versions = self.versions.lock();
        let oldest = versions.iter().rposition(|version| version.since < time).unwrap_or(0);
        versions.drain(..oldest);
    }
}
