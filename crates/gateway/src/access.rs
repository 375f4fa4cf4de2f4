//! Who a client is, and what it may do.
//!
//! Rights are looked up for each request and not kept with a connection, so taking them away reaches connections that
//! are already open. A wrong password and an unknown user look the same, and take as long.

use std::fmt;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use node::Node;
use pgwire::api::auth::Password;
use pgwire::api::auth::sasl::scram::{SCRAM_ITERATIONS, gen_salted_password};
use sql::{Error, Result, Rights, SqlState};
use subtle::ConstantTimeEq;

use crate::Credentials;

/// The user that always exists and may do everything. Its password comes with the cluster's credentials.
pub const ADMINISTRATOR: &str = "deltrie";

pub const NOT_AUTHENTICATED: SqlState = SqlState::new(b"28P01");

pub struct Access {
    node: Node,
    /// `None` if the node runs without credentials.
    administrator: Option<Verifier>,
    /// Gives each unknown user a salt that stays the same, as a real user's does.
    decoys: RandomState,
}

/// A user whose password has been checked.
#[derive(Clone, Debug)]
pub struct Caller {
    pub name: Arc<str>,
}

/// What SCRAM-SHA-256 keeps of a password.
#[derive(Clone)]
pub struct Verifier {
    salt: Vec<u8>,
    salted_password: Vec<u8>,
}

impl Access {
    pub fn new(node: Node, credentials: Option<&Credentials>) -> Self {
        let administrator = credentials.map(|credentials| credentials.administrator.clone());
        Self { node, administrator, decoys: RandomState::new() }
    }

    /// What every client is, if the node has no credentials.
    pub fn anyone(&self) -> Option<Caller> {
        self.administrator.is_none().then(|| Caller { name: ADMINISTRATOR.into() })
    }

    /// For an unknown user, one that no password matches.
    pub async fn verifier(&self, name: &str) -> Result<Verifier> {
        if let Some(administrator) = self.administrator.as_ref().filter(|_| name == ADMINISTRATOR) {
            return Ok(administrator.clone());
        }
        let known = self.node.catalog().await?.user(name).and_then(|user| Verifier::parse(&user.verifier));
        Ok(known.unwrap_or_else(|| Verifier {
            salt: [0, 1].map(|half| self.decoys.hash_one((half, name)).to_le_bytes()).concat(),
            salted_password: rand::random::<[u8; 32]>().into(),
        }))
    }

    /// Checks the `authorization` header of an HTTP or Flight request, and that its user has `rights`.
    pub async fn admit(&self, header: Option<&[u8]>, rights: Rights) -> Result<Caller> {
        if let Some(anyone) = self.anyone() {
            return Ok(anyone);
        }
        let (name, password) = header.and_then(parse_authorization).ok_or_else(|| {
            Error::new(NOT_AUTHENTICATED, "this node needs a user and a password, in a Basic authorization header")
        })?;
        let verifier = self.verifier(&name).await?;
        // Hashing is slow by design, and anyone can ask for it.
        if !tokio::task::spawn_blocking(move || verifier.matches(&password)).await.map_err(Error::internal)? {
            return Err(wrong_password(&name));
        }
        let caller = Caller { name: name.into() };
        self.require(&caller, rights).map(|()| caller)
    }

    pub fn require(&self, caller: &Caller, needed: Rights) -> Result<()> {
        let name = &*caller.name;
        if name == ADMINISTRATOR || self.node.known_catalog().user(name).is_some_and(|user| user.rights >= needed) {
            return Ok(());
        }
        let right = format!("{needed:?}").to_uppercase();
        Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, format!("permission denied: user \"{name}\" lacks {right}"))
            .with_hint(format!("An administrator can GRANT {right} TO {name}.")))
    }
}

impl Caller {
    /// The name under which the cluster knows this user's producer `name`. No other user can reach it, and the
    /// separator sorts before all that a name may hold, so producers keep the order of their names.
    pub fn producer(&self, name: &str) -> Result<String> {
        if name.is_empty() || name.len() > 256 || name.contains(char::is_control) {
            let message = "a producer's name has from 1 to 256 bytes, and no control characters";
            return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message));
        }
        Ok(if &*self.name == ADMINISTRATOR { name.to_owned() } else { format!("{name}\t{}", self.name) })
    }
}

impl Verifier {
    const SCHEME: &str = "SCRAM-SHA-256";

    pub fn new(password: &str) -> Self {
        let salt = rand::random::<[u8; 16]>().to_vec();
        Self { salted_password: gen_salted_password(password, &salt, SCRAM_ITERATIONS), salt }
    }

    pub fn parse(text: &str) -> Option<Self> {
        let [Self::SCHEME, salt, salted] = text.trim().split('$').collect::<Vec<_>>()[..] else { return None };
        Some(Self { salt: BASE64.decode(salt).ok()?, salted_password: BASE64.decode(salted).ok()? })
    }

    pub fn for_scram(self) -> Password {
        Password::new(Some(self.salt), self.salted_password)
    }

    fn matches(&self, password: &str) -> bool {
        gen_salted_password(password, &self.salt, SCRAM_ITERATIONS).ct_eq(&self.salted_password).into()
    }
}

impl fmt::Display for Verifier {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}${}${}", Self::SCHEME, BASE64.encode(&self.salt), BASE64.encode(&self.salted_password))
    }
}

pub fn wrong_password(name: &str) -> Error {
    Error::new(NOT_AUTHENTICATED, format!("password authentication failed for user \"{name}\""))
}

/// The value of the `authorization` header that names `user`.
pub fn basic_authorization(user: &str, password: &str) -> String {
    format!("Basic {}", BASE64.encode(format!("{user}:{password}")))
}

/// Flight's handshake answers with the same words as a bearer token, which is thus good on every node.
fn parse_authorization(header: &[u8]) -> Option<(String, String)> {
    let (_scheme, token) = str::from_utf8(header).ok()?.split_once(' ')?;
    let words = base64::engine::general_purpose::STANDARD_NO_PAD.decode(token.trim().trim_end_matches('=')).ok()?;
    let (name, password) = str::from_utf8(&words).ok()?.split_once(':')?;
    Some((name.to_owned(), password.to_owned()))
}
