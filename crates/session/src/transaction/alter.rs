//! Runs a change to the catalog, for any port.
//!
//! A change waits for its transaction's commit, so a rollback has nothing to undo. Until then it keeps other writers out of the
//! tables that it drops, renames or alters. A statement that is a whole transaction is made directly, on the latest catalog.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::TryStreamExt;
use node::{IfLocked, LockSet};
use sql::{
    Alter, Altered, Carrier, Catalog, Change, Command, Deferred, Error, Kind, Notice, Relation, Result, Scan, Session,
    Source,
};

use super::overlay::Overlay;
use super::validate::check_scan;
use super::{Transaction, out_of_memory, tables_under};
use crate::rewrite::{Portions, Rewrite};

/// How often a lone rewrite is begun, if others' changes to its relation keep coming first.
const REWRITE_ATTEMPTS: usize = 3;

/// A change that has done all its waiting. To drop it gives up what is not yet kept for the commit.
pub struct ReadyChange(Rest);

enum Rest {
    Kept(Vec<Notice>),
    Make(Change),
    Switch(Alter, Rewrite),
}

pub struct Changed {
    pub notices: Vec<Notice>,
    /// If not, it waits for the commit.
    pub is_committed: bool,
    /// What it has committed that may not be built yet.
    pub created: Option<Arc<Relation>>,
}

impl Transaction {
    /// The part of `change` that may take long, and can be cancelled. `is_last` says that an implicit transaction ends with it.
    pub async fn prepare_change(&mut self, change: Change, session: &Session, is_last: bool) -> Result<ReadyChange> {
        let statement = if let Change::Relation(statement) = &change { Some(statement) } else { None };
        if statement.is_some_and(|it| it.is_temporary() && it.path.temporary.is_none()) {
            return Err(
                Error::unsupported("a temporary relation, without a session,").with_hint("Use the Postgres port.")
            );
        }
        let is_alone = is_last && !self.is_explicit() && !self.has_changes();
        if is_alone {
            // Its locks, if it has any, are let go of before a build.
            self.let_go();
            if let Some(statement) = statement {
                self.run_prelude(statement, session).await?;
            }
            if let Some(statement) = statement
                && let Some(rewrite) = self.prepare_rewrite(statement, session).await?
            {
                return Ok(ReadyChange(Rest::Switch(statement.clone(), rewrite)));
            }
            // A lone `DROP` is the way out of a full node, and so waits for no lock.
            if !statement.is_some_and(|it| matches!(*it.command, Command::Alter { .. })) {
                return Ok(ReadyChange(Rest::Make(change)));
            }
        }
        // After a wait, its names may stand for other tables.
        let (latest, mut tried) = loop {
            let latest = self.node.catalog().await?;
            self.frontend.access.require(&self.caller, change.rights(&self.caller.name))?;
            statement.map_or(Ok(()), |_| self.state.used.check_names(&latest))?;
            let tried = self.state.deferred.try_out(&latest, &change)?;
            // Another's table may only have a foreign key that follows a rename.
            let tables = tried.tables().filter(|table| tried.drops(table.id) || self.may_lock(table));
            if !self.lock_to_redefine(Vec::from_iter(tables)).await? {
                break (latest, tried);
            }
        };
        let before = self.preview(&latest)?;
        let stranding = tried.stranding_retractions(&before);
        // A new column's sequence must be created with its first values, and what is read must stay so. Both take a transaction.
        if is_alone && tried.new_table().is_none() && stranding.is_none() {
            return Ok(ReadyChange(Rest::Make(change)));
        }
        if let Some(table) = stranding {
            self.require_no_waiting_retractions(&table).await?;
        }
        // The commit must learn of others' draws. A writer draws before it waits for its table, so under a lock it waits for the draw.
        for (id, is_behind) in tried.moved_sequences() {
            let mut users = LockSet::default();
            latest.tables_drawing_from(id).for_each(|table| users.add_table(table.id));
            let is_locked = !users.is_empty() && self.state.lock.as_ref().is_some_and(|lock| lock.covers(&users));
            if let Some(sequence) = latest.object(id).filter(|_| is_behind || is_locked) {
                tried.excuse_draws(id, self.sequences.void_blocks(sequence, is_locked)?);
            }
        }
        let versions = tried.new_table().and_then(|new| Some([before.current(new.lineage)?.clone(), new.clone()]));
        let notices = self.keep_change(&change, |deferred| Ok(deferred.keep(tried)))?;
        if let Some((versions, statement)) = versions.zip(statement) {
            let after = self.preview(&latest)?;
            Box::pin(self.carry_rows(versions, statement, after, session)).await?;
        }
        Ok(ReadyChange(Rest::Kept(notices)))
    }

    /// See [`Catalog::prelude_of`].
    async fn run_prelude(&self, statement: &Alter, session: &Session) -> Result<()> {
        if statement.may_rewrite()
            && let Some(prelude) = self.node.catalog().await?.prelude_of(statement)
            && let Some(rewrite) = self.prepare_rewrite(&prelude, session).await?
        {
            self.frontend.finish(&self.caller, &prelude, rewrite).await?;
        }
        Ok(())
    }

    async fn prepare_rewrite(&self, statement: &Alter, session: &Session) -> Result<Option<Rewrite>> {
        let mut attempt = 1;
        loop {
            match self.frontend.prepare(&self.caller, statement, session).await? {
                Some(it) if it.is_outdated(&self.node.known_catalog()) && attempt < REWRITE_ATTEMPTS => attempt += 1,
                prepared => return Ok(prepared),
            }
        }
    }

    /// The rest of a change, which must run to its end.
    pub async fn finish_change(&mut self, ready: ReadyChange) -> Result<Changed> {
        let altered = match ready.0 {
            Rest::Kept(notices) => return Ok(Changed { notices, is_committed: false, created: None }),
            Rest::Make(change) => self.frontend.alter(&self.caller, &change).await,
            Rest::Switch(statement, rewrite) => self.frontend.finish(&self.caller, &statement, rewrite).await,
        };
        self.roll_back();
        let Altered { catalog, created, notices } = altered?;
        Ok(Changed { notices, is_committed: true, created: created.and_then(|id| catalog?.by_id(id).cloned()) })
    }

    /// Keeps a `CREATE` for the commit.
    pub fn defer_creation(&mut self, latest: &Arc<Catalog>, create: &Change) -> Result<()> {
        self.keep_change(create, |deferred| deferred.push(latest, create)).map(drop)
    }

    /// Says whether any of `tables` had yet to be locked. A temporary one has no other writers.
    async fn lock_to_redefine(&mut self, tables: Vec<&Arc<Relation>>) -> Result<bool> {
        let mut wanted = LockSet::default();
        tables
            .iter()
            .filter(|it| !sql::is_temporary(&it.qualified.schema))
            .for_each(|table| wanted.add_table(table.id));
        self.state.redefined.tables().for_each(|table| wanted.remove_table(table));
        if wanted.is_empty() {
            return Ok(false);
        }
        self.waits.lock_definitions(&mut self.state, wanted).await.map(|()| true)
    }

    /// Has `add` keep `change` for the commit, and charges for it.
    fn keep_change(
        &mut self,
        change: &Change,
        add: impl FnOnce(&mut Deferred) -> Result<Vec<Notice>>,
    ) -> Result<Vec<Notice>> {
        if let Change::Relation(_) = change {
            self.state.catalog_changed = self.has_fixed_time();
        }
        let (steps_before, charged_bytes) = (self.state.deferred.len(), self.deferred_bytes());
        let notices = add(&mut self.state.deferred)?;
        let more_bytes = self.deferred_bytes() - charged_bytes;
        if more_bytes > 0 && self.memory.try_grow(more_bytes).is_err() {
            self.state.deferred.truncate(steps_before);
            return Err(out_of_memory().with_hint("Commit in smaller parts."));
        }
        self.sequences.follow(&self.state.deferred);
        Ok(notices)
    }

    /// Of a locked `table`, as the commit would leave it.
    async fn require_no_waiting_retractions(&mut self, table: &Arc<Relation>) -> Result<()> {
        self.waits.regain_lock(&mut self.state).await?;
        self.state.read_tables.insert(table.id);
        let latest = self.node.read(None).await?;
        let (now, own) = (latest.time(), self.state.writes.of(table.id)?.map(|writes| (table.id, writes)));
        table.require_no_waiting_retractions(&Overlay::new(latest, now, BTreeMap::from_iter(own), None)).await
    }

    /// Gives the `new` version of a locked table the rows of the `old`.
    async fn carry_rows(
        &mut self,
        [old, new]: [Arc<Relation>; 2],
        statement: &Alter,
        catalog: Arc<Catalog>,
        session: &Session,
    ) -> Result<()> {
        // Rows that followed in the transaction would not be judged by the watermark.
        if old.watermark.is_some() {
            return Err(Error::unsupported("within a transaction, this change to a table with a watermark"));
        } else if self.state.staged.is_some() {
            return Err(Error::unsupported("this ALTER TABLE, after a very large deletion in its transaction,"));
        }
        self.waits.regain_lock(&mut self.state).await?;
        self.state.read_tables.insert(old.id);
        let (reading, everything) = (self.reading().await?, Arc::new(Scan::everything(&old)?));
        // Every row must be carried, and the transaction must see none that is later than its snapshot.
        if self.has_fixed_time() && !old.id.is_provisional() {
            check_scan(&reading, &*self.node.read(None).await?, &everything).await?;
        }
        let now = *self.state.now.get_or_insert(reading.time());
        let own = self.state.writes.of(old.id)?.map(|writes| (old.id, writes));
        let mut rows = Overlay::new(reading, now, BTreeMap::from_iter(own), None).scan(everything);
        let carrier = Carrier::new([old, new.clone()], statement, catalog, session, now)?;
        if carrier.strands_retractions() {
            self.require_no_waiting_retractions(&carrier.old).await?;
        }
        let mut portions = Portions::new(&carrier);
        while let Some(mut signed) = rows.try_next().await? {
            while signed.num_rows() > 0 {
                let kept = self.keep(&new, portions.carry_some(&mut signed)?, carrier.needs_new_keys());
                kept.map_err(|error| error.with_hint("Outside a transaction, ALTER TABLE takes a table of any size."))?;
            }
        }
        self.state.deferred.note_write();
        self.check_inserts().await
    }

    /// Keeps other writers out of the relations that `resolve` finds, or of the tables that they are made from, until the
    /// transaction ends.
    pub async fn lock_tables(
        &mut self,
        resolve: impl Fn(&Catalog) -> Result<Vec<Arc<Relation>>>,
        if_locked: IfLocked,
    ) -> Result<()> {
        let mut locked = LockSet::default();
        loop {
            let latest = self.node.catalog().await?;
            let catalog = self.preview(&latest)?;
            let relations = resolve(&catalog)?;
            if let Some(index) = relations.iter().find(|relation| matches!(relation.kind, Kind::Index { .. })) {
                return Err(Error::unsupported(format!("locking the index \"{}\"", index.name)));
            }
            let tables = Vec::from_iter(tables_under(&catalog, &relations));
            let mut wanted = LockSet::default();
            tables.iter().for_each(|table| wanted.add_table(table.id));
            // After a wait, the names may stand for other tables.
            if wanted == locked {
                return tables.into_iter().try_for_each(|table| self.note_use(table));
            }
            self.waits.lock(&mut self.state, wanted.clone(), if_locked).await?;
            self.state.has_locked_tables = true;
            locked = wanted;
        }
    }
}
