//! The statements that change users. They take effect at once, in or out of a transaction.

use sql::{Altered, Error, Result, Rights, SqlState, User, UserAction, UserChange};

use super::connection::Connection;
use crate::access::{ADMINISTRATOR, Caller, Verifier};

impl Connection {
    pub async fn change_user(&mut self, change: &UserChange) -> Result<String> {
        let UserChange { tag, name, action } = change;
        let own_password = matches!(action, UserAction::SetPassword(_)) && **name == *self.caller.name;
        let needed = if own_password { Rights::Read } else { Rights::Administer };
        self.begin_change(needed)?;
        if name == ADMINISTRATOR {
            return Err(Error::unsupported(format!("changing the user \"{ADMINISTRATOR}\""))
                .with_hint("Its password is part of the cluster's credentials."));
        }
        let verifier = match action {
            UserAction::Create(password) | UserAction::SetPassword(password) => Some(Verifier::new(&password.0)),
            _ => None,
        };
        let saved = || verifier.as_ref().map(Verifier::to_string).unwrap_or_default();
        let (access, caller) = (&self.gateway.access, &self.caller);
        let altered = self.gateway.node.alter(|catalog| {
            access.require(caller, needed)?;
            let user = match (action, catalog.user(name).cloned()) {
                (UserAction::Create(_), None) => {
                    Some(User { name: name.clone(), verifier: saved(), rights: Rights::Read })
                }
                (UserAction::Create(_), Some(_)) => return Err(user_error(b"42710", name, "already exists")),
                (UserAction::SetPassword(_), Some(user)) => Some(User { verifier: saved(), ..user }),
                (UserAction::Grant(rights), Some(user)) => Some(User { rights: user.rights.max(*rights), ..user }),
                (UserAction::Limit(rights), Some(user)) => Some(User { rights: user.rights.min(*rights), ..user }),
                (UserAction::Drop { .. }, Some(_)) | (UserAction::Drop { if_exists: true }, None) => None,
                (_, None) => return Err(user_error(b"42704", name, "does not exist")),
            };
            let catalog = user.map_or_else(|| catalog.without_user(name), |user| catalog.with_user(user));
            Ok(Altered { catalog: Some(catalog), created: None, notices: Vec::new() })
        });
        altered.await?;
        tracing::info!(by = &*self.caller.name, user = name, ?action, "changed a user");
        if let Some(verifier) = verifier.filter(|_| own_password) {
            self.caller = Caller::new(name, &verifier);
            self.transaction.set_caller(self.caller.clone());
            self.wire.guest().recognise(&self.caller);
        }
        Ok((*tag).to_owned())
    }
}

fn user_error(code: &[u8; 5], name: &str, what: &str) -> Error {
    Error::new(SqlState::new(code), format!("user \"{name}\" {what}"))
}
