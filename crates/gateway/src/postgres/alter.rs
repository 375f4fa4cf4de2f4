//! Changes to the catalog, and the commits that they take part in.

use std::sync::Arc;
use std::time::Duration;

use datafusion::common::ScalarValue;
use node::{IfLocked, Node};
use session::transaction::Changed;
use sql::{Alter, Catalog, Change, Command, Error, Need, Notice, Privilege, Relation, Result, SqlState, WrittenName};

use super::connection::Connection;
use super::statement::Parsed;
use super::wire::Wire;

const PROGRESS_PERIOD: Duration = Duration::from_secs(2);

impl Connection {
    /// `is_last` says that an implicit transaction ends with this statement.
    /// Gives the command's tag.
    pub async fn alter(&mut self, statement: &Alter, parameters: &[ScalarValue], is_last: bool) -> Result<String> {
        if let Command::Lock { names, excludes_writers, waits } = &*statement.command {
            return self.lock_tables(names, *excludes_writers, *waits).await.map(|()| statement.tag.into());
        }
        if let Command::Truncate { deletions, restarts } = &*statement.command {
            return self.truncate(deletions, *restarts).await.map(|()| statement.tag.into());
        }
        self.begin_change(Need::AnyCreate).await?;
        if statement.is_temporary() && self.temporary.is_none() {
            self.temporary = Some(self.frontend.temporary_schema().await?);
            self.apply_settings();
        }
        let statement = self.caller.signed(statement.in_session(&self.session));
        if let Command::CreateAs { .. } = &*statement.command {
            return self.create_as(&statement, parameters).await;
        }
        self.change_catalog(Change::Relation(statement.clone()), is_last).await.map(|()| statement.tag.into())
    }

    async fn lock_tables(&mut self, names: &[WrittenName], excludes_writers: bool, waits: bool) -> Result<()> {
        self.begin_statement(false)?;
        self.transaction.require_block("LOCK TABLE")?;
        let resolve = |catalog: &Catalog| {
            let relations = names.iter().map(|name| catalog.relation_on(name, self.session.path()).cloned());
            let relations = relations.collect::<Result<Vec<_>>>()?;
            let need = match excludes_writers {
                true => Need::to_lock(catalog, &relations),
                false => Need::Each(relations.iter().map(|relation| (Privilege::Select, relation.clone())).collect()),
            };
            self.frontend.access.require(&self.caller, need)?;
            Ok(if excludes_writers { relations } else { Vec::new() })
        };
        let if_locked = if waits { IfLocked::Wait } else { IfLocked::Fail };
        self.interrupt.guard(&mut self.wire, self.transaction.lock_tables(resolve, if_locked)).await
    }

    async fn truncate(&mut self, deletions: &[(WrittenName, sql::Statement)], restarts: bool) -> Result<()> {
        self.begin_change(Need::AnyWrite).await?;
        for (name, deletion) in deletions {
            self.write(&Parsed::new(None, &[]), deletion, &[], false).await?;
            let catalog = self.interrupt.guard(&mut self.wire, self.transaction.catalog()).await?;
            let table = catalog.table_on(name, self.session.path())?.lineage;
            for object in catalog.objects().filter(|object| restarts && object.owner == Some(table)) {
                let Some(sequence) = object.sequence() else { continue };
                let restart = self.caller.signed(catalog.restarting(object, sequence.start.into(), false));
                self.change_catalog(Change::Relation(restart), false).await?;
            }
        }
        Ok(())
    }

    /// The table and its rows come at one time.
    async fn create_as(&mut self, statement: &Alter, parameters: &[ScalarValue]) -> Result<String> {
        self.interrupt.limit_to(self.frontend.query_time);
        let catalog = self.interrupt.guard(&mut self.wire, self.transaction.catalog()).await?;
        let (create, insert) = self.session.table_of_query(&catalog, statement)?;
        let steps_before = self.transaction.deferred_count();
        self.change_catalog(Change::Relation(self.caller.signed(create.clone())), false).await?;
        match insert.filter(|_| self.transaction.deferred_count() > steps_before) {
            Some(insert) => {
                let (rows, _) = self.write(&Parsed::new(None, &[]), &insert, parameters, false).await?;
                if rows > 0
                    && let Some(then) = self.transaction.snapshot_catalog()?
                {
                    self.session.require_same_table(&then, statement, &create)?;
                }
                Ok(format!("SELECT {rows}"))
            }
            None => Ok("CREATE TABLE AS".to_owned()),
        }
    }

    pub async fn change_catalog(&mut self, change: Change, is_last: bool) -> Result<()> {
        let new_verifier = change.new_verifier(&self.caller.name).map(str::to_owned);
        let preparing = Box::pin(self.transaction.prepare_change(change, &self.session, is_last));
        let ready = self.interrupt.guard(&mut self.wire, preparing).await?;
        let Changed { notices, is_committed, created } = Box::pin(self.transaction.finish_change(ready)).await?;
        self.stay_signed_in(new_verifier.as_deref().filter(|_| is_committed));
        self.tell(&notices);
        let Some(relation) = created else { return Ok(()) };
        let waited = self.wait_for(&relation).await;
        self.frontend.settle_build(&relation, &[], waited).await
    }

    fn tell(&mut self, notices: &[Notice]) {
        for notice in notices {
            match notice {
                Notice::Info(text) => self.wire.put_notice("NOTICE", text),
                Notice::Warning(text) => self.wire.put_notice("WARNING", text),
            }
        }
    }

    pub async fn commit_if_implicit(&mut self) -> Result<()> {
        if self.transaction.is_explicit() {
            return Ok(());
        }
        if !self.transaction.has_changes() {
            self.transaction.roll_back();
            return Ok(());
        }
        // The limit on a query's time is not for builds.
        if self.transaction.has_deferred() {
            Box::pin(self.commit()).await
        } else {
            Box::pin(self.transaction.commit()).await
        }
    }

    /// `COMMIT`. If it only creates views and indexes, it ends as a lone `CREATE` does: with all of them built, or none left.
    pub async fn commit(&mut self) -> Result<()> {
        self.interrupt.start_clock(self.settings.limit("statement_timeout"));
        let only_creates = self.transaction.only_creates();
        let new_verifier = self.transaction.new_verifier();
        let created = self.transaction.commit_and_list().await?;
        self.stay_signed_in(new_verifier.as_deref());
        if !only_creates || created.iter().any(|relation| relation.is_table()) {
            return self.wait_for_all(&created).await;
        }
        for relation in &created {
            let waited = self.wait_for(relation).await;
            self.frontend.settle_build(relation, &created, waited).await?;
        }
        Ok(())
    }

    /// Waits for the views of a commit that can't be taken back. They stay whatever happens, so that it is whole.
    async fn wait_for_all(&mut self, created: &[Arc<Relation>]) -> Result<()> {
        for relation in created {
            match self.wait_for(relation).await {
                Ok(()) => {}
                // Another has dropped it since.
                Err(error) if error.sqlstate == SqlState::UNDEFINED_TABLE => {}
                Err(error) if [SqlState::QUERY_CANCELED, node::UNAVAILABLE].contains(&error.sqlstate) => {
                    self.wire.put_notice("WARNING", "the transaction is committed, and its views go on being built");
                    break;
                }
                Err(error) => {
                    let message =
                        format!("the transaction is committed, but \"{}\" can't be read: {error}", relation.name);
                    return Err(
                        Error::new(SqlState::OUTCOME_UNKNOWN, message).with_hint("Drop it, or make room for it.")
                    );
                }
            }
        }
        Ok(())
    }

    async fn wait_for(&mut self, relation: &Arc<Relation>) -> Result<()> {
        self.interrupt.watch(build(&self.frontend.node, relation, &mut self.wire)).await
    }
}

/// Waits until a new relation can be read, and meanwhile tells the client how far it has come.
async fn build(node: &Node, relation: &Relation, wire: &mut Wire) -> Result<()> {
    let mut built = std::pin::pin!(node.built(relation));
    loop {
        let progress = async {
            tokio::time::sleep(PROGRESS_PERIOD).await;
            node.built_share(relation).await
        };
        let share = tokio::select! {
            outcome = &mut built => return outcome,
            share = progress => share,
        };
        wire.put_notice("NOTICE", &format!("\"{}\" is about {:.0}% built", relation.name, 100.0 * share));
        // The build goes on without its client.
        _ = wire.flush().await;
    }
}
