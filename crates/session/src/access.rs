//! Who a client is, and what it may do.
//!
//! Rights are looked up for each request and not kept with a connection, so taking them away, or changing a password,
//! reaches connections that are already open. A wrong password and an unknown user look the same, and take as long.
//! However many strangers try passwords, they get one core between them, and guess no faster than [`turns`] allows.

mod scram;
mod turns;

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use base64::Engine;
use node::{Node, SHARED_PRODUCER_PREFIX};
use parking_lot::Mutex;
use sql::{Catalog, Error, Need, Result, Rights, SqlState};
use subtle::ConstantTimeEq;
use tokio::sync::Semaphore;

pub use self::scram::{SaltedPassword, Verifier};
use self::turns::Turns;

/// The user that always exists and may do everything. Its password comes with the cluster's credentials.
pub const ADMINISTRATOR: &str = "deltrie";

pub const NOT_AUTHENTICATED: SqlState = SqlState::new(b"28P01");

/// How long a request that only watches the node waits for the cluster's latest list of users.
const WATCHERS_TIME_LIMIT: Duration = Duration::from_secs(1);
const REFUSAL_LOG_SPACING: Duration = Duration::from_secs(1);

/// The connection on which a user signs in.
pub trait Client: Sync {
    fn protocol(&self) -> &'static str;
    fn address(&self) -> SocketAddr;
    /// Whether nobody has signed in on it yet.
    fn is_stranger(&self) -> bool;
    /// Whether `caller` signed in on it last.
    fn is_known_as(&self, caller: &Caller) -> bool;
    /// Says that `caller` has signed in.
    fn recognise(&self, caller: &Caller);
    /// Says that a call has failed to sign in.
    fn turn_down(&self);
}

pub struct Access {
    node: Node,
    /// `None` if the node runs without credentials.
    administrator: Option<(SaltedPassword, Verifier)>,
    turns: Turns,
    /// For each user, a quick hash of the last password that was right, so that each request need not pay for a slow one.
    proven: Mutex<HashMap<String, [u8; 32]>>,
    hashing: Semaphore,
    refusals: AtomicU64,
    refusal_logged: Mutex<Option<Instant>>,
}

/// A user whose password has been checked.
#[derive(Clone, PartialEq, Eq)]
pub struct Caller {
    pub name: Arc<str>,
    /// That of its password, which tells it from a later user of the same name.
    salt: Arc<str>,
}

/// What a request is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Data,
    /// Only the node's figures. They matter most while the cluster is down, so the last known users are let in then.
    Watching,
}

impl Access {
    pub fn new(node: Node, administrator: Option<SaltedPassword>) -> Self {
        Self {
            node,
            administrator: administrator.map(|salted| (salted.clone(), salted.verifier())),
            turns: Turns::default(),
            proven: Mutex::default(),
            hashing: Semaphore::new(1),
            refusals: AtomicU64::new(0),
            refusal_logged: Mutex::default(),
        }
    }

    /// The administrator, if `name` stands for it and needs no password, as on a node without credentials.
    ///
    /// Until the cluster has its first user, any name does. After that, a mistyped or dropped one must not gain all rights.
    pub async fn without_password(&self, name: &str, purpose: Purpose) -> Result<Option<Caller>> {
        // The known catalog comes first, so that a user's request asks the cluster only once.
        let is_open = self.administrator.is_none()
            && (name == ADMINISTRATOR
                || !self.node.known_catalog().has_ever_had_a_user()
                    && !self.catalog_for(purpose).await?.has_ever_had_a_user());
        Ok(is_open.then(|| Caller { name: ADMINISTRATOR.into(), salt: Arc::default() }))
    }

    /// For an unknown user, one that no password matches.
    pub async fn verifier(&self, name: &str, purpose: Purpose) -> Result<Verifier> {
        if name == ADMINISTRATOR {
            return Ok(self.verifier_in(&self.node.known_catalog(), name));
        }
        let catalog = self.catalog_for(purpose).await?;
        Ok(self.verifier_in(&catalog, name))
    }

    async fn catalog_for(&self, purpose: Purpose) -> Result<Arc<Catalog>> {
        Ok(tokio::select! {
            latest = self.node.catalog() => latest?,
            () = tokio::time::sleep(WATCHERS_TIME_LIMIT), if purpose == Purpose::Watching => {
                if !self.node.knows_catalog() {
                    let message = "this node has not reached its cluster since it started, so it knows no users yet";
                    return Err(Error::new(node::UNAVAILABLE, message).with_hint("Try again."));
                }
                self.node.known_catalog()
            }
        })
    }

    fn verifier_in(&self, catalog: &Catalog, name: &str) -> Verifier {
        let decoy = match &self.administrator {
            Some((_, verifier)) if name == ADMINISTRATOR => return verifier.clone(),
            Some((salted, _)) => salted.decoy(name),
            None => SaltedPassword::default().decoy(name),
        };
        catalog.user(name).and_then(|user| Verifier::parse(&user.verifier)).unwrap_or(decoy)
    }

    /// Checks the `authorization` header of an HTTP or Flight request.
    pub async fn admit(&self, client: &dyn Client, header: Option<&[u8]>, purpose: Purpose) -> Result<Caller> {
        let login = header.and_then(parse_authorization);
        let name = login.as_ref().map_or(ADMINISTRATOR, |(name, _)| name);
        let caller = match self.without_password(name, purpose).await? {
            Some(administrator) => administrator,
            None => self.sign_in(client, login, purpose).await.inspect_err(|_| client.turn_down())?,
        };
        client.recognise(&caller);
        if purpose == Purpose::Watching {
            self.require(&caller, Rights::Read)?;
        }
        Ok(caller)
    }

    async fn sign_in(&self, client: &dyn Client, login: Option<(String, String)>, purpose: Purpose) -> Result<Caller> {
        let (name, password) = login.ok_or_else(|| {
            Error::new(NOT_AUTHENTICATED, "this node needs a user and a password, in a Basic authorization header")
        })?;
        let verifier = self.verifier(&name, purpose).await?;
        let (caller, quick_hash) = (Caller::new(&name, &verifier), verifier.quick_hash(&password));
        let is_proven = || self.proven.lock().get(&name).is_some_and(|proven| proven.ct_eq(&quick_hash).into());
        // Such a connection has given the password before, and so has nothing to guess.
        if client.is_known_as(&caller) && is_proven() {
            return Ok(caller);
        }
        let check = async {
            if !is_proven() {
                let _core = self.hashing.acquire().await.ok()?;
                // Not on a thread of its own, which would go on hashing after its client had left and its turn had passed.
                tokio::task::block_in_place(|| verifier.matches(&password)).then_some(())?;
                self.proven.lock().insert(name.clone(), quick_hash);
            }
            Some(caller)
        };
        self.check_password(client, &name, check).await
    }

    /// Runs `check` in its turn. It gives `None` for a wrong password, and must not wait for the client.
    pub async fn check_password<T>(
        &self,
        client: &dyn Client,
        name: &str,
        check: impl Future<Output = Option<T>>,
    ) -> Result<T> {
        let turn = self.turns.take(client.address().ip(), name).await;
        let outcome = check.await.ok_or_else(|| self.refuse(client, name))?;
        turn.was_right();
        Ok(outcome)
    }

    /// Counts a wrong password. The log names only users that exist, since people type passwords into the wrong box.
    pub fn refuse(&self, client: &dyn Client, name: &str) -> Error {
        let refusals = self.refusals.fetch_add(1, Relaxed) + 1;
        let mut logged = self.refusal_logged.lock();
        if logged.is_none_or(|at| at.elapsed() >= REFUSAL_LOG_SPACING) {
            *logged = Some(Instant::now());
            let user = Some(name).filter(|_| name == ADMINISTRATOR || self.node.known_catalog().user(name).is_some());
            tracing::warn!(protocol = client.protocol(), client = %client.address(), user, refusals, "refused a sign-in");
        }
        Error::new(NOT_AUTHENTICATED, format!("password authentication failed for user \"{name}\""))
    }

    /// As [`Caller::producer`]. Without credentials, a client that names a user was the administrator until the cluster had
    /// users, or format 3. Its producer must not then begin again as the user's, and have its batches applied twice.
    pub async fn producer(&self, caller: &Caller, name: &str) -> Result<String> {
        let own = caller.producer(name)?;
        let has_number = async |name| Result::<_>::Ok(self.node.last_number(name).await?.is_some());
        if self.administrator.is_none() && own != name && !has_number(&own).await? && has_number(name).await? {
            let message = format!("producer \"{name}\" has saved its batches as user \"{ADMINISTRATOR}\"");
            let hint = format!("Sign in as {ADMINISTRATOR} to go on with it, or give a new producer another name.");
            return Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message).with_hint(hint));
        }
        Ok(own)
    }

    /// How many wrong passwords and unknown users there have been.
    pub fn refusals(&self) -> u64 {
        self.refusals.load(Relaxed)
    }

    pub fn require(&self, caller: &Caller, need: impl Into<Need>) -> Result<()> {
        if caller.is_administrator() { Ok(()) } else { caller.require(&self.node.known_catalog(), &need.into()) }
    }
}

impl Caller {
    /// For one who has just shown the password that `verifier` was made from.
    pub fn new(name: &str, verifier: &Verifier) -> Self {
        Self { name: name.into(), salt: Verifier::salt_in(&verifier.to_string()).into() }
    }

    /// This user, after setting the password that `verifier` was made from.
    pub fn with_verifier(&self, verifier: &str) -> Self {
        Self { name: self.name.clone(), salt: Verifier::salt_in(verifier).into() }
    }

    /// Whether this is the one user whose rights never end.
    pub fn is_administrator(&self) -> bool {
        &*self.name == ADMINISTRATOR
    }

    /// Whether the user has been dropped, or has a new password.
    pub fn is_gone_from(&self, catalog: &Catalog) -> bool {
        !self.is_administrator()
            && catalog.user(&self.name).is_none_or(|user| Verifier::salt_in(&user.verifier) != &*self.salt)
    }

    fn require(&self, catalog: &Catalog, need: &Need) -> Result<()> {
        match catalog.user(&self.name).filter(|user| Verifier::salt_in(&user.verifier) == &*self.salt) {
            _ if self.is_administrator() => Ok(()),
            Some(user) => catalog.check_need(user, need),
            None => {
                let message = format!("permission denied: user \"{}\" was dropped, or has a new password", self.name);
                Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message).with_hint("Sign in again."))
            }
        }
    }

    /// `statement`, to be checked against this caller's rights.
    pub fn signed(&self, mut statement: sql::Alter) -> sql::Alter {
        statement.user = (!self.is_administrator()).then(|| self.name.clone());
        statement
    }

    /// What goes with each of this user's writes, to be checked as it takes effect.
    pub fn permission(&self, need: impl Into<Need>) -> node::Permission {
        let caller = self.clone();
        let need = need.into();
        Arc::new(move |catalog| caller.require(catalog, &need))
    }

    /// The name under which the cluster knows this user's producer `name`. Unless it is shared, no other user can reach
    /// it. The separator sorts before all that a name may hold, so producers keep the order of their names.
    pub fn producer(&self, name: &str) -> Result<String> {
        Self::producer_of(&self.name, name)
    }

    /// Whether the producer that the cluster knows as `known_name` is this user's.
    pub fn has_producer(&self, known_name: &str) -> bool {
        let name = known_name.split_once('\t').map_or(known_name, |(name, _)| name);
        self.producer(name).is_ok_and(|own| own == known_name)
    }

    /// The same for any `user`, even one that has been dropped.
    pub fn producer_of(user: &str, name: &str) -> Result<String> {
        if name.is_empty() || name.len() > 256 || name.contains(char::is_control) {
            let message = "a producer's name has from 1 to 256 bytes, and no control characters";
            return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message));
        }
        let is_plain = user == ADMINISTRATOR || name.starts_with(SHARED_PRODUCER_PREFIX);
        Ok(if is_plain { name.to_owned() } else { format!("{name}\t{user}") })
    }
}

/// Flight's handshake answers with the same words as a bearer token, which is thus good on every node.
fn parse_authorization(header: &[u8]) -> Option<(String, String)> {
    let (_scheme, token) = str::from_utf8(header).ok()?.split_once(' ')?;
    let words = base64::engine::general_purpose::STANDARD_NO_PAD.decode(token.trim().trim_end_matches('=')).ok()?;
    let (name, password) = str::from_utf8(&words).ok()?.split_once(':')?;
    Some((name.to_owned(), password.to_owned()))
}
