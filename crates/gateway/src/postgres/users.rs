//! The statements that change users. Like any change to the catalog, they wait for their transaction's commit.

use session::access::{ADMINISTRATOR, Client, Verifier};
use sql::{Change, Error, Result, SqlState, UserAction, UserChange};

use super::connection::Connection;

impl Connection {
    /// `is_last` says that an implicit transaction ends with this statement.
    pub async fn change_user(&mut self, statement: &UserChange, is_last: bool) -> Result<()> {
        self.begin_change(Change::User(statement.clone(), String::new()).rights(&self.caller.name)).await?;
        if statement.name == ADMINISTRATOR {
            return Err(Error::unsupported(format!("changing the user \"{ADMINISTRATOR}\""))
                .with_hint("Its password is part of the cluster's credentials."));
        }
        // Only the verifier is kept until the commit.
        let mut statement = UserChange { path: self.session.path().clone(), ..statement.clone() };
        let verifier = match &mut statement.action {
            UserAction::Create(password) | UserAction::SetPassword(password) => {
                if Verifier::is_ambiguous(&password.0) {
                    let message = "this password has only invisible characters, or one that clients read differently";
                    return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message));
                }
                Verifier::new(&std::mem::take(&mut password.0)).to_string()
            }
            _ => String::new(),
        };
        self.change_catalog(Change::User(statement, verifier), is_last).await
    }

    /// Keeps this connection signed in, once the password that it has given its own user has taken effect.
    pub fn stay_signed_in(&mut self, new_verifier: Option<&str>) {
        let Some(verifier) = new_verifier else { return };
        self.caller = self.caller.with_verifier(verifier);
        self.transaction.set_caller(self.caller.clone());
        self.wire.guest().recognise(&self.caller);
    }
}
