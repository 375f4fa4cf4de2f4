//! A voter's Raft log: a frame with all its contents, and then frames of edits.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::Deserialize;

use crate::ledger::{Address, Ledger};

/// The Raft log had a number of its own.
const FORMAT: u32 = 4;

/// As much of a log as is undamaged.
pub struct RaftLog {
    contents: Contents,
    /// False if it is damaged, or was once found so and had not yet been refilled.
    pub is_whole: bool,
}

/// How the log and the charter both begin.
#[derive(Deserialize)]
struct Preamble {
    format: u32,
    node: Address,
    _created: Option<Duration>,
}

#[derive(Deserialize)]
struct Contents {
    _cluster: Option<u128>,
    trust: Trust,
    _vote: Option<Vote>,
    _confirmed: Option<Position>,
    snapshot: Option<LedgerSnapshot>,
    /// The entry just before `entries`.
    trimmed: Option<Position>,
    entries: Vec<(Position, Payload)>,
}

#[derive(PartialEq, Deserialize)]
enum Trust {
    Partial,
    Copied,
    Cold,
    Live,
}

/// The round, its nonce, and the node.
type Leader = (u64, u32, Address);
type Vote = (Leader, bool);

/// Of two logs, Raft prefers the one whose last position is greater.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Position {
    leader: Leader,
    index: u64,
}

#[derive(Deserialize)]
struct LedgerSnapshot {
    last: Option<Position>,
    _membership_at: Option<Position>,
    membership: Membership,
    state: Bytes,
}

#[derive(Deserialize)]
enum Payload {
    Blank,
    Command(Bytes),
    Membership(Membership),
}

#[derive(Deserialize)]
struct Membership {
    voters: Vec<BTreeSet<Address>>,
    _machines_and_roles: BTreeMap<Address, (String, Role)>,
}

#[derive(Deserialize)]
enum Role {
    Witness { _from_index: u64 },
    Excused,
    Learner,
}

#[derive(Deserialize)]
enum Edit {
    Vote { _vote: Vote },
    Append { entries: Vec<(Position, Payload)>, _confirmed: Option<Position> },
    DropAfter(Option<Position>),
    TrimThrough(Position),
    CaughtUp,
}

/// The node that `directory` belongs to, and its log.
pub fn read(directory: &Path) -> Result<(Option<Address>, Option<RaftLog>)> {
    let file = read_file(&directory.join("log"))?;
    let (frames, is_damaged) = consensus::parse_frames(&file);
    let Some((first, edits)) = frames.split_first() else {
        let charter = read_file(&directory.join("charter"))?;
        let node = consensus::parse_frames(&charter).0.first().map(|frame| preamble(frame)).transpose()?;
        return Ok((node.map(|(node, _)| node), None));
    };
    let (node, rest) = preamble(first)?;
    let mut contents: Contents = postcard::from_bytes(rest)?;
    for frame in edits {
        postcard::from_bytes::<Vec<Edit>>(frame)?.into_iter().for_each(|edit| contents.apply(edit));
    }
    contents.drop_superseded_entries();
    let is_whole = !is_damaged && contents.trust != Trust::Partial;
    Ok((Some(node), Some(RaftLog { contents, is_whole })))
}

/// One that is missing reads as empty.
fn read_file(path: &Path) -> Result<Vec<u8>> {
    match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        read => read.with_context(|| format!("cannot read {}", path.display())),
    }
}

fn preamble(frame: &[u8]) -> Result<(Address, &[u8])> {
    let (Preamble { format, node, .. }, rest) = postcard::take_from_bytes(frame)?;
    ensure!(format == FORMAT, "its consensus log has format {format}, which no release of format 1 wrote");
    Ok((node, rest))
}

impl Contents {
    fn apply(&mut self, edit: Edit) {
        match edit {
            Edit::Vote { .. } => {}
            Edit::Append { entries, .. } => self.entries.extend(entries),
            Edit::DropAfter(last) => {
                self.entries.retain(|(at, _)| last.as_ref().is_some_and(|last| at.index <= last.index));
            }
            Edit::TrimThrough(last) => {
                self.entries.retain(|(at, _)| at.index > last.index);
                self.trimmed = Some(last);
            }
            Edit::CaughtUp => self.trust = Trust::Live,
        }
    }

    fn snapshot_end(&self) -> Option<&Position> {
        self.snapshot.as_ref()?.last.as_ref()
    }

    /// Finishes taking a leader's snapshot, if the node stopped before it had dropped the entries which that replaces.
    fn drop_superseded_entries(&mut self) {
        let end = self.snapshot_end().cloned();
        if end > self.trimmed && !self.entries.iter().any(|(at, _)| Some(at) == end.as_ref()) {
            self.entries.clear();
            self.trimmed = end;
        }
    }
}

impl RaftLog {
    pub fn last(&self) -> Option<&Position> {
        self.contents.entries.last().map(|(at, _)| at).or(self.contents.trimmed.as_ref())
    }

    pub fn voters(&self) -> BTreeSet<Address> {
        let logged = self.contents.entries.iter().rev().find_map(|(_, payload)| match payload {
            Payload::Membership(membership) => Some(membership),
            _ => None,
        });
        let membership = logged.or(self.contents.snapshot.as_ref().map(|snapshot| &snapshot.membership));
        membership.into_iter().flat_map(|membership| membership.voters.iter().flatten().cloned()).collect()
    }

    /// Applies every entry, as a restart would. The last may not have been acknowledged, but a commit was only
    /// proposed once all copies had synced its ticks.
    pub fn replay(&self) -> Result<Ledger> {
        let snapshot = self.contents.snapshot.as_ref();
        let mut ledger = snapshot.map(|snapshot| Ledger::decode(&snapshot.state)).transpose()?.unwrap_or_default();
        for (at, payload) in &self.contents.entries {
            if let Payload::Command(command) = payload
                && Some(at) > self.contents.snapshot_end()
            {
                ledger.apply(command)?;
            }
        }
        ensure!(!ledger.shards.is_empty(), "the consensus logs are damaged, or the cluster never started");
        Ok(ledger)
    }
}
