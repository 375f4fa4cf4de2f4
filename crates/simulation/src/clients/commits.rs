//! A client whose commits both write and change the catalog, in the steps that the gateway takes.
//!
//! One kind creates the table `guest` with a row, and adds that row to the table `register`. The other drops `guest`, and
//! takes its row out of `register`. So at every time the two have the same rows, or else some commit was not whole.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::TryStreamExt;
use node::{Node, Reading};
use parking_lot::Mutex;
use sql::{Altered, Catalog, Created, Deferred, Relation, Result, Scan, Source, SqlState, Staging};
use tokio::time::sleep;

use super::{Clients, OUTCOME_UNKNOWN, altered, each_once, record_batch, statement};
use crate::context::{self, chance, count, up_to};
use crate::history::{Insert, Rows};

impl Clients {
    pub(super) async fn commit(&self, node: &Node) -> Result<()> {
        let Some(max_pause) = self.state().max_pause else { return Ok(()) };
        sleep(up_to(max_pause / 4)).await;
        node.alter(|catalog| altered(catalog, "CREATE TABLE IF NOT EXISTS register (id BIGINT NOT NULL)")).await?;
        match self.check_and_commit(node).await {
            // Another commit came first, or has the lock.
            Err(error)
                if [SqlState::SERIALIZATION_FAILURE, SqlState::UNDEFINED_TABLE, node::NEEDS_LOCK]
                    .contains(&error.sqlstate) =>
            {
                count(if error.sqlstate == node::NEEDS_LOCK { "commits that met a lock" } else { "commits lost" }, 1);
                Ok(())
            }
            outcome => outcome,
        }
    }

    async fn check_and_commit(&self, node: &Node) -> Result<()> {
        let register = node.catalog().await?.table("register")?.clone();
        let mut lock = None;
        if chance(0.3) {
            let mut wanted = node::LockSet::default();
            wanted.add_table(register.id);
            node.lock(&mut lock, wanted, node::IfLocked::Wait).await?;
        }
        let reading = node.read(None).await?;
        let catalog = reading.catalog().clone();
        let guests = match catalog.table("guest") {
            Ok(guest) => Some(rows_of(&reading, guest).await?),
            Err(_) => None,
        };
        let registered = rows_of(&reading, &register).await?;
        let is_whole = guests.as_ref().map_or(registered.is_empty(), |rows| rows.len() == 1 && *rows == registered);
        assert!(is_whole || !context::is_alive(), "at {}, {guests:?} are registered as {registered:?}", reading.time());
        drop(reading);

        let id = self.state().history.begin_insert();
        let write = |table: &Arc<Relation>, id, diff| {
            table.check(&record_batch(&table.signed_schema(), &[(vec![id], diff)])).map(|rows| (table.clone(), rows))
        };
        let mut writes = vec![write(catalog.table("notes")?, id, 1)?];
        let mut deferred = Deferred::default();
        let mut staged = Created::new();
        if let Some(row) = registered.keys().next() {
            deferred.push(&catalog, &sql::Change::Relation(statement("DROP TABLE guest")?))?;
            writes.push(write(&register, row[0], -1)?);
        } else {
            deferred.push(&catalog, &sql::Change::Relation(statement("CREATE TABLE guest (id BIGINT NOT NULL)")?))?;
            staged = stage(node, &mut deferred, &catalog, Staging { process: 0, number: id as u64 }).await?;
            for table in staged.values().chain([&register]) {
                writes.push(write(table, id, 1)?);
            }
        }
        let change = |catalog: &Catalog| Ok(changed_to(deferred.apply(catalog, &staged)?.catalog));
        let outcome = node.alter_and_write(&writes, lock.as_ref(), change).await;
        if outcome.as_ref().is_err_and(|error| error.sqlstate != OUTCOME_UNKNOWN) {
            self.record(|state| state.history.end_insert(id, Insert::Refused));
        }
        outcome?;
        count("commits that changed the catalog", 1);
        let notes = rows_of(&*node.read(None).await?, &writes[0].0).await?;
        assert!(notes.get(&vec![id]) == Some(&1) || !context::is_alive(), "commit {id} has lost its write");
        Ok(())
    }
}

/// Also drops what earlier commits have left. One that is still under way then fails, as it does after an eviction.
async fn stage(node: &Node, deferred: &mut Deferred, catalog: &Arc<Catalog>, staging: Staging) -> Result<Created> {
    let wanted = BTreeSet::from([deferred.preview(catalog)?.table("guest")?.id]);
    let staged = Mutex::new(Created::new());
    let change = |catalog: &Catalog| {
        let swept = catalog.unstage(|_| true).catalog;
        let (catalog, tables) = deferred.stage(swept.as_ref().unwrap_or(catalog), &wanted, staging)?;
        *staged.lock() = tables;
        Ok(changed_to(catalog))
    };
    node.alter(change).await?;
    Ok(staged.into_inner())
}

fn changed_to(catalog: Catalog) -> Altered {
    Altered { catalog: Some(catalog), created: None, notices: Vec::new() }
}

pub(super) async fn rows_of(reading: &Reading, table: &Arc<Relation>) -> Result<Rows> {
    let batches: Vec<_> = reading.scan(Arc::new(Scan::everything(table)?)).try_collect().await?;
    Ok(each_once(&batches))
}
