//! What a node keeps on disk: which cluster it belongs to and, if it has ever had a seat, the log.
//!
//! The log is one file: a frame with all its [`Contents`], snapshot included, and then frames of [`Edit`]s. So the
//! vote, the snapshot and the entries can only go back in time together. All calls here block.

use std::{
    collections::VecDeque,
    fs, io,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use exchange::{Address, ClusterId};
use openraft::EntryPayload;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Config, Error,
    frames::{self, Synced, Writer},
    raft::{self, Ballot, Entry, Position, StoredMembership, Vote},
    seats::{Seating, VoterSet},
};

const FORMAT: u32 = 5;

/// A cluster that has confirmed an entry, and the last confirmed seating that this node has heard of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Charter {
    pub cluster: ClusterId,
    pub seating: Seating,
}

/// The machine as of a confirmed entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub last: Option<Position>,
    pub membership: StoredMembership,
    pub state: Bytes,
}

/// Names one reading of the disk, so that a leader's word about an earlier one is not taken for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LoadId(u64);

impl Default for LoadId {
    fn default() -> Self {
        Self(rand::random())
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Contents {
    pub cluster: Option<ClusterId>,
    #[serde(skip)]
    pub load: LoadId,
    /// See [`crate::quorum`].
    #[serde(skip)]
    pub is_warm: bool,
    /// Whether the node has helped to found its cluster, or been warm, since the log was last found empty or damaged.
    pub is_whole: bool,
    pub vote: Option<Vote>,
    /// Saved along with the next entries, so on disk it trails a little.
    pub confirmed: Option<Position>,
    pub snapshot: Option<Snapshot>,
    /// The entry just before `entries`.
    pub trimmed: Option<Position>,
    pub entries: VecDeque<Entry>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Edit {
    Vote(Vote),
    Append { entries: Vec<Entry>, confirmed: Option<Position> },
    DropAfter(Option<Position>),
    TrimThrough(Position),
    Warm,
}

impl Contents {
    /// The log of a new cluster.
    pub(crate) fn founding(founder: &Address, seats: &VoterSet) -> Option<Self> {
        let vote = Vote::new(Ballot::default(), founder.clone());
        let payload = EntryPayload::Membership(raft::membership(seats)?);
        Some(Self {
            cluster: Some(ClusterId::random()),
            entries: [Entry { log_id: Position::new(vote.leader_id.clone(), 0), payload }].into(),
            vote: Some(vote),
            ..Self::default()
        })
    }

    pub(crate) fn apply(&mut self, edit: Edit) {
        match edit {
            Edit::Vote(vote) => self.vote = Some(vote),
            Edit::Append { entries, confirmed } => {
                self.entries.extend(entries);
                self.note_confirmed(confirmed);
            }
            Edit::DropAfter(last) => {
                self.entries.retain(|entry| last.as_ref().is_some_and(|last| entry.log_id.index <= last.index));
            }
            Edit::TrimThrough(last) => {
                self.entries.retain(|entry| entry.log_id.index > last.index);
                self.trimmed = Some(last);
            }
            Edit::Warm => {
                self.is_warm = true;
                self.is_whole = true;
            }
        }
    }

    pub(crate) fn note_confirmed(&mut self, position: Option<Position>) {
        self.confirmed = position.max(self.confirmed.take());
    }

    /// Believes the leader that this node follows, and only as far as their logs are seen to match. So `confirmed`
    /// only moves along one history, and remains to contradict another.
    pub(crate) fn hear_commit(&mut self, leader: &Vote, previous: Option<&Position>, commit: Option<&Position>) {
        let matching = previous.filter(|previous| self.position_at(previous.index) == Some(previous));
        if self.vote.as_ref() == Some(leader) {
            self.note_confirmed(matching.min(commit).cloned());
        }
    }

    /// Whether it has got any further than a founding, which may have failed.
    pub(crate) fn has_had_leader(&self) -> bool {
        self.last().is_some_and(|last| last.index > 0)
    }

    pub(crate) fn last(&self) -> Option<&Position> {
        self.entries.back().map(|entry| &entry.log_id).or(self.trimmed.as_ref())
    }

    /// Whether a log that holds `theirs` must lack the last entry that this node knows to be confirmed.
    pub(crate) fn is_contradicted_by(&self, theirs: &Position) -> bool {
        let Some(confirmed) = &self.confirmed else { return false };
        let holds_confirmed = self.position_at(confirmed.index) == Some(confirmed);
        let mine = self.position_at(theirs.index).filter(|mine| holds_confirmed && mine.index <= confirmed.index);
        raft::diverge(mine.unwrap_or(confirmed), theirs)
    }

    fn position_at(&self, index: u64) -> Option<&Position> {
        let found = self.entries.binary_search_by_key(&index, |entry| entry.log_id.index).ok();
        found.map(|at| &self.entries[at].log_id).or(self.trimmed.as_ref().filter(|trimmed| trimmed.index == index))
    }

    /// The last seating in the log, confirmed or not.
    pub(crate) fn seating(&self) -> Option<Seating> {
        let logged = self.entries.iter().rev().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(membership) => Some(raft::seating(entry.log_id.clone(), membership)),
            _ => None,
        });
        logged.or_else(|| raft::stored_seating(&self.snapshot.as_ref()?.membership))
    }

    /// Finishes taking a leader's snapshot, if a crash came before the entries that it replaces were dropped.
    fn drop_superseded_entries(&mut self) {
        let last = self.snapshot.as_ref().and_then(|snapshot| snapshot.last.clone());
        if last > self.trimmed && !self.entries.iter().any(|entry| Some(&entry.log_id) == last.as_ref()) {
            self.entries.clear();
            self.trimmed = last;
        }
    }
}

#[derive(Clone)]
pub(crate) struct Folder {
    dir: PathBuf,
    owner: Address,
    never_goes_back: bool,
}

impl Folder {
    pub(crate) fn open(config: &Config) -> Result<Self, Error> {
        let dir = &config.dir;
        fs::create_dir_all(dir).and_then(|()| frames::sync_entry(dir)).map_err(|error| unusable(dir, error))?;
        Ok(Self { dir: dir.clone(), owner: config.me.address.clone(), never_goes_back: config.disk_never_goes_back })
    }

    pub(crate) fn read_charter(&self) -> Result<Option<Charter>, Error> {
        let Some(file) = self.read("charter")? else { return Ok(None) };
        frames::parse(&file).0.first().map(|frame| self.decode_first("charter", frame)).transpose()
    }

    pub(crate) fn write_charter(&self, charter: &Charter) -> io::Result<()> {
        self.create("charter", charter).map(drop)
    }

    /// Reads as much of the log as is good. It is cold, unless the disk is known never to go back in time.
    pub(crate) fn read_log(&self) -> Result<Contents, Error> {
        let Some(file) = self.read("log")? else { return Ok(Contents::default()) };
        let (frames, damaged) = frames::parse(&file);
        let first = frames.first().map(|frame| self.decode_first::<Contents>("log", frame));
        let mut contents = first.transpose()?.unwrap_or_default();
        for frame in frames.iter().skip(1) {
            let edits: Vec<Edit> = postcard::from_bytes(frame).map_err(|error| unusable(&self.dir, error))?;
            edits.into_iter().for_each(|edit| contents.apply(edit));
        }
        if damaged {
            tracing::warn!(dir = %self.dir.display(), "the consensus log is damaged, and must be refilled by a peer");
        }
        contents.is_whole &= !damaged;
        Ok(self.load(contents))
    }

    /// The contents as a start would find them, had they all been synced.
    pub(crate) fn load(&self, mut contents: Contents) -> Contents {
        contents.drop_superseded_entries();
        // A founding needs the quorum of a cold start, whatever the disks.
        let is_warm = self.never_goes_back && contents.is_whole && contents.confirmed.is_some();
        Contents { load: LoadId::default(), is_warm, ..contents }
    }

    /// Whether the log is known to have lost something that was `synced`.
    pub(crate) fn log_lacks(&self, synced: Synced) -> bool {
        synced.is_in(&self.dir.join("log")).is_ok_and(|is_in| !is_in)
    }

    pub(crate) fn write_log(&self, contents: &Contents) -> io::Result<Writer> {
        self.create("log", contents)
    }

    /// Whether a cluster has left anything here, however damaged.
    pub(crate) fn is_used(&self) -> bool {
        self.dir.join("charter").exists()
    }

    fn read(&self, name: &str) -> Result<Option<Vec<u8>>, Error> {
        let path = self.dir.join(name);
        match fs::read(&path) {
            Ok(file) => Ok(Some(file)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(unusable(&path, error)),
        }
    }

    fn create(&self, name: &str, value: &impl Serialize) -> io::Result<Writer> {
        let first = postcard::to_stdvec(&(FORMAT, &self.owner, value)).map_err(io::Error::other)?;
        Writer::create(&self.dir.join(name), &first)
    }

    fn decode_first<T: DeserializeOwned>(&self, name: &str, frame: &[u8]) -> Result<T, Error> {
        let path = self.dir.join(name);
        let (format, rest) = postcard::take_from_bytes::<u32>(frame).map_err(|error| unusable(&path, error))?;
        if format != FORMAT {
            let problem = format!("it has format {format}, and this version reads {FORMAT}; run the one that wrote it");
            return Err(unusable(&path, problem));
        }
        let (owner, value) = postcard::from_bytes::<(Address, T)>(rest).map_err(|error| unusable(&path, error))?;
        if owner != self.owner {
            return Err(Error::OtherNode { dir: self.dir.clone(), owner });
        }
        Ok(value)
    }
}

fn unusable(path: &Path, problem: impl ToString) -> Error {
    Error::Folder { path: path.to_owned(), problem: problem.to_string() }
}
