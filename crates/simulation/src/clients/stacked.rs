//! Views whose owners need not have computed them alike: of the clock, that fail now and then, and that are built again with
//! whatever hot keys they then find. Each has another on it.

use std::collections::BTreeMap;

use node::{Node, Time};
use sql::{Result, SqlState};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::{Clients, altered, is_paused};
use crate::context::{NodeId, chance, count, draw, ms, pick, up_to};
use crate::history::{self, RELATIONS, Rows};
use crate::libc_hooks::EPOCH;
use crate::world::World;

/// Parcels fall due this far apart, so that each depot has several in a tick.
const DUE_SPACING_MS: u64 = 30;
const PARCELS: u64 = 2000;
const DEPOTS: u64 = 4;

pub const VIEWS: [(&str, &str); 6] = [
    (
        "overdue",
        "CREATE MATERIALIZED VIEW overdue AS SELECT id % 4 AS depot, count(*) AS parcels
         FROM generate_series(1::BIGINT, 2000) AS id
         WHERE timestamptz '2027-01-15 08:00:00+00' + id * interval '30 ms' < now() GROUP BY 1",
    ),
    ("odd", "CREATE MATERIALIZED VIEW odd AS SELECT depot FROM overdue WHERE parcels % 2 = 1"),
    ("priced", "CREATE MATERIALIZED VIEW priced AS SELECT id, 100 / (id + region) AS price FROM customers"),
    ("dear", "CREATE MATERIALIZED VIEW dear AS SELECT count(*) FROM priced WHERE price > 12"),
    (
        "recent",
        "CREATE MATERIALIZED VIEW recent WITH (key = 'customer') AS SELECT customer, id FROM orders WHERE id > 0",
    ),
    ("busy", "CREATE MATERIALIZED VIEW busy AS SELECT customer, count(*) FROM recent GROUP BY customer"),
];
/// What subscribers follow, with a column that can be filtered, and its position.
pub const FOLLOWED: [(&str, &str, usize); 4] =
    [("overdue", "depot", 0), ("recent", "customer", 0), ("recent", "id", 1), ("orders", "customer", 1)];

pub fn is_on() -> bool {
    std::env::var_os("SIMULATION_STACKED").is_some()
}

pub fn has(relation: &str) -> bool {
    VIEWS.iter().any(|(name, _)| *name == relation)
}

pub fn may_be_paused(relation: &str) -> bool {
    ["recent", "busy"].contains(&relation)
}

/// Stands for the answer of a view that fails.
pub fn failure() -> Rows {
    [(Vec::new(), -1)].into()
}

/// A view at the tick `time`, given each customer's region and the orders.
pub fn compute(relation: &str, time: Time, regions: &BTreeMap<i64, i64>, orders: &Rows) -> Rows {
    let counts = |keys: Vec<i64>| {
        let mut counts = BTreeMap::<i64, i64>::new();
        keys.into_iter().for_each(|key| *counts.entry(key).or_default() += 1);
        counts.into_iter()
    };
    let due = (1..=PARCELS).filter(|id| EPOCH.as_millis() as u64 + id * DUE_SPACING_MS < time.0);
    let overdue = || counts(due.map(|id| (id % DEPOTS) as i64).collect());
    let price = |(&id, region): (&i64, &i64)| Some((id, 100_i64.checked_div(id + region)?));
    let rows: Vec<Vec<i64>> = match (relation, regions.iter().map(price).collect::<Option<Vec<_>>>()) {
        ("overdue", _) => overdue().map(|(depot, parcels)| vec![depot, parcels]).collect(),
        ("odd", _) => overdue().filter(|(_, parcels)| parcels % 2 == 1).map(|(depot, _)| vec![depot]).collect(),
        ("priced" | "dear", None) => return failure(),
        ("priced", Some(prices)) => prices.into_iter().map(|(id, price)| vec![id, price]).collect(),
        ("dear", Some(prices)) => vec![vec![prices.iter().filter(|(_, price)| *price > 12).count() as i64]],
        ("recent", _) => orders.keys().map(|order| vec![order[1], order[0]]).collect(),
        ("busy", _) => counts(orders.keys().map(|order| order[1]).collect()).map(|(id, n)| vec![id, n]).collect(),
        (other, _) => unreachable!("there is no view {other}"),
    };
    let mut counted = Rows::new();
    rows.into_iter().for_each(|row| history::add(&mut counted, row, 1));
    counted
}

impl Clients {
    /// Pauses a view for a moment. It ends with a `RESUME` even once the producers have stopped.
    pub(super) async fn build_again(&self, node: &Node) -> Result<()> {
        sleep(up_to(ms(1500))).await;
        if self.state().max_pause.is_some() {
            node.alter(|it| altered(it, "ALTER MATERIALIZED VIEW recent PAUSE")).await?;
            count("views built again", 1);
        }
        node.alter(|it| altered(it, "ALTER MATERIALIZED VIEW recent RESUME")).await.map(drop)
    }

    pub(super) async fn read_stacked(&self, node: &Node) -> Result<()> {
        let ((relation, _), latest) = (pick(&VIEWS), self.state().history.latest);
        match self.read(node, relation, chance(0.5).then(|| Time(latest.0.saturating_sub(draw(0..6000))))).await {
            Err(error) if is_paused(relation, &error) => Ok(()),
            Err(error) if error.sqlstate == SqlState::OUT_OF_MEMORY => {
                count("reads of emptied views", 1);
                Ok(())
            }
            outcome => outcome,
        }
    }

    /// Ends once every view has been read through `node`, so that none is still emptied or paused.
    pub fn await_views(&self, world: &mut World, node: NodeId) -> JoinHandle<()> {
        let clients = self.clone();
        world.spawn(node, async move |node| {
            for relation in RELATIONS.into_iter().chain(history::SLICED).chain(VIEWS.map(|(name, _)| name)) {
                while let Err(error) = clients.read(&node, relation, None).await {
                    if !has(relation) && (error.sqlstate == SqlState::UNDEFINED_TABLE || is_paused(relation, &error)) {
                        break;
                    }
                    sleep(ms(500)).await;
                }
            }
        })
    }
}
