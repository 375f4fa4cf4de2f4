//! Clients that replace all the rows of two tables by a staged write, and that check that nobody ever sees part of one.
//!
//! Each write has an id. Its rows follow from that and bear it, so any answer says which write it must be the whole of.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::TryStreamExt;
use node::{Node, Reading, StagedWrite, Start, Time};
use sql::{Result, Scan, Source, SqlState};
use tokio::time::sleep;

use super::commits::rows_of;
use super::{Clients, OUTCOME_UNKNOWN, altered, each_once, record_batch};
use crate::context::{self, chance, count, draw, pick, up_to};
use crate::history::{self, Rows};

const SCHEMA: [(&str, &str); 4] = [
    ("stock", "TABLE IF NOT EXISTS stock (item BIGINT PRIMARY KEY, id BIGINT NOT NULL)"),
    ("sales", "TABLE IF NOT EXISTS sales (item BIGINT NOT NULL, id BIGINT NOT NULL)"),
    ("sold", "MATERIALIZED VIEW IF NOT EXISTS sold AS SELECT count(*), id FROM sales GROUP BY id"),
    (
        "both",
        "MATERIALIZED VIEW IF NOT EXISTS \"both\" AS SELECT a.id AS a, b.id FROM stock a JOIN sales b USING (item)",
    ),
];

/// What clients have been told.
#[derive(Default)]
pub struct Told {
    /// For each write that has asked to be published: whether it may have been.
    may_show: BTreeMap<i64, bool>,
    last_id: i64,
    /// The write that each time is known to show.
    shown: BTreeMap<Time, i64>,
}

/// The rows of `relation` once write `id` has taken effect. Before the first, the id is zero.
fn expected(relation: &str, id: i64) -> Rows {
    let items = if id == 0 { 0 } else { 5 + id * 7 % 40 };
    match relation {
        "stock" | "sales" => (0..items).map(|item| (vec![item, id], 1)).collect(),
        _ if items == 0 => Rows::new(),
        "sold" => [(vec![items, id], 1)].into(),
        _ => [(vec![id, id], items)].into(),
    }
}

impl Clients {
    pub(super) async fn stage_or_check(&self, node: &Node) -> Result<()> {
        let Some(max_pause) = self.state().max_pause else { return Ok(()) };
        sleep(up_to(max_pause / 4)).await;
        if node.catalog().await?.relation("both").is_err() {
            for (_, definition) in SCHEMA {
                node.alter(|catalog| altered(catalog, &format!("CREATE {definition}"))).await?;
            }
        }
        let outcome = match draw(0..4) {
            0 => self.follow_staged(node).await,
            1 => self.check_staged(&*node.read(None).await?).await,
            _ => self.replace_all(node).await,
        };
        outcome.or_else(|error| if error.sqlstate == SqlState::SERIALIZATION_FAILURE { Ok(()) } else { Err(error) })
    }

    async fn replace_all(&self, node: &Node) -> Result<()> {
        let catalog = node.catalog().await?;
        let tables = [catalog.table("stock")?.id, catalog.table("sales")?.id];
        let staged = node.stage(&tables, Arc::new(|_| Ok(()))).await?;
        let mut id = self.fill(&staged).await?;
        if chance(0.3) {
            let savepoint = staged.read().await?.time();
            let later = self.fill(&staged).await?;
            if chance(0.5) { staged.undo_after(savepoint).await? } else { id = later }
        }
        self.check_staged(&*node.read(None).await?).await?;
        if chance(0.3) {
            count("staged writes abandoned", 1);
            return Ok(());
        }
        self.state().staged.may_show.insert(id, true);
        let outcome = staged.publish().await;
        self.record(|state| match &outcome {
            Ok(time) => state.staged.see(*time, id),
            Err(error) if error.sqlstate == OUTCOME_UNKNOWN => {}
            Err(_) => {
                assert!(
                    !state.staged.shown.values().any(|shown| *shown == id),
                    "write {id} was refused, and yet shows"
                );
                state.staged.may_show.insert(id, false);
            }
        });
        count("staged writes published", outcome.is_ok().into());
        outcome.map(drop)
    }

    /// Stages the rows of a new write in the place of all others, and gives its id.
    async fn fill(&self, staged: &StagedWrite) -> Result<i64> {
        let id = {
            let told = &mut self.state().staged;
            told.last_id += 1;
            told.last_id
        };
        let catalog = staged.read().await?.catalog().clone();
        for name in ["stock", "sales"] {
            let table = catalog.table(name)?;
            staged.truncate(table).await?;
            for rows in Vec::from_iter(expected(name, id)).chunks(20) {
                staged.write(vec![(table.clone(), table.check(&record_batch(&table.signed_schema(), rows))?)]).await?;
            }
        }
        Ok(id)
    }

    async fn check_staged(&self, reading: &Reading) -> Result<()> {
        for (name, _) in SCHEMA {
            let rows = rows_of(reading, reading.catalog().relation(name)?).await?;
            self.record(|state| state.staged.check(reading.time(), name, &rows));
        }
        Ok(())
    }

    async fn follow_staged(&self, node: &Node) -> Result<()> {
        let (name, _) = pick(&SCHEMA);
        let named = node.catalog().await?.relation(name)?.clone();
        let scan = Arc::new(Scan::everything(&named)?);
        let contact = Some(node::Contact::default());
        let request = node::Subscribe { scan, named: vec![named], start: Start::Snapshot, merge: false, contact };
        let mut changes = node.subscribe(request).await?;
        let mut rows = Rows::new();
        let mut parts = Vec::new();
        for _ in 0..draw(10..60) {
            let change = changes.try_next().await?.expect("a subscription ends only with an error");
            parts.push(change.rows);
            if change.complete {
                each_once(&std::mem::take(&mut parts))
                    .into_iter()
                    .for_each(|(row, diff)| history::add(&mut rows, row, diff));
                self.record(|state| state.staged.check(change.time, name, &rows));
            }
        }
        Ok(())
    }
}

impl Told {
    fn check(&mut self, time: Time, relation: &str, rows: &Rows) {
        let id = rows.keys().next().map_or(0, |row| row[1]);
        assert!(*rows == expected(relation, id) || !context::is_alive(), "at {time}, {relation} is partial: {rows:?}");
        self.see(time, id);
    }

    /// Writers hold the tables in turn, and take their ids meanwhile, so ids rise with time.
    fn see(&mut self, time: Time, id: i64) {
        assert!(id == 0 || self.may_show.get(&id) == Some(&true), "write {id} shows at {time}, and was not published");
        let earlier = self.shown.range(..=time).next_back().map_or(0, |(_, id)| *id);
        let later = self.shown.range(time..).next().map_or(id, |(_, id)| *id);
        assert!(earlier <= id && id <= later, "write {id} shows at {time}, between {earlier} and {later}");
        self.shown.insert(time, id);
    }
}
