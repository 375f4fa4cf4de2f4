//! Where backups are, and the keys that open the way there.
//!
//! An address holds all that is needed. A node adds nothing from its own environment or its machine's role, so a client
//! reaches through it only what the client's own keys allow.

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use object_store::aws::{AmazonS3, AmazonS3Builder, Checksum};
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, RetryConfig, path::Path};
use serde::{Deserialize, Serialize};
use url::Url;

/// These are over in a second or two, so that a wrong address is soon reported.
pub(crate) const MAX_RETRIES: usize = 6;
pub(crate) const MAX_RETRY_TIME: Duration = Duration::from_secs(90);

#[derive(Clone, Serialize, Deserialize)]
pub enum Address {
    Folder(PathBuf),
    S3(Bucket),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Bucket {
    name: String,
    prefix: String,
    region: String,
    endpoint: Option<String>,
    key_id: String,
    secret_key: String,
    session_token: Option<String>,
}

impl Bucket {
    /// `path` is what follows `s3://`. The rest comes from this process's `AWS_*` variables.
    pub fn from_environment(path: &str) -> Result<Self> {
        let first_of =
            |names: &[&str]| names.iter().find_map(|name| std::env::var(name).ok().filter(|value| !value.is_empty()));
        let no_keys = "S3 needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in this command's environment";
        let (name, prefix) = path.split_once('/').unwrap_or((path, ""));
        Ok(Self {
            name: name.to_owned(),
            prefix: prefix.to_owned(),
            region: first_of(&["AWS_REGION", "AWS_DEFAULT_REGION"]).unwrap_or_else(|| "us-east-1".to_owned()),
            endpoint: first_of(&["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"]),
            key_id: first_of(&["AWS_ACCESS_KEY_ID"]).context(no_keys)?,
            secret_key: first_of(&["AWS_SECRET_ACCESS_KEY"]).context(no_keys)?,
            session_token: first_of(&["AWS_SESSION_TOKEN"]),
        })
    }

    /// Sends no request. Each that it will send has this `time_limit`, with its body and its answer.
    pub(crate) fn client(&self, time_limit: Duration) -> Result<PrefixStore<AmazonS3>> {
        let is_name = |name: &str| {
            name.starts_with(|first: char| first.is_ascii_alphanumeric())
                && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte))
        };
        ensure!(is_name(&self.name), "\"{}\" is not the name of a bucket", self.name);
        ensure!(is_name(&self.region), "\"{}\" is not the name of a region", self.region);
        let mut in_headers = self.key_id.bytes().chain(self.session_token.iter().flat_map(|token| token.bytes()));
        ensure!(
            in_headers.all(|byte| byte.is_ascii_graphic()),
            "AWS_ACCESS_KEY_ID or AWS_SESSION_TOKEN has a blank, a line break or another stray character"
        );
        let endpoint = self.endpoint()?;
        let mut builder = AmazonS3Builder::new()
            .with_client_options(ClientOptions::new().with_timeout(time_limit))
            .with_bucket_name(&self.name)
            .with_region(&self.region)
            .with_allow_http(endpoint.scheme() == "http")
            .with_endpoint(endpoint.as_str().trim_end_matches('/'))
            .with_access_key_id(&self.key_id)
            .with_secret_access_key(&self.secret_key)
            // A bucket with Object Lock takes no upload without one.
            .with_checksum_algorithm(Checksum::SHA256)
            .with_retry(RetryConfig { max_retries: MAX_RETRIES, retry_timeout: MAX_RETRY_TIME, ..Default::default() });
        if let Some(token) = &self.session_token {
            builder = builder.with_token(token);
        }
        Ok(PrefixStore::new(builder.build()?, Path::parse(&self.prefix)?))
    }

    fn endpoint(&self) -> Result<Url> {
        /// S3 allows as much for an object's name alone.
        const MAX_URL_BYTES: usize = 1024;
        let text = self.endpoint.clone().unwrap_or_else(|| format!("https://s3.{}.amazonaws.com", self.region));
        ensure!(text.len() + self.name.len() + self.prefix.len() <= MAX_URL_BYTES, "the address in S3 is too long");
        // A query or a fragment would swallow the object's name.
        let is_plain = text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._:/[]".contains(&byte));
        let url = Url::parse(&text).ok().filter(|url| is_plain && ["http", "https"].contains(&url.scheme()));
        url.context("AWS_ENDPOINT_URL must be like https://host:port")
    }
}

/// It leaves the keys out.
impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Folder(path) => path.display().fmt(formatter),
            Self::S3(Bucket { name, prefix, .. }) => write!(formatter, "s3://{name}/{prefix}"),
        }
    }
}
