//! Sees to it that a key tells all of a relation's rows apart, at every time.
//!
//! Mostly the relation's definition proves that. Otherwise the sink's node keeps a hash of each key and of its row, which it
//! gets from a snapshot whenever it subscribes.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray};
use arrow::datatypes::{Field, Schema};
use arrow::util::display::array_value_to_string;
use futures::StreamExt;
use futures::stream::BoxStream;
use node::{Change, Mark, Node, Start, Time};
use repr::RelationId;
use sql::{Error, Identity, Result, SqlState, SqlType, Zone};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::outbox::Feed;
use super::{diffs, not_unique, owed};

/// With its share of the tree.
const ENTRY_BYTES: usize = 48;
/// So many are kept however short of memory the node is.
const FREE_ENTRIES: usize = 100_000;

/// The changes of `feed`, up to the first time at which two rows have one `key`, or a row has a negative count.
pub fn checked(feed: Feed, key: Vec<usize>, start: Start) -> BoxStream<'static, Result<Change>> {
    let changes = async_stream::try_stream! {
        let since = match start {
            Start::After(time) | Start::SnapshotAt(time) => time,
            Start::Snapshot | Start::Now => feed.node.known_time(),
        };
        let mut proved = None;
        if is_proved(&feed, &key, since, &mut proved)? {
            for await change in feed.unchecked(start, matches!(start, Start::After(_))) {
                if !is_proved(&feed, &key, since, &mut proved)? {
                    Err(Error::new(node::UNAVAILABLE, "the sink's relation has changed, so the sink starts again"))?;
                }
                yield change?;
            }
            return;
        }
        let mut census = Census::default();
        let mut is_delivered = matches!(start, Start::After(_));
        for await change in feed.unchecked(if is_delivered { Start::SnapshotAt(since) } else { start }, is_delivered) {
            let change = change?;
            census.make_room(&feed.node, change.rows.num_rows()).await?;
            census.count(&change.rows, &key)?;
            if change.complete {
                census.end_time()?;
            }
            if is_delivered {
                is_delivered = !change.complete;
            } else {
                yield change;
            }
        }
    };
    changes.boxed()
}

/// Whether `key` is one by definition, in each version of the relation `since` a time. Those up to `proved` are known to have it.
fn is_proved(feed: &Feed, key: &[usize], since: Time, proved: &mut Option<RelationId>) -> Result<bool> {
    let catalog = feed.node.known_catalog();
    let Some(sink) = catalog.connector_by_id(feed.sink) else { return Ok(false) };
    let lineage = feed.scan.relation().lineage;
    for version in catalog.versions_since(lineage, since).take_while(|version| Some(version.id) != *proved) {
        let columns = sink.columns_in(version)?;
        let key = Vec::from_iter(key.iter().filter_map(|&column| columns[column].0));
        if key.iter().any(|&column| has_two_nulls(version.schema.field(column)))
            || !catalog.is_unique_on(version, &key)?
        {
            return Ok(false);
        }
    }
    *proved = catalog.current(lineage).map(|newest| newest.id);
    Ok(true)
}

/// Whether it can have both SQL's NULL and JSON's, which a message does not tell apart.
fn has_two_nulls(field: &Field) -> bool {
    let ours = SqlType::of_field(field);
    matches!(ours.item().or(field.is_nullable().then_some(&ours)), Some(SqlType::Json | SqlType::Jsonb))
}

/// The `key` columns of `rows`, as consumers see them.
fn as_sent(rows: &RecordBatch, key: &[usize]) -> Result<RecordBatch> {
    let (mut fields, mut columns) = (Vec::new(), Vec::<ArrayRef>::new());
    for (field, values) in key.iter().map(|&column| (rows.schema_ref().field(column), rows.column(column))) {
        let field = field.clone().with_nullable(true);
        if has_two_nulls(&field) {
            let json = sql::print::json(values, &SqlType::of_field(&field), &Zone::default())?;
            fields.push(SqlType::Jsonb.field(field.name()));
            columns.push(Arc::new(StringArray::from_iter_values(json.iter().map(|it| it.unwrap_or("null")))));
        } else {
            fields.push(field);
            columns.push(values.clone());
        }
    }
    Ok(RecordBatch::try_new(Arc::new(Schema::new(fields)), columns)?)
}

#[derive(Default)]
struct Census {
    /// The hash of each row, by that of its key.
    rows: BTreeMap<u128, u64>,
    /// The same of the present time's new rows, if they came before the retraction that makes room for them.
    waiting: BTreeMap<u128, (u64, Box<str>)>,
}

impl Census {
    async fn make_room(&self, node: &Node, rows: usize) -> Result<()> {
        if rows == 0 || self.rows.len() + self.waiting.len() < FREE_ENTRIES {
            return Ok(());
        }
        node.memory().wait_for(rows * ENTRY_BYTES, Mark::GreedyStatements, "").await.map_err(|_| {
            Error::new(SqlState::OUT_OF_MEMORY, "the sink's node has too little memory to check that its key is unique")
                .with_hint(
                    "Give the nodes more --memory, or sink a relation that has the key as its primary key or GROUP BY.",
                )
        })
    }

    fn count(&mut self, signed: &RecordBatch, key: &[usize]) -> Result<()> {
        let keys = as_sent(signed, key)?;
        let keys = Identity::by_key(keys.schema_ref(), &Vec::from_iter(0..key.len()))?.of(&keys)?;
        let rows = Identity::by_values(signed.schema_ref(), (0..signed.num_columns() - 1).collect())?.of(signed)?;
        for (index, &diff) in diffs(signed).iter().enumerate() {
            let (hash, row) = (xxh3_128(keys.row(index).data()), xxh3_64(rows.row(index).data()));
            let value = |&column: &usize| array_value_to_string(signed.column(column), index).unwrap_or_default();
            let shown = || format!("({:.100})", Vec::from_iter(key.iter().map(value)).join(", "));
            match (diff, self.rows.entry(hash)) {
                (1, Entry::Vacant(free)) => _ = free.insert(row),
                (1, Entry::Occupied(_)) if self.waiting.insert(hash, (row, shown().into())).is_none() => {}
                (-1, Entry::Occupied(old)) if *old.get() == row => _ = old.remove(),
                (1.., _) => return Err(not_unique(&shown())),
                _ => return Err(owed()),
            }
        }
        Ok(())
    }

    fn end_time(&mut self) -> Result<()> {
        for (key, (row, shown)) in std::mem::take(&mut self.waiting) {
            if self.rows.insert(key, row).is_some() {
                return Err(not_unique(&shown));
            }
        }
        Ok(())
    }
}
