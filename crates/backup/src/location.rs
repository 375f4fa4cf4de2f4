//! Reads and writes the objects at one address. What is written is durable, and what is read has been verified.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use xxhash_rust::xxh3::xxh3_128;

use crate::Address;
use crate::address::{MAX_RETRIES, MAX_RETRY_TIME};

const MARK: &str = "DELTRIE-BACKUP";
const MARK_TEXT: &str = "The backups here share their files. Keep or delete them all together.\n";
const INQUIRY_TIME_LIMIT: Duration = Duration::from_secs(30);
/// All workers move pieces at once, so each may get only a small share of a slow link.
const TRANSFER_TIME_LIMIT: Duration = Duration::from_secs(20 * 60);

/// Bytes, under a name that ends in their checksum.
pub struct Object {
    pub(crate) name: String,
    bytes: Bytes,
}

impl Object {
    pub(crate) fn new(stem: &str, bytes: Vec<u8>) -> Self {
        Self { name: format!("{stem}{}", suffix(&bytes)), bytes: bytes.into() }
    }

    pub(crate) fn size_bytes(&self) -> u64 {
        self.bytes.len() as u64
    }
}

fn suffix(bytes: &[u8]) -> String {
    format!("-{:032x}", xxh3_128(bytes))
}

/// A folder or a prefix that is marked as a place for backups.
#[derive(Clone)]
pub struct Location {
    pub(crate) address: Arc<Address>,
    store: Arc<dyn ObjectStore>,
    /// The same, for objects' bytes.
    transfers: Arc<dyn ObjectStore>,
}

impl Location {
    /// Marks `address`, unless that has been done. Only the command does this, with the rights of whoever runs it.
    pub async fn create(address: &Address) -> Result<Self> {
        if let Address::Folder(folder) = address {
            create_folder(folder).with_context(|| format!("cannot create {address}"))?;
        }
        let location = Self::at(address)?;
        if location.size_bytes(MARK).await?.is_none() {
            location.put(Object { name: MARK.to_owned(), bytes: MARK_TEXT.into() }).await?;
        }
        Ok(location)
    }

    /// Gives `None` if `address` is not marked.
    pub async fn open(address: &Address) -> Result<Option<Self>> {
        if let Address::Folder(folder) = address
            && !tokio::fs::try_exists(folder).await.with_context(|| format!("cannot read {address}"))?
        {
            return Ok(None);
        }
        let location = Self::at(address)?;
        Ok(location.size_bytes(MARK).await?.map(|_| location))
    }

    fn at(address: &Address) -> Result<Self> {
        let store = |time_limit| -> Result<Arc<dyn ObjectStore>> {
            Ok(match address {
                Address::Folder(folder) => Arc::new(LocalFileSystem::new_with_prefix(folder)?),
                Address::S3(bucket) => Arc::new(bucket.client(time_limit)?),
            })
        };
        let (store, transfers) = (store(INQUIRY_TIME_LIMIT)?, store(TRANSFER_TIME_LIMIT)?);
        Ok(Self { address: Arc::new(address.clone()), store, transfers })
    }

    /// Whether `object` is here, and whole.
    pub async fn has(&self, object: &Object) -> Result<bool> {
        let has_its_size = self.size_bytes(&object.name).await? == Some(object.size_bytes());
        Ok(has_its_size && self.get_unverified(&object.name).await.is_ok_and(|bytes| bytes == object.bytes))
    }

    pub async fn put(&self, Object { name, bytes }: Object) -> Result<()> {
        let failed = || format!("cannot write {name} in {}", self.address);
        match &*self.address {
            // The library syncs no file.
            Address::Folder(folder) => {
                let path = folder.join(&name);
                tokio::task::spawn_blocking(move || write_file(&path, &bytes)).await?.with_context(failed)
            }
            Address::S3(_) => {
                let path = Path::from(&*name);
                patiently(|| self.transfers.put(&path, bytes.clone().into())).await.map(drop).with_context(failed)
            }
        }
    }

    pub(crate) async fn get(&self, name: &str) -> Result<Bytes> {
        self.get_unless_damaged(name).await?.with_context(|| format!("{name} in {} is damaged", self.address))
    }

    pub(crate) async fn get_unless_damaged(&self, name: &str) -> Result<Option<Bytes>> {
        Ok(Some(self.get_unverified(name).await?).filter(|bytes| name.ends_with(&suffix(bytes))))
    }

    pub(crate) async fn list(&self, folder: &str) -> Result<Vec<ObjectMeta>> {
        let objects = patiently(|| self.store.list(Some(&Path::from(folder))).try_collect()).await;
        objects.map_err(|error| self.unreadable(folder, error))
    }

    async fn get_unverified(&self, name: &str) -> Result<Bytes> {
        let bytes = patiently(|| async { self.transfers.get(&Path::from(name)).await?.bytes().await });
        bytes.await.map_err(|error| self.unreadable(name, error))
    }

    async fn size_bytes(&self, name: &str) -> Result<Option<u64>> {
        let path = Path::from(name);
        match patiently(|| self.store.head(&path)).await {
            Ok(found) => Ok(Some(found.size)),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(self.unreadable(name, error)),
        }
    }

    fn unreadable(&self, name: &str, error: object_store::Error) -> anyhow::Error {
        match error {
            object_store::Error::NotFound { .. } => anyhow::anyhow!("{name} is missing from {}", self.address),
            _ => anyhow::anyhow!("cannot read {name} in {}: {error}", self.address),
        }
    }
}

/// Asks again when the server says to. The library gives a busy one only a second, and shows its answer only as text.
async fn patiently<T, F>(request: impl Fn() -> F) -> object_store::Result<T>
where
    F: Future<Output = object_store::Result<T>>,
{
    const MAX_PAUSE: Duration = Duration::from_secs(8);
    let (mut stalls, mut pause, mut paused) = (0, Duration::from_millis(500), Duration::ZERO);
    loop {
        let outcome = request().await;
        let answer = outcome.as_ref().err().map(ToString::to_string).unwrap_or_default();
        // S3 says `SlowDown` while it makes room for a new prefix. Other stores use the status 429.
        let is_busy = ["status code: 503", "status code: 429"].iter().any(|status| answer.contains(status));
        if is_busy && paused < MAX_RETRY_TIME {
            tokio::time::sleep(pause).await;
            (paused, pause) = (paused + pause, MAX_PAUSE.min(2 * pause));
        } else if answer.contains("<Code>RequestTimeout</Code>") && stalls < MAX_RETRIES {
            // It ends an upload that has stalled with the status 400, which the library takes for final.
            stalls += 1;
        } else {
            return outcome;
        }
    }
}

fn write_file(path: &std::path::Path, bytes: &[u8]) -> io::Result<()> {
    let folder = path.parent().ok_or(io::ErrorKind::InvalidInput)?;
    create_folder(folder)?;
    let mut draft = tempfile::Builder::new().permissions(Permissions::from_mode(0o660)).tempfile_in(folder)?;
    draft.write_all(bytes)?;
    draft.as_file().sync_all()?;
    draft.persist(path)?;
    File::open(folder)?.sync_all()
}

/// Durably, with any folders above it.
fn create_folder(folder: &std::path::Path) -> io::Result<()> {
    let Some(parent) = folder.parent().filter(|_| !folder.is_dir()) else { return Ok(()) };
    create_folder(parent)?;
    std::fs::create_dir_all(folder)?;
    File::open(parent)?.sync_all()
}
