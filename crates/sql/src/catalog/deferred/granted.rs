//! Keeps a transaction's changes of rights with the things that they first named, though they are run again by names.

use std::collections::BTreeSet;

use repr::RelationId;

use super::{Change, conflict};
use crate::catalog::Catalog;
use crate::statement::Objects;
use crate::{Result, UserAction, UserChange};

/// The committed relations and other objects on which a change gives or takes rights.
pub(super) struct Granted(BTreeSet<RelationId>);

impl Granted {
    /// Those of `change`, which is made to `before` in a transaction that builds on `committed`.
    pub fn of(change: &Change, committed: &Catalog, before: &Catalog) -> Result<Self> {
        let ids = match grant_in(change) {
            Some((grant, objects)) => before.granted_on(objects, &grant.path)?,
            None => Vec::new(),
        };
        Ok(Self(committed.those_present(ids)))
    }

    /// `after`, the result of running `change` again, but with no effect on what has come among its `ALL TABLES` since.
    /// Fails if its names now stand for something else.
    pub fn confine(&self, change: &Change, committed: &Catalog, before: &Catalog, after: Catalog) -> Result<Catalog> {
        let again = Self::of(change, committed, before)?;
        let added = &again.0 - &self.0;
        let misses_some = !committed.those_present(self.0.difference(&again.0).copied().collect()).is_empty();
        match grant_in(change) {
            _ if added.is_empty() && !misses_some => Ok(after),
            Some((grant, Objects::AllIn(_) | Objects::AllSequencesIn(_)))
                if !misses_some && let Some((old, new)) = before.user(&grant.name).zip(after.user(&grant.name)) =>
            {
                let mut user = new.clone();
                user.privileges.retain(|id, _| !added.contains(id));
                user.privileges.extend(added.iter().filter_map(|id| Some((*id, old.privileges.get(id)?.clone()))));
                Ok(after.with_user(user))
            }
            _ => Err(conflict("Its change of rights would now fall on something else.".to_owned())),
        }
    }
}

fn grant_in(change: &Change) -> Option<(&UserChange, &Objects)> {
    let Change::User(change, _) = change else { return None };
    let (UserAction::GrantOn(_, objects) | UserAction::RevokeOn(_, objects)) = &change.action else { return None };
    Some((change, objects))
}

impl Catalog {
    /// Those of `ids` that are a visible relation's lineage, or another object's id.
    fn those_present(&self, ids: Vec<RelationId>) -> BTreeSet<RelationId> {
        let mut ids = BTreeSet::from_iter(ids);
        if !ids.is_empty() {
            let lineages = self.definitions.values().filter(|it| it.is_visible()).map(|it| it.lineage());
            ids = lineages.chain(self.objects().map(|it| it.id)).filter(|id| ids.contains(id)).collect();
        }
        ids
    }
}
