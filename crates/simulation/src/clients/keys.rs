//! Clients whose writes depend on what is stored under a primary key.
//!
//! One kind adds one to a counter, at its owner or under a lock, and is told the sum. The other books several seats, of
//! which it must get all or none.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use node::{IfLocked, LockSet, Node, Permission};
use sql::{Changes, KeyedWrite, Reach, Result, Session, SqlState};
use tokio::time::sleep;

use super::commits::rows_of;
use super::{Clients, OUTCOME_UNKNOWN, altered, each_once, record_batch};
use crate::context::{self, chance, count, draw, up_to};

const TABLES: [&str; 2] = [
    "CREATE TABLE IF NOT EXISTS counters (k BIGINT PRIMARY KEY, n BIGINT NOT NULL)",
    "CREATE TABLE IF NOT EXISTS seats (seat BIGINT PRIMARY KEY, booking BIGINT NOT NULL)",
];
const SEATS_A_BOOKING: usize = 3;
const WRITES_A_SESSION: usize = 10;
const UNIQUE_VIOLATION: SqlState = SqlState::new(b"23505");

/// What these clients have been told.
#[derive(Default)]
pub struct Told {
    counters: BTreeMap<i64, Counter>,
    /// Whether each booking took effect, if that is known.
    bookings: Vec<Option<bool>>,
}

#[derive(Default)]
struct Counter {
    /// The increments that have begun, and have not been refused.
    possible: i64,
    sums: BTreeSet<i64>,
}

impl Clients {
    pub(super) async fn write_by_key(&self, node: &Node) -> Result<()> {
        for table in TABLES {
            node.alter(|catalog| altered(catalog, table)).await?;
        }
        let session = Session::default();
        for _ in 0..WRITES_A_SESSION {
            let Some(max_pause) = self.state().max_pause else { break };
            if chance(0.3) {
                sleep(up_to(max_pause)).await;
            }
            if chance(0.5) { self.increment(node, &session).await? } else { self.book(node).await? }
        }
        Ok(())
    }

    async fn increment(&self, node: &Node, session: &Session) -> Result<()> {
        let key = draw(0..2_i64);
        let text = format!(
            "INSERT INTO counters VALUES ({key}, 1) ON CONFLICT (k) DO UPDATE SET n = counters.n + 1 RETURNING n"
        );
        let plan = session.prepare(&node.catalog().await?, &sql::parse(&text)?[0], &[])?;
        let Reach::OneKey(write) = plan.reach(None, &[])? else { panic!("it names one key") };
        let least = {
            let mut state = self.state();
            let counter = state.told.counters.entry(key).or_default();
            counter.possible += 1;
            counter.sums.last().map_or(1, |sum| sum + 1)
        };
        let outcome =
            if chance(0.7) { node.write_by_key(&write, allowed()).await } else { under_lock(node, &write, key).await };
        self.record(|state| {
            let counter = state.told.counters.entry(key).or_default();
            match &outcome {
                Ok(changes) => {
                    let sum = each_once(&changes.as_ref().expect("the row is small").returned)[&Vec::new()];
                    assert!(sum >= least && counter.sums.insert(sum), "counter {key} has lost an increment, at {sum}");
                    assert!(sum <= counter.possible, "counter {key} is {sum} after {} increments", counter.possible);
                    count("increments by key", 1);
                }
                Err(error) => counter.possible -= i64::from(error.sqlstate != OUTCOME_UNKNOWN),
            }
        });
        match outcome {
            Err(error) if error.sqlstate == SqlState::SERIALIZATION_FAILURE => Ok(()),
            outcome => outcome.map(drop),
        }
    }

    async fn book(&self, node: &Node) -> Result<()> {
        let table = node.catalog().await?.table("seats")?.clone();
        self.state().told.bookings.push(None);
        let booking = self.state().told.bookings.len() - 1;
        // Bookings that are made at about the same time often overlap.
        let first = (2 * booking + draw(0..2 * SEATS_A_BOOKING)) as i64;
        let wanted = first..first + SEATS_A_BOOKING as i64;
        let rows = Vec::from_iter(wanted.clone().map(|seat| (vec![seat, booking as i64], 1)));
        let batch = table.check(&record_batch(&table.signed_schema(), &rows))?;
        let outcome = node.insert(vec![(table.clone(), batch)], None, allowed()).await;
        if !outcome.as_ref().is_err_and(|error| error.sqlstate == OUTCOME_UNKNOWN) {
            self.record(|state| state.told.bookings[booking] = Some(outcome.is_ok()));
        }
        match outcome {
            Err(error) if error.sqlstate == UNIQUE_VIOLATION => count("inserts of a key that exists", 1),
            outcome => drop(outcome?),
        }
        let known = self.state().told.bookings.clone();
        let seats = rows_of(&*node.read(None).await?, &table).await?;
        if context::is_alive() {
            assert!(
                seats.keys().any(|row| wanted.contains(&row[0])),
                "booking {booking} did not get seats that are free"
            );
            let mut taken = BTreeMap::<usize, usize>::new();
            seats.keys().for_each(|row| *taken.entry(row[1] as usize).or_default() += 1);
            assert!(taken.values().all(|&seats| seats == SEATS_A_BOOKING), "a booking is not whole: {taken:?}");
            for (booking, took_effect) in known.into_iter().enumerate() {
                assert!(
                    took_effect.is_none_or(|it| it == taken.contains_key(&booking)),
                    "booking {booking} was told wrongly"
                );
            }
        }
        Ok(())
    }
}

/// As a transaction does it.
async fn under_lock(node: &Node, write: &KeyedWrite, key: i64) -> Result<Option<Changes>> {
    let table = write.table();
    let mut lock = None;
    let mut wanted = LockSet::default();
    wanted.add_keys(table, write.key());
    node.lock(&mut lock, wanted, IfLocked::Wait).await?;
    let stored = rows_of(&*node.read(None).await?, table).await?.into_iter().find(|(row, _)| row[0] == key);
    let changes = write.apply(stored.map(|row| record_batch(&table.signed_schema(), &[row])).as_ref())?;
    let batches =
        changes.iter().flat_map(|changes| &changes.batches).map(|batch| (table.clone(), batch.clone())).collect();
    node.write(batches, lock.as_ref(), allowed()).await.map(|_| changes)
}

fn allowed() -> Permission {
    Arc::new(|_| Ok(()))
}
