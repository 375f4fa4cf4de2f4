//! Tells whether a source's tables have got a new dead row in one table of the catalog.
//!
//! One index counts *ours*, by the table that each belonged to. But an older row may go at any moment, and so hide a new one.
//! Another index tells all dead rows apart by a key, but does not say whose they are. Together they do: all new keys are *others'*
//! only if the count of others has grown by as many.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use sql::Result;

use super::super::pgoutput::Oid;
use super::super::upstream::Upstream;
use super::scan::{self, array};

/// Keys and counts agree only if no DDL comes between them. If some always does, that may cost a snapshot.
const MAX_ATTEMPTS: usize = 8;

/// A table of the catalog.
#[derive(PartialEq)]
pub struct Part {
    pub table: &'static str,
    /// These two columns each lead an index.
    owner: &'static str,
    key: &'static str,
}

/// Its key is the partition, which may be attached more than once.
pub const PARTITIONS: Part = Part { table: "pg_inherits", owner: "inhparent", key: "inhrelid" };
pub const TABLE_ENTRIES: Part = Part { table: "pg_publication_rel", owner: "prrelid", key: "oid" };
pub const SCHEMA_ENTRIES: Part = Part { table: "pg_publication_namespace", owner: "pnnspid", key: "oid" };

/// It is empty unless some are ours.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    ours: u64,
    others: u64,
    keys: BTreeMap<Oid, Key>,
    /// The parents' [stamp](Upstream::stamp), unless they were being altered meanwhile.
    stamp: Option<String>,
}

/// All but its number of dead rows is known only of a partition.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Key {
    rows: u64,
    /// It changes whenever the partition is attached, and is zero once that is dropped.
    version: i64,
    state: State,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum State {
    #[default]
    Detached,
    /// It has no live row, but one may be about to commit.
    Locked,
    Attached,
}

impl Tally {
    /// Ours are those of the `owners`. The tally `before` only saves work.
    pub async fn take(upstream: &Upstream, part: &Part, owners: &BTreeSet<Oid>, before: &Self) -> Result<Self> {
        let Part { table, owner, key } = part;
        let is_ours = format!("{owner} = ANY ({})", array(owners.iter().copied()));
        if owners.is_empty() || scan::count(upstream, table, std::slice::from_ref(&is_ours)).await? == [0] {
            return Ok(Self::default());
        }
        let stamp = if *part == PARTITIONS { Some(upstream.stamp(owners).await?) } else { None };
        let mut tally = Self { stamp, ..before.clone() };
        for _ in 0..MAX_ATTEMPTS {
            let known = Vec::from_iter(tally.keys.keys().copied());
            let [has_key, has_owner] = [key, owner].map(|column| format!("{column} >= '0'"));
            let is_known = format!("{key} = ANY ({})", array(known.iter().copied().chain([0])));
            let conditions = [has_key.clone(), is_ours.clone(), has_owner, is_known, has_key];
            let counts = scan::count(upstream, table, &conditions).await?;
            (tally.ours, tally.others) = (counts[1], counts[2].saturating_sub(counts[1]));
            if [counts[0], counts[3], counts[4]] == [tally.keys.values().map(|key| key.rows).sum::<u64>(); 3] {
                break;
            }
            let found = scan::keys(upstream, table, key, &known).await?;
            tally.keys = found.into_iter().map(|(id, rows)| (id, Key { rows, ..Key::default() })).collect();
        }
        if *part == PARTITIONS {
            tally.look_at_partitions(upstream, owners, before).await?;
        }
        Ok(if tally.ours == 0 { Self::default() } else { tally })
    }

    async fn look_at_partitions(&mut self, upstream: &Upstream, parents: &BTreeSet<Oid>, before: &Self) -> Result<()> {
        self.keys.retain(|_, key| key.rows > 0);
        for (&id, _) in before.keys.iter().filter(|(_, key)| key.state == State::Locked) {
            self.keys.entry(id).or_default();
        }
        let dead = self.keys.iter().filter(|(_, key)| key.rows > 0).map(|(id, _)| *id);
        let query = format!(
            include_str!("partitions.sql"),
            ids = array(self.keys.keys().copied()),
            dead = array(dead),
            parents = array(parents.iter().copied())
        );
        for row in upstream.ask(&query, "").await? {
            let key = self.keys.entry(row.get("id")).or_default();
            key.version = row.get("version");
            key.state = match (row.get("is_attached"), row.get("is_locked")) {
                (true, _) => State::Attached,
                (_, true) => State::Locked,
                _ => State::Detached,
            };
            // An `ATTACH` may check its rows for hours. So it is judged once it has ended.
            if row.get("is_being_attached") {
                (key.rows, self.ours) = (key.rows.saturating_sub(1), self.ours.saturating_sub(1));
            }
            self.stamp.take_if(|_| row.get("has_locked_parent"));
        }
        // A transaction changes the stamp before it lets go of its locks.
        let latest = upstream.stamp(parents).await?;
        self.stamp.take_if(|first| *first != latest);
        Ok(())
    }

    /// Whether one of ours may have come since the tally `before`.
    pub fn may_have_grown(&self, before: &Self) -> bool {
        if self.ours > before.ours {
            return true;
        } else if self.stamp.is_some() && self.stamp == before.stamp {
            return false;
        }
        let (mut new, mut committed) = (0, 0);
        for (id, key) in &self.keys {
            let old = before.keys.get(id).copied().unwrap_or_default();
            new += if key.version == old.version { key.rows.saturating_sub(old.rows) } else { key.rows };
            committed += u64::from((old.state, key.state) == (State::Locked, State::Attached));
        }
        new > 0 && self.others + committed != before.others + new
    }
}
