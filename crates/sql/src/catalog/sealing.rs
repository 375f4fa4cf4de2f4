//! Keeps connectors' secrets sealed in the catalog, and so on every disk, under a key from the cluster's credentials.
//!
//! A catalog that has a key seals each secret and sensitive option as it is put in, and opens one only when it is asked for.
//! So a missing or wrong key fails only what needs that text, and leaves it whole for the right key.

use std::fmt;
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};

use super::{Catalog, Connector, OptionValue, is_sensitive_option};
use crate::{Error, Result, SqlState, quote_identifier};

const NOT_READY: SqlState = SqlState::new(b"55000");

#[derive(Clone)]
pub struct SealingKey(LessSafeKey);

/// A node without credentials has neither.
#[derive(Clone, Default)]
pub struct SealingKeys {
    pub current: Option<SealingKey>,
    /// That of the credentials which the cluster had before. It only opens.
    pub former: Option<SealingKey>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(untagged)]
pub(super) enum Secret {
    Clear(String),
    Sealed { sealed: String },
}

impl SealingKey {
    pub fn new(bytes: &[u8; 32]) -> Self {
        Self(LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, bytes).expect("a key has 32 bytes")))
    }

    /// It opens only under the same `name`.
    pub fn seal(&self, name: &str, text: &str) -> Result<String> {
        let nonce: [u8; NONCE_LEN] = rand::random();
        let mut bytes = text.as_bytes().to_vec();
        let sealing = self.0.seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(name), &mut bytes);
        sealing.map(|()| BASE64.encode([&nonce[..], &bytes].concat())).map_err(Error::internal)
    }

    pub fn open(&self, name: &str, sealed: &str) -> Option<String> {
        let mut bytes = BASE64.decode(sealed).ok()?;
        let (nonce, sealed) = bytes.split_first_chunk_mut()?;
        let text = self.0.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::from(name), sealed).ok()?;
        String::from_utf8(text.to_vec()).ok()
    }
}

impl SealingKeys {
    pub fn open(&self, name: &str, sealed: &str) -> Option<String> {
        self.current.iter().chain(&self.former).find_map(|key| key.open(name, sealed))
    }

    /// The text of `secret`, if it could be under the current key and is not.
    fn exposed(&self, name: &str, secret: &Secret) -> Option<String> {
        let current = self.current.as_ref()?;
        match secret {
            Secret::Clear(text) => Some(text.clone()),
            Secret::Sealed { sealed } => {
                self.former.as_ref()?.open(name, sealed).filter(|_| current.open(name, sealed).is_none())
            }
        }
    }

    /// `secret` as it is to be kept.
    pub(super) fn protect(&self, name: &str, secret: Secret) -> Result<Secret> {
        let Some((key, text)) = self.current.as_ref().zip(self.exposed(name, &secret)) else { return Ok(secret) };
        Ok(Secret::Sealed { sealed: key.seal(name, &text)? })
    }

    pub(super) fn protect_options(&self, connector: &mut Connector) -> Result<()> {
        for (name, value) in &mut connector.options {
            if let Some(secret) = secret_in(name, value)
                && let Secret::Sealed { sealed } = self.protect(name, secret)?
            {
                *value = OptionValue::Sealed(sealed);
            }
        }
        Ok(())
    }

    fn is_exposed(&self, connector: &Connector) -> bool {
        connector
            .options
            .iter()
            .any(|(name, value)| secret_in(name, value).and_then(|it| self.exposed(name, &it)).is_some())
    }

    fn cannot_open(&self, what: &str, statement: &str) -> Error {
        let (why, remedy) = match self.current {
            Some(_) => {
                ("under other credentials", "Put their password.scram in each node's credentials as former.scram")
            }
            None => ("and this node has no credentials", "Give the nodes the --credentials that they had"),
        };
        Error::new(NOT_READY, format!("{what} is sealed, {why}"))
            .with_hint(format!("{remedy}, and restart the nodes. Or give it again: {statement}."))
    }
}

fn secret_in(name: &str, value: &OptionValue) -> Option<Secret> {
    match value {
        OptionValue::Text(text) => is_sensitive_option(name, text).then(|| Secret::Clear(text.clone())),
        OptionValue::Sealed(sealed) => Some(Secret::Sealed { sealed: sealed.clone() }),
        OptionValue::Secret(_) => None,
    }
}

impl Catalog {
    /// Every catalog that is made from this one has them too.
    pub fn with_keys(self, keys: Arc<SealingKeys>) -> Self {
        Self { keys, ..self }
    }

    pub fn keys(&self) -> &SealingKeys {
        &self.keys
    }

    /// What the option `name` says, if it has this `value`.
    pub fn option_text(&self, name: &str, value: &OptionValue) -> Result<String> {
        match value {
            OptionValue::Text(text) => Ok(text.clone()),
            OptionValue::Sealed(sealed) => self.keys.open(name, sealed).ok_or_else(|| {
                let statement = format!("ALTER SOURCE or ALTER SINK ... SET ({name} = '...')");
                self.keys.cannot_open(&format!("the option {name}"), &statement)
            }),
            OptionValue::Secret(name) => match self.saved_secret(name)? {
                Secret::Clear(text) => Ok(text.clone()),
                Secret::Sealed { sealed } => self.keys.open(name, sealed).ok_or_else(|| {
                    let statement = format!("ALTER SECRET {} AS '...'", quote_identifier(name));
                    self.keys.cannot_open(&format!("secret \"{name}\""), &statement)
                }),
            },
        }
    }

    /// Each secret's name and its sealed value, which is empty if it is in the clear for lack of a key.
    pub fn sealed_secrets(&self) -> impl Iterator<Item = Result<(&str, String)>> {
        self.secrets.iter().map(|(name, secret)| match self.keys.protect(name, Secret::clone(secret))? {
            Secret::Clear(_) => Ok((&**name, String::new())),
            Secret::Sealed { sealed } => Ok((&**name, sealed)),
        })
    }

    /// This catalog with all that is in the clear, or under the former key, put under the current one. `None` if nothing is.
    pub fn resealed(&self) -> Result<Option<Self>> {
        let mut resealed = None;
        for (name, text) in self.secrets.iter().filter_map(|(name, it)| Some((name, self.keys.exposed(name, it)?))) {
            let secret = Arc::new(self.keys.protect(name, Secret::Clear(text))?);
            resealed.get_or_insert_with(|| self.clone()).secrets.insert(name.clone(), secret);
        }
        for connector in self.connectors().filter(|connector| self.keys.is_exposed(connector)) {
            let mut connector = Connector::clone(connector);
            self.keys.protect_options(&mut connector)?;
            resealed.get_or_insert_with(|| self.clone()).connectors.insert(connector.id, Arc::new(connector));
        }
        Ok(resealed)
    }

    /// Whether this catalog replaces or drops something that `earlier` has exposed, and of which no copy should stay.
    pub(super) fn covers_exposed(&self, earlier: &Self) -> bool {
        let mut secrets = earlier.secrets.iter();
        let mut connectors = earlier.connectors.iter();
        let mut users = earlier.users.iter();
        users.any(|(name, old)| is_replaced(old, self.users.get(name)) && old.has_salted_password())
            || secrets
                .any(|(name, old)| is_replaced(old, self.secrets.get(name)) && self.keys.exposed(name, old).is_some())
            || connectors.any(|(id, old)| is_replaced(old, self.connectors.get(id)) && self.keys.is_exposed(old))
    }
}

fn is_replaced<T>(old: &Arc<T>, new: Option<&Arc<T>>) -> bool {
    new.is_none_or(|new| !Arc::ptr_eq(old, new))
}

impl fmt::Debug for SealingKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("SealingKeys")
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Secret")
    }
}
