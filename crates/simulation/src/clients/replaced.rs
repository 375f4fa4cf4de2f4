//! Producers and sources whose small batches replace large rows, and so are staged, beside transactions that have locked single keys.
//!
//! A batch gives one stamp to all the shared keys. A transaction counts up one row and keeps its stamp, so those always agree.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, StringArray};
use arrow::datatypes::Int64Type;
use futures::TryStreamExt;
use futures::future::Either;
use node::{IfLocked, LockSet, Node, Position, Time};
use sql::{Relation, Result, Scan, Source, SqlState};
use tokio::time::sleep;

use super::{Clients, altered};
use crate::context::{self, chance, count, draw, ms, up_to};

const TABLE: &str = "CREATE TABLE IF NOT EXISTS pages (k BIGINT PRIMARY KEY, stamp BIGINT NOT NULL, n BIGINT NOT NULL, body TEXT NOT NULL)";
const SHARED_KEYS: Range<i64> = 0..16;
/// Most of these are in no batch.
const LOCKED_KEYS: Range<i64> = 13..24;
const BODY_BYTES: usize = 32 << 10;

/// A row's stamp and count.
type Row = (i64, i64);

impl Clients {
    pub(super) async fn replace_large_rows(&self, node: &Node) -> Result<()> {
        let Some(table) = self.pages(node).await? else { return Ok(()) };
        let (name, allowed) = (format!("replacer {}", draw(0..u64::MAX)), Arc::new(|_: &_| Ok(())));
        let mut writer = match chance(0.5) {
            true => Either::Left(node.producer(&name, allowed).await?),
            false => Either::Right(node.position_writer(&name, allowed).await?),
        };
        for (seq, body_bytes) in [(1, BODY_BYTES), (2, 0)] {
            let rows = batch(&table, SHARED_KEYS, (draw(1..i64::MAX), 0), body_bytes)?;
            let time = match &mut writer {
                Either::Left(producer) => producer.send(seq, &table, rows).await?.await?.time,
                Either::Right(source) => {
                    source.send(Position { offset: seq, ..Position::default() }, &[(table.clone(), rows)]).await?;
                    source.flush().await?;
                    source.committed().filter(|(position, _)| position.offset == seq).expect("it has committed").1
                }
            };
            let rows = rows_at(node, &table, Some(time)).await?;
            // Another's batch may have had the same tick.
            assert!(rows.contains_key(&SHARED_KEYS.start) || !context::is_alive(), "a batch is lost at {time}");
            // Owners tell of their rows' sizes twice a second.
            sleep(up_to(ms(1_500))).await;
        }
        Ok(())
    }

    pub(super) async fn hold_a_key(&self, node: &Node) -> Result<()> {
        let Some(table) = self.pages(node).await? else { return Ok(()) };
        match count_up(node, &table, draw(LOCKED_KEYS)).await {
            Err(error) if error.sqlstate == SqlState::SERIALIZATION_FAILURE => Ok(()),
            outcome => outcome,
        }
    }

    async fn pages(&self, node: &Node) -> Result<Option<Arc<Relation>>> {
        if self.state().max_pause.is_none() {
            return Ok(None);
        }
        sleep(up_to(ms(1_000))).await;
        node.alter(|catalog| altered(catalog, TABLE)).await?;
        Ok(Some(node.catalog().await?.table("pages")?.clone()))
    }
}

async fn count_up(node: &Node, table: &Arc<Relation>, key: i64) -> Result<()> {
    let (mut lock, mut wanted) = (None, LockSet::default());
    wanted.add_keys(table, &[Arc::new(Int64Array::from(vec![key]))]);
    node.lock(&mut lock, wanted, IfLocked::Wait).await?;
    let read = rows_at(node, table, None).await?.get(&key).copied();
    if read.is_none() && SHARED_KEYS.contains(&key) {
        return Ok(());
    }
    sleep(up_to(ms(2_000))).await;
    let (stamp, n) = read.unwrap_or_default();
    count("commits beside a claim", node.known_catalog().claimed_since(table.id).is_some().into());
    let written = vec![(table.clone(), batch(table, key..key + 1, (stamp, n + 1), 0)?)];
    let time = node.write(written, lock.as_ref(), Arc::new(|_| Ok(()))).await?;
    drop(lock);
    for (time, expected) in [(time, Some((stamp, n + 1))), (Time(time.0 - 1), read)] {
        let found = rows_at(node, table, Some(time)).await?.get(&key).copied();
        assert!(
            found == expected || !context::is_alive(),
            "locked key {key} has {found:?} at {time}, not {expected:?}"
        );
    }
    Ok(())
}

async fn rows_at(node: &Node, table: &Arc<Relation>, time: Option<Time>) -> Result<BTreeMap<i64, Row>> {
    let reading = node.read(time).await?;
    let batches: Vec<_> = reading.scan(Arc::new(Scan::everything(table)?)).try_collect().await?;
    let mut rows = BTreeMap::new();
    for batch in batches {
        let [keys, stamps, counts] = [0, 1, 2].map(|column| batch.column(column).as_primitive::<Int64Type>());
        rows.extend((0..batch.num_rows()).map(|row| (keys.value(row), (stamps.value(row), counts.value(row)))));
    }
    let stamps = Vec::from_iter(SHARED_KEYS.map(|key| rows.get(&key).map(|(stamp, _)| *stamp)));
    let is_whole = stamps.iter().all(|stamp| *stamp == stamps[0]);
    assert!(is_whole || !context::is_alive(), "at {}, a batch shows in part: {stamps:?}", reading.time());
    Ok(rows)
}

fn batch(table: &Relation, keys: Range<i64>, (stamp, n): Row, body_bytes: usize) -> Result<RecordBatch> {
    let all = |value| Arc::new(Int64Array::from_value(value, keys.clone().count())) as ArrayRef;
    let bodies = StringArray::from_iter_values(keys.clone().map(|key| format!("{key:02}").repeat(body_bytes / 2)));
    let schema = table.signed_schema();
    let bodies = arrow::compute::cast(&bodies, schema.field(3).data_type())?;
    let columns = vec![Arc::new(Int64Array::from_iter_values(keys.clone())), all(stamp), all(n), bodies, all(1)];
    table.check(&RecordBatch::try_new(schema, columns)?)
}
