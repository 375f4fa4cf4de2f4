//! `CREATE` and `DROP`, and the commits that they take part in.
//!
//! Nothing is dropped or replaced before its transaction commits. A `CREATE` destroys nothing, and takes effect at once
//! so that what it builds can be read, unless it follows a `DROP` that is still waiting.

use std::sync::Arc;
use std::time::Duration;

use node::Node;
use sql::{Alter, Altered, Relation, Result, Rights, SqlState};

use super::connection::Connection;
use super::wire::Wire;
use crate::transaction::after_part;

const PROGRESS_PERIOD: Duration = Duration::from_secs(2);

impl Connection {
    /// `is_last` says that an implicit transaction ends with this statement.
    pub async fn alter(&mut self, statement: &Alter, is_last: bool) -> Result<()> {
        self.begin_change(Rights::Administer)?;
        let is_explicit = self.transaction.is_explicit();
        let must_wait = if is_explicit { self.transaction.has_deferred() } else { self.transaction.has_changes() };
        if is_last && !is_explicit && !must_wait {
            return self.alter_at_once(statement).await;
        }
        let latest = self.interrupt.guard(&mut self.wire, self.gateway.node.catalog()).await?;
        if !must_wait && !latest.is_destructive(statement) {
            return self.alter_at_once(statement).await;
        }
        self.require(Rights::Administer)?;
        let (notices, creates) = self.transaction.defer(&latest, statement)?;
        notices.iter().for_each(|notice| self.wire.put_notice("NOTICE", notice));
        if creates && !self.transaction.drops_anything() {
            self.commit_early().await?;
        }
        Ok(())
    }

    async fn alter_at_once(&mut self, statement: &Alter) -> Result<()> {
        self.commit_early().await?;
        let Altered { catalog, created, notices } = self.gateway.alter(&self.caller, statement).await?;
        notices.iter().for_each(|notice| self.wire.put_notice("NOTICE", notice));
        let Some(catalog) = catalog else { return Ok(()) };
        if self.transaction.is_explicit() {
            self.wire.put_notice("NOTICE", &format!("{} has taken effect, and ROLLBACK won't undo it", statement.tag));
        }
        self.transaction.forget_time();
        let Some(relation) = created.and_then(|id| catalog.by_id(id)) else { return Ok(()) };
        let waited = self.wait_for(relation).await;
        self.gateway.settle_build(relation, waited).await
    }

    /// Commits what an implicit transaction has done so far, for a statement that can't go on without that.
    pub async fn commit_early(&mut self) -> Result<()> {
        if self.transaction.is_explicit() {
            return Ok(());
        }
        let has_changes = self.transaction.has_changes();
        let created = self.transaction.commit_and_list().await?;
        self.committed_early |= has_changes;
        for relation in created {
            let waited = self.wait_for(&relation).await;
            self.gateway.settle_build(&relation, waited).await?;
        }
        Ok(())
    }

    pub async fn commit_if_implicit(&mut self) -> Result<()> {
        if self.transaction.is_explicit() {
            return Ok(());
        }
        // The limit on a query's time is not for builds.
        if self.transaction.has_deferred() { self.commit().await } else { self.transaction.commit().await }
    }

    /// `COMMIT`. A request to cancel that comes after it has taken effect ends only the wait for its views.
    pub async fn commit(&mut self) -> Result<()> {
        self.interrupt.start_clock(self.settings.limit("statement_timeout"));
        for relation in self.transaction.commit_and_list().await? {
            match self.wait_for(&relation).await {
                Err(error) if [SqlState::QUERY_CANCELED, node::UNAVAILABLE].contains(&error.sqlstate) => {
                    self.wire.put_notice("WARNING", "the transaction is committed, and its views go on being built");
                    break;
                }
                waited => self
                    .gateway
                    .settle_build(&relation, waited)
                    .await
                    .map_err(|error| after_part(&format!("All was committed but \"{}\".", relation.name), error))?,
            }
        }
        Ok(())
    }

    async fn wait_for(&mut self, relation: &Arc<Relation>) -> Result<()> {
        self.interrupt.watch(build(&self.gateway.node, relation, &mut self.wire)).await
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
