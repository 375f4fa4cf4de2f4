//! The catalog, as named entries whose bytes this crate never looks into.
//!
//! A change is an [`Edit`] of a few entries, so it costs the log and the network only its own size.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use repr::{Parity, Time};
use serde::{Deserialize, Serialize};

/// A smaller catalog holds up what is behind it for at most a twentieth of a second at 10 Mbit/s.
const MIN_LARGE_BYTES: usize = 64 << 10;

/// Writing it has all that the catalog held before erased from the log.
pub const ERASE_ENTRY: &str = "erase history";

/// Every entry, as committed. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// The number of edits so far.
    pub version: u64,
    entries: Arc<BTreeMap<Arc<str>, CatalogEntry>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogEntry {
    /// The tick that wrote it.
    pub time: Time,
    pub bytes: Bytes,
}

/// What makes one version of the catalog from the one before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edit {
    pub version: u64,
    pub entries: EditedEntries,
}

/// The new bytes of some entries, or `None` for those that are removed.
pub type EditedEntries = Vec<(String, Option<Bytes>)>;

impl Edit {
    /// Whether it writes no entry, and so needs no tick to give one its time.
    pub(crate) fn only_removes(&self) -> bool {
        self.entries.iter().all(|(_, bytes)| bytes.is_none())
    }

    /// As [`Catalog::is_large`].
    pub(crate) fn is_large(&self) -> bool {
        self.entries.iter().flat_map(|(_, bytes)| bytes).map(Bytes::len).sum::<usize>() >= MIN_LARGE_BYTES
    }
}

impl Catalog {
    /// Makes the next version, by an edit that committed at `time`.
    pub fn apply(&mut self, edit: &Edit, time: Time) {
        self.version = edit.version;
        let entries = Arc::make_mut(&mut self.entries);
        for (name, bytes) in &edit.entries {
            match bytes {
                Some(bytes) => entries.insert(name.as_str().into(), CatalogEntry { time, bytes: bytes.clone() }),
                None => entries.remove(name.as_str()),
            };
        }
    }

    pub(crate) fn parity(&self) -> Option<Parity> {
        Parity::ALL.into_iter().find(|parity| self.entries.contains_key(parity.entry()))
    }

    /// When its history was last to be erased.
    pub(crate) fn erased_at(&self) -> Option<Time> {
        self.entries.get(ERASE_ENTRY).map(|entry| entry.time)
    }

    /// Whether `edit` only removes entries, and they are gone by its version.
    pub(crate) fn reflects_removal(&self, edit: &Edit) -> bool {
        let are_gone = || edit.entries.iter().all(|(name, _)| !self.entries.contains_key(name.as_str()));
        edit.version <= self.version && edit.only_removes() && are_gone()
    }

    /// Whether sending it would hold up what is behind it.
    pub(crate) fn is_large(&self) -> bool {
        self.size_bytes() >= MIN_LARGE_BYTES
    }

    /// Stands in for this catalog, for a node that has it already.
    pub(crate) fn version_only(&self) -> Self {
        Self { version: self.version, entries: Arc::default() }
    }

    fn size_bytes(&self) -> usize {
        self.entries.iter().map(|(name, entry)| name.len() + entry.bytes.len()).sum()
    }

    /// The entries that were written or removed since an `earlier` version.
    pub fn changes_since<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = (&'a str, Option<&'a CatalogEntry>)> {
        let removed = earlier.entries.keys().filter(|name| !self.entries.contains_key(*name));
        let was_at = |name| earlier.entries.get(name).map(|entry: &CatalogEntry| entry.time);
        let written = self.entries.iter().filter(move |(name, entry)| was_at(*name) != Some(entry.time));
        removed.map(|name| (&**name, None)).chain(written.map(|(name, entry)| (&**name, Some(entry))))
    }
}
