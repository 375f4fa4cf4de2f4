//! The cluster's [`Version`], and how its relations come to a new one.
//!
//! A relation's plan follows from its definition and a version. To raise the version changes no arrangement: in the same
//! change, each view that would now be planned otherwise is *pinned* to the version before. It is later given a successor
//! with no pin. So the rows of an arrangement are all made by one version's rules. A table [keeps its pin](pinned_table).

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
    use sqlparser::dialect::PostgreSqlDialect;
    use sqlparser::parser::Parser;

    use super::*;

    #[test]
    fn raising_the_version_plans_no_pinned_view_again() {
        let follow = |known: &Catalog, changed: &Catalog| {
            let entries = changed.entries_since(known);
            let entries = entries.iter().map(|(name, bytes)| (&name[..], bytes.as_deref().map(|it| (Time(1), it))));
            known.with_entries(entries, |_| false).unwrap()
        };
        let empty = Catalog::empty_at(Version::FIRST);
        let (catalog, _) = empty.recreate("CREATE TABLE t (i INTERVAL)", 2).unwrap();
        let (catalog, _) = catalog.recreate("CREATE VIEW mean AS SELECT avg(i) FROM t", 2).unwrap();
        let (catalog, id) = catalog.recreate("CREATE MATERIALIZED VIEW v AS SELECT * FROM mean", 2).unwrap();
        let before = follow(&empty, &catalog);
        let after = follow(&before, &before.raise_version(Version::SECOND).catalog.unwrap());
        assert_eq!(Vec::from_iter(after.pinned().map(|view| view.id)), [id]);
        assert!(Arc::ptr_eq(&before.relations[&id], &after.relations[&id]));
        let arrangements = |catalog: &Catalog| Vec::from_iter(catalog.plan().arrangements().map(|(id, _)| id));
        assert_eq!(arrangements(&after), arrangements(&follow(&empty, &after)), "a node that starts plans it alike");
    }

    #[test]
    fn a_call_in_from_that_the_last_release_misprints_waits_for_the_second_version() {
        for version in [Version::FIRST, Version::SECOND] {
            let (catalog, _) = Catalog::empty_at(version).recreate("CREATE TABLE t (a INT)", 2).unwrap();
            let accepts = |arg| catalog.recreate(&format!("CREATE VIEW v AS SELECT x FROM t, abs({arg}) x"), 2).is_ok();
            assert_eq!(["-(-a)", "- -a"].map(accepts), [true, version == Version::SECOND]);
        }
    }

    #[test]
    fn a_view_of_the_first_version_is_saved_for_a_parser_that_knows_top() {
        let (catalog, _) = Catalog::empty_at(Version::FIRST).recreate("CREATE TABLE t (top INT)", 2).unwrap();
        for list in ["top, 1 AS one", "DISTINCT TOP", "DISTINCT ON (top) top"] {
            let (catalog, id) = catalog.recreate(&format!("CREATE VIEW v AS SELECT {list} FROM t"), 2).unwrap();
            Parser::parse_sql(&PostgreSqlDialect {}, &catalog.definitions[&id].sql).unwrap();
        }
    }

    #[test]
    fn a_type_that_the_first_version_would_take_for_another_must_wait_for_the_second() {
        let types = "CREATE TYPE status AS ENUM ('1'); CREATE DOMAIN citext AS INT;
            CREATE SCHEMA shop; CREATE DOMAIN shop.status AS INT; CREATE DOMAIN shop.code AS INT";
        let unbound = "BOOL DEFAULT (mine(1) AND 1 OPERATOR(pg_catalog.=) ANY (ARRAY[1]))";
        let run = |catalog: Catalog, script: &str, path: crate::SearchPath| {
            crate::parse(script).unwrap().into_iter().try_fold(catalog, |catalog, statement| {
                let crate::Statement::Alter(mut statement) = statement else { panic!("{statement:?} is no change") };
                statement.path = path.clone();
                catalog.alter(&statement).map(|altered| altered.catalog.unwrap())
            })
        };
        for version in [Version::FIRST, Version::SECOND] {
            let catalog = run(Catalog::empty_at(version), types, crate::SearchPath::DEFAULT).unwrap();
            for name in ["status", "citext", unbound, "code"] {
                let path = crate::SearchPath::parse("shop", "ann");
                let outcome = run(catalog.clone(), &format!("CREATE TABLE t (s {name})"), path);
                assert_eq!(outcome.is_ok(), version == Version::SECOND || name == "code", "{name} in {version}");
            }
        }
    }
}
