//! The list of all that one backup consists of. It is stored only once all its pieces are.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use repr::{HashRange, Parity, Version};
use serde::{Deserialize, Serialize};

use crate::{Location, Object};

/// A piece ends with the chunk that takes it to this size.
pub const PIECE_BYTES: u64 = 4 << 20;
const DATA: &str = "data";
const MANIFESTS: &str = "manifests";

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub format: u32,
    /// That of its rows, unless a backup in the same place has a later one. It is then just after that.
    pub time: u64,
    /// The id of the cluster that it is of. The first backups don't say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cluster: Option<String>,
    /// That of the cluster's times, if they have one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub parity: Option<Parity>,
    /// The cluster's version, by which the statements are read. The first backups don't say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<Version>,
    /// In the order of their creation.
    pub relations: Vec<Relation>,
    /// As the catalog saves them, but with their verifiers sealed.
    pub users: Vec<serde_json::Value>,
    /// Sources, sinks and secrets, sealed likewise.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub connectors: Option<serde_json::Value>,
    /// The tables' watermarks, as the catalog saves them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub event_times: Option<serde_json::Value>,
    /// Each producer's last number.
    pub producers: BTreeMap<String, u64>,
    /// The tables are the sum of these.
    pub pieces: Vec<Piece>,
}

/// A table, a view, an index or another object.
#[derive(Serialize, Deserialize)]
pub struct Relation {
    /// As grants name it.
    pub id: u64,
    /// As the producers of loads name it. One that is set aside has none.
    pub oid: Option<i32>,
    /// The arrangement of its rows, if it is a table.
    pub table: Option<u64>,
    pub name: String,
    pub sql: String,
    pub edition: i16,
    /// What it is, if it is no relation, such as `schema`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub noun: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unproved: Option<Unproved>,
}

/// Says that a definition's statement would not make the same thing again.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Unproved {
    pub why: String,
    /// For a table: a statement of the current edition that makes one with just its columns and its key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bare: Option<String>,
}

/// Some consecutive chunks of a sorted batch.
#[derive(Clone, Serialize, Deserialize)]
pub struct Piece {
    pub name: String,
    pub size_bytes: u64,
    /// Which spine of which table it is of.
    pub spine: u64,
    /// Only its updates in this range count.
    pub shard: HashRange,
    /// Those of its first and its last update.
    pub key_hashes: HashRange,
}

impl Object {
    /// The object of a piece.
    pub fn of_chunks(snapshot: u64, chunks: &[Bytes]) -> Self {
        Self::new(&format!("{DATA}/{snapshot:016x}"), postcard::to_stdvec(chunks).expect("bytes can be encoded"))
    }

    pub fn as_piece(&self, spine: u64, shard: HashRange, key_hashes: HashRange) -> Piece {
        Piece { name: self.name.clone(), size_bytes: self.size_bytes(), spine, shard, key_hashes }
    }
}

impl Piece {
    /// What [`Object::of_chunks`] was given.
    pub fn snapshot(&self) -> Option<u64> {
        u64::from_str_radix(self.name.split(['/', '-']).nth(1)?, 16).ok()
    }

    pub async fn chunks(&self, location: &Location) -> Result<Vec<Bytes>> {
        postcard::from_bytes(&location.get(&self.name).await?).with_context(|| format!("{} is no piece", self.name))
    }
}

impl Manifest {
    /// Format 1 differs only in that the commands which read no later one know no watermarks.
    pub const FORMAT: u32 = 2;

    /// Completes the backup.
    pub async fn store(&self, location: &Location) -> Result<()> {
        let objects = location.list(DATA).await?;
        let sizes: HashMap<&str, u64> = objects.iter().map(|object| (object.location.as_ref(), object.size)).collect();
        ensure!(
            self.pieces.iter().all(|piece| sizes.get(&*piece.name) == Some(&piece.size_bytes)),
            "{} lacks some of what the nodes wrote. A folder must be shared by all nodes and this machine",
            location.address
        );
        location.put(Object::new(&format!("{MANIFESTS}/{}", self.time), serde_json::to_vec(self)?)).await
    }

    /// The time of the latest backup, and its manifest unless that is damaged.
    pub async fn latest(location: &Location) -> Result<Option<(u64, Option<Self>)>> {
        let Some((time, name)) = names(location).await?.pop_last() else { return Ok(None) };
        let bytes = location.get_unless_damaged(name.as_ref()).await?;
        Ok(Some((time, bytes.map(|bytes| Self::decode(&bytes)).transpose()?)))
    }

    /// The backup of `time`, or else the latest.
    pub async fn load(location: &Location, time: Option<u64>) -> Result<Self> {
        let names = names(location).await?;
        let address = &location.address;
        let latest = names.keys().next_back().with_context(|| format!("{address} has no backup that was finished"))?;
        let choices = || {
            const MAX_LISTED: usize = 10;
            let times = Vec::from_iter(names.keys().rev().take(MAX_LISTED).map(u64::to_string));
            format!("The latest that --time can name are {}", times.join(", "))
        };
        let time = time.unwrap_or(*latest);
        let name =
            names.get(&time).with_context(|| format!("{address} has no backup of time {time}. {}", choices()))?;
        let bytes = location.get(name.as_ref()).await.map_err(|error| anyhow!("{error:#}. {}", choices()))?;
        Self::decode(&bytes).with_context(|| format!("cannot read {name} in {address}"))
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        #[derive(Deserialize)]
        struct Head {
            format: u32,
        }
        let Head { format } = serde_json::from_slice(bytes)?;
        ensure!(
            (1..=Self::FORMAT).contains(&format),
            "it has format {format}; restore it with the release that wrote it, or a later one"
        );
        Ok(serde_json::from_slice(bytes)?)
    }
}

/// Those of the manifests, by their times.
async fn names(location: &Location) -> Result<BTreeMap<u64, object_store::path::Path>> {
    let with_time = |object: object_store::ObjectMeta| {
        Some((object.location.filename()?.split_once('-')?.0.parse().ok()?, object.location))
    };
    Ok(location.list(MANIFESTS).await?.into_iter().filter_map(with_time).collect())
}
