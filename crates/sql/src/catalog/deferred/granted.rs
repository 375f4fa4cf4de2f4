//! Keeps a transaction's changes of rights with the user and the things that they first named, though they are run again by names.

use std::collections::BTreeSet;

use repr::RelationId;

use super::{Change, conflict};
use crate::catalog::Catalog;
use crate::statement::Objects;
use crate::{Result, UserAction, UserChange};

pub(super) struct Granted {
    /// The committed relations and other objects on which a change gives or takes rights.
    on: BTreeSet<RelationId>,
    /// That of the committed user who gains by it. Users have no ids, but each password is salted anew.
    verifier: Option<String>,
}

impl Granted {
    /// Those of `change`, which is made to `before` in a transaction that builds on `committed`.
    pub fn of(change: &Change, committed: &Catalog, before: &Catalog) -> Result<Self> {
        let ids = match grant_in(change) {
            Some((grant, objects)) => before.granted_on(objects, &grant.path)?,
            None => Vec::new(),
        };
        let user = gainer_by(change).and_then(|name| committed.user(name));
        Ok(Self { on: committed.those_present(ids), verifier: user.map(|user| user.verifier.clone()) })
    }

    /// `after`, the result of running `change` again, but with no effect on what has come among its `ALL TABLES` since.
    /// Fails if its names now stand for something else.
    pub fn confine(&self, change: &Change, committed: &Catalog, before: &Catalog, after: Catalog) -> Result<Catalog> {
        let again = Self::of(change, committed, before)?;
        // A preview may be of a snapshot that is older than the change.
        let is_commit = !committed.next_id.is_provisional();
        if is_commit && self.verifier.as_ref().zip(again.verifier.as_ref()).is_some_and(|(first, now)| first != now) {
            return Err(conflict("The user that it changes has been replaced, or has a new password.".to_owned()));
        }
        let added = &again.on - &self.on;
        let misses_some = !committed.those_present(self.on.difference(&again.on).copied().collect()).is_empty();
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

/// Nobody gains by a revocation or a drop, so a user can't hold those up by changing their password.
fn gainer_by(change: &Change) -> Option<&str> {
    let Change::User(UserChange { name, action, .. }, _) = change else { return None };
    matches!(action, UserAction::Grant(_) | UserAction::GrantOn(..) | UserAction::SetPassword(_)).then_some(name)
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
