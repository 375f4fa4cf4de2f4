//! Changes to the catalog, and the commits that they take part in.
//!
//! Every change to the catalog waits for its transaction's commit, so a rollback has nothing to undo. A statement
//! that is a whole transaction is made directly, on the latest catalog, and so never conflicts with another.

use std::sync::Arc;
use std::time::Duration;

use node::Node;
use sql::{Alter, Altered, Change, Error, Notice, Relation, Result, Rights, SqlState};

use super::connection::Connection;
use super::wire::Wire;

const PROGRESS_PERIOD: Duration = Duration::from_secs(2);

impl Connection {
    /// `is_last` says that an implicit transaction ends with this statement.
    pub async fn alter(&mut self, statement: &Alter, is_last: bool) -> Result<()> {
        self.begin_change(Rights::Administer).await?;
        let statement = statement.within(self.session.zone(), self.session.path());
        self.change_catalog(Change::Relation(statement), is_last).await
    }

    pub async fn change_catalog(&mut self, change: Change, is_last: bool) -> Result<()> {
        if is_last && !self.transaction.is_explicit() && !self.transaction.has_changes() {
            return self.change_at_once(&change).await;
        }
        let latest = self.interrupt.guard(&mut self.wire, self.frontend.node.catalog()).await?;
        self.require(change.rights(&self.caller.name))?;
        let notices = self.transaction.defer(&latest, &change)?;
        self.tell(&notices);
        Ok(())
    }

    fn tell(&mut self, notices: &[Notice]) {
        for notice in notices {
            match notice {
                Notice::Info(text) => self.wire.put_notice("NOTICE", text),
                Notice::Warning(text) => self.wire.put_notice("WARNING", text),
            }
        }
    }

    async fn change_at_once(&mut self, change: &Change) -> Result<()> {
        // Its locks, if it has any, are let go of before the build.
        self.transaction.commit().await?;
        let Altered { catalog, created, notices } = self.frontend.alter(&self.caller, change).await?;
        self.stay_signed_in(change.new_verifier(&self.caller.name));
        self.tell(&notices);
        let Some(relation) = created.and_then(|id| catalog?.by_id(id).cloned()) else { return Ok(()) };
        let waited = self.wait_for(&relation).await;
        self.frontend.settle_build(&relation, &[], waited).await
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
