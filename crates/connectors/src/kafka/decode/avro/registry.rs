//! Finds the schemas of messages in Confluent's framing: a zero, the number of a schema in a registry, and then Avro.
//!
//! A registry that can't be reached is an error of the source. Only a schema that it does not know rejects a message.

use std::collections::HashMap;
use std::time::Duration;

use reqwest::{StatusCode, Url};
use sql::{Error, Result};

use super::schema::Schema;
use super::{Columns, Reason, Role, to_json};
use crate::kafka::decode::Part;
use crate::kafka::{TIMEOUT, UNREACHABLE, invalid};

/// Bytes that are not Avro can name any number of schemas.
const MAX_REMEMBERED_SCHEMAS: usize = 10_000;
/// The registry's codes for a subject, a version and a schema that it lacks.
const NOT_FOUND: [u32; 3] = [40401, 40402, 40403];

/// A client of a schema registry.
pub struct Registry {
    url: Url,
    /// A user and a password.
    login: Option<(String, Option<String>)>,
    client: reqwest::Client,
    schemas: HashMap<u32, Result<Schema, Reason>>,
}

impl Registry {
    pub fn new(url: &str, login: Option<(&str, Option<&str>)>) -> Result<Self> {
        let url = Url::parse(url)
            .ok()
            .filter(|url| ["http", "https"].contains(&url.scheme()))
            .ok_or_else(|| invalid("the option registry is not a URL").with_hint("It looks like https://host:8081."))?;
        if url.password().is_some() {
            return Err(invalid("the option registry has a password")
                .with_hint("Give it as registry_user and registry_password, which keeps it secret."));
        }
        let login = login.map(|(user, password)| (user.to_owned(), password.map(str::to_owned)));
        let client = reqwest::Client::builder().timeout(TIMEOUT).pool_idle_timeout(Duration::from_secs(5));
        Ok(Self { url, login, client: client.build().map_err(failure)?, schemas: HashMap::new() })
    }

    /// Fails unless the registry answers, and lets us in.
    pub async fn check(&self) -> Result<()> {
        self.get("schemas/ids/1").await.map(drop)
    }

    /// The newest schema of `subject`, if it has any.
    pub async fn latest(&self, subject: &str) -> Result<Option<Schema>> {
        let answer = self.get(&format!("subjects/{subject}/versions/latest")).await?;
        answer
            .map(|it| parsed(&it).map_err(|why| invalid(format!("the schema of subject \"{subject}\" {why}"))))
            .transpose()
    }

    /// `None` if the registry says that it has no such schema.
    async fn get(&self, path: &str) -> Result<Option<serde_json::Value>> {
        let mut url = self.url.clone();
        url.set_path(&format!("{}/{path}", self.url.path().trim_end_matches('/')));
        let mut request = self.client.get(url);
        if let Some((user, password)) = &self.login {
            request = request.basic_auth(user, password.as_ref());
        }
        let mut response = request.send().await.map_err(failure)?;
        let is_absent = response.status() == StatusCode::NOT_FOUND;
        if !is_absent {
            response = response.error_for_status().map_err(failure)?;
        }
        let body: serde_json::Value =
            serde_json::from_slice(&response.bytes().await.map_err(failure)?).unwrap_or_default();
        // A wrong path is not found either, and must not have every message rejected.
        match is_absent {
            true if NOT_FOUND.iter().any(|code| body["error_code"] == *code) => Ok(None),
            false if body["schema"].is_string() => Ok(Some(body)),
            _ => Err(Error::new(UNREACHABLE, "what answers at the option registry is not a schema registry")
                .with_hint("Check its port and its path.")),
        }
    }

    /// Fetches the schemas that these keys and values name.
    pub async fn learn(&mut self, parts: &[&[u8]]) -> Result<()> {
        // A number that was unknown may have been given to a schema since.
        let has_room = self.schemas.len() < MAX_REMEMBERED_SCHEMAS;
        self.schemas.retain(|_, schema| has_room && schema.is_ok());
        for part in parts {
            let Some((id, _)) = unframed(part).filter(|(id, _)| !self.schemas.contains_key(id)) else { continue };
            let schema = match self.get(&format!("schemas/ids/{id}")).await? {
                Some(answer) => parsed(&answer).map_err(|why| format!("its schema, number {id}, {why}")),
                None => Err(format!("the registry has no schema number {id}")),
            };
            self.schemas.insert(id, schema);
        }
        Ok(())
    }

    /// The JSON of `avro`, unless it is null, by a schema that has been [learnt](Self::learn).
    pub fn translate(&self, id: u32, avro: &[u8], role: Role, to: &mut Columns) -> Result<Option<Part<'_>>, Reason> {
        let schema = self.schemas[&id].as_ref()?;
        let json = to_json(schema, avro, role, to).map_err(|why| format!("it does not fit its schema: {why}"))?;
        Ok((json != "null").then(|| (json.into(), Some(&*schema.connect))))
    }
}

fn parsed(answer: &serde_json::Value) -> Result<Schema, Reason> {
    match (answer["schemaType"].as_str(), answer["schema"].as_str()) {
        (None | Some("AVRO"), Some(json)) => Schema::parse(json).map_err(|why| format!("can't be used: {why}")),
        _ => Err("is not one of Avro's".into()),
    }
}

fn failure(error: reqwest::Error) -> Error {
    let error = error.without_url();
    let cause = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source()).last();
    Error::new(UNREACHABLE, format!("the schema registry failed: {}", cause.unwrap_or(&error)))
        .with_hint("Check the options registry, registry_user and registry_password.")
}

pub fn unframed(part: &[u8]) -> Option<(u32, &[u8])> {
    let (id, avro) = part.strip_prefix(&[0])?.split_first_chunk()?;
    Some((u32::from_be_bytes(*id), avro))
}
