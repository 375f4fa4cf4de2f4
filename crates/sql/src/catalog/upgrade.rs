//! The cluster's [`Version`], and how its relations come to a new one.
//!
//! A relation's plan follows from its definition and a version. To raise the version changes no arrangement: in the same
//! change, each view that would now be planned otherwise is *pinned* to the version before. It is later given a successor
//! with no pin. So the rows of an arrangement are all made by one version's rules. A table [keeps its pin](pinned_table).

mod doubtful_defaults;
mod pinned_table;

use std::sync::Arc;

use repr::{RelationId, Time, Version, Versions};
use serde::{Deserialize, Serialize};

use super::{Altered, Catalog, Kind, Relation, SearchPath};
use crate::{Error, Result, SqlState};

const WRONG_BUILD: SqlState = SqlState::new(b"55000");

/// Each version that the cluster has had, the oldest first, with the tick that brought it once that has committed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct VersionHistory(Vec<(Version, Option<Time>)>);

impl VersionHistory {
    pub fn starting_at(version: Version) -> Self {
        Self(vec![(version, Some(Time::MIN))])
    }

    pub fn written_at(mut self, time: Time) -> Self {
        self.0.iter_mut().for_each(|(_, since)| _ = since.get_or_insert(time));
        self
    }

    fn at(&self, time: Time) -> Version {
        let in_force = self.0.iter().rfind(|(_, since)| since.unwrap_or(Time::MAX) <= time);
        in_force.map_or(Version::FIRST, |(version, _)| *version)
    }
}

impl Catalog {
    /// The cluster's version.
    pub fn version(&self) -> Version {
        self.version_at(Time::MAX)
    }

    pub fn version_at(&self, time: Time) -> Version {
        self.versions.at(time)
    }

    /// The one that statements are bound by: the cluster's, but while a pinned definition is planned.
    pub(crate) fn binding_version(&self) -> Version {
        self.pin.unwrap_or_else(|| self.version())
    }

    /// Whether no relation or other object has ever been created in it.
    pub fn is_unused(&self) -> bool {
        self.next_id == RelationId::FIRST
    }

    /// Every node must have `version`.
    pub fn raise_version(&self, version: Version) -> Altered {
        let former = self.version();
        if version <= former {
            return Altered::nothing();
        }
        let mut catalog = self.clone();
        catalog.versions.0.push((version, None));
        for relation in self.relations.values().filter(|it| !it.alike_in.contains(version)) {
            // Its entry is written again in any case, which has every node plan it again.
            let mut definition = super::Definition::clone(&self.definitions[&relation.id]);
            definition.is_bound_by_name = false;
            if relation.stores_results() {
                definition.pin.get_or_insert(former);
            }
            catalog.definitions.insert(relation.id, Arc::new(definition));
        }
        if former < Version::THIRD {
            catalog.doubt_defaults();
        }
        Altered::to(catalog)
    }

    /// The relations that still follow an earlier version, in the order of their creation.
    pub fn pinned(&self) -> impl Iterator<Item = &Arc<Relation>> {
        let pinned = self.definitions.values().filter(|it| it.pin.is_some() && it.is_visible());
        pinned.filter_map(|definition| self.by_id(definition.id))
    }

    /// Gives a pinned view, and all that is made from it, a successor that follows the cluster's version.
    pub fn unpin(&self, view: RelationId) -> Result<Altered> {
        let Some(definition) = self.definitions.get(&view).filter(|it| it.is_visible()) else {
            return Ok(Altered::nothing());
        };
        let (catalog, successor) = self.succeed(definition.reprinted(), &SearchPath::DEFAULT, false)?;
        Ok(Altered::creating(catalog, successor))
    }
}

impl Relation {
    /// Whether its rows are as they are by expressions that a later version reads otherwise.
    fn stores_results(&self) -> bool {
        self.kind == Kind::MaterializedView || !self.outdated_parts.is_empty()
    }
}

/// Fails unless this build knows the `version` that `subject` has.
pub(super) fn require_version(subject: impl std::fmt::Display, version: Version) -> Result<()> {
    let newest = Versions::of_this_build().newest;
    if version <= newest {
        return Ok(());
    }
    let what = format!("{subject} has version {version}, and this build has only up to {newest}");
    Err(Error::new(WRONG_BUILD, format!("{what}; install a newer release on this node")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn raising_the_version_plans_no_pinned_view_again() {
        let follow = |known: &Catalog, changed: &Catalog| {
            let entries = changed.entries_since(known);
            let entries = entries.iter().map(|(name, bytes)| (&name[..], bytes.as_deref().map(|it| (Time(1), it))));
            known.with_entries(entries, |_| false).unwrap()
        };
        let empty = Catalog::empty_at(Version::FIRST);
        let (catalog, _) = empty.recreate("CREATE TABLE t (tag CITEXT)", 2).unwrap();
        let (catalog, _) = catalog.recreate("CREATE VIEW held AS SELECT tag = 'hold'::text FROM t", 2).unwrap();
        let (catalog, id) = catalog.recreate("CREATE MATERIALIZED VIEW v AS SELECT * FROM held", 2).unwrap();
        let before = follow(&empty, &catalog);
        let after = follow(&before, &before.raise_version(Version::OLDEST).catalog.unwrap());
        assert_eq!(Vec::from_iter(after.pinned().map(|view| view.id)), [id]);
        assert!(Arc::ptr_eq(&before.relations[&id], &after.relations[&id]));
        let arrangements = |catalog: &Catalog| Vec::from_iter(catalog.plan().arrangements().map(|(id, _)| id));
        assert_eq!(arrangements(&after), arrangements(&follow(&empty, &after)), "a node that starts plans it alike");
    }
}
