//! A node's folder: open in one process at a time, in a format we can read, and of one cluster.
//!
//! The folder's identity is one checksummed line. It is kept in three files, so damage to any is mended. One lies
//! with the tables, whose own files don't name their cluster.

use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use parking_lot::Mutex;

use crate::disk;
use crate::error::{Error, Result, during};
use crate::space::{Ballast, Usage};
use crate::store::Store;
use crate::survey;

/// Of the identity, of a store's files and the chunks in them, and of the catalog's entries. The Raft log has a number
/// of its own.
const FORMAT: u32 = 5;
/// All that these wrote can be read as it is. Such a folder gets the current number before anything else is written, so
/// that its old release refuses it from then on.
const READABLE_FORMATS: std::ops::RangeInclusive<u32> = 2..=FORMAT;
const IDENTITY_FILES: [&str; 3] = ["identity", "identity.spare", "tables/identity"];
const TABLES: &str = "tables";

/// The lock is held until this is dropped.
pub struct Folder {
    path: PathBuf,
    cluster: Mutex<Option<u128>>,
    ballast: Mutex<Ballast>,
    _lock: File,
}

/// What a folder says of itself.
#[derive(Clone, Copy, PartialEq)]
pub struct Identity {
    pub format: u32,
    pub cluster: Option<u128>,
}

impl Folder {
    /// Creates the folder if need be. One that is refused is left untouched.
    pub fn open(path: impl Into<PathBuf>) -> Result<Self> {
        let path = path.into();
        // One that is there already may be a home or a mount point, which others have a right to enter.
        if !path.exists() {
            disk::create_directory(&path)?;
            close_to_others(&path);
        }
        let lock = File::open(&path).map_err(during("open", &path))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::Locked(path.clone()),
            TryLockError::Error(error) => during("lock", &path)(error),
        })?;
        let found = Identity::read_all(&path)?;
        if let Some(other) = found.iter().flatten().find(|identity| !READABLE_FORMATS.contains(&identity.format)) {
            return Err(match other.format {
                1 => Error::FirstFormat(path),
                found => Error::Format { path, found, supported: FORMAT },
            });
        }
        survey::require_stamps(&path.join(TABLES))?;
        let identity = Identity { format: FORMAT, cluster: found.iter().flatten().find_map(|found| found.cluster) };
        if found.iter().flatten().any(|other| other.cluster.is_some() && other.cluster != identity.cluster) {
            return Err(Error::TwoClusters(path));
        }
        if found.iter().any(|found| *found != Some(identity)) {
            identity.write(&path)?;
        }
        Ok(Self { path, cluster: Mutex::new(identity.cluster), ballast: Mutex::default(), _lock: lock })
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    /// The cluster to which the folder belongs, if it has joined one.
    pub fn cluster(&self) -> Option<u128> {
        *self.cluster.lock()
    }

    /// Durably binds the folder to `cluster`. Fails if it belongs to another.
    pub fn set_cluster(&self, cluster: u128) -> Result<()> {
        let mut known = self.cluster.lock();
        match *known {
            Some(own) if own == cluster => Ok(()),
            Some(_) => Err(Error::OtherCluster(self.path.clone())),
            None => {
                Identity { format: FORMAT, cluster: Some(cluster) }.write(&self.path)?;
                *known = Some(cluster);
                Ok(())
            }
        }
    }

    /// Writes the identity again if any record of it is damaged or gone.
    pub fn scrub(&self) -> Result<()> {
        let cluster = self.cluster.lock();
        let identity = Identity { format: FORMAT, cluster: *cluster };
        if Identity::read_all(&self.path)?.iter().all(|found| *found == Some(identity)) {
            return Ok(());
        }
        tracing::warn!(dir = %self.path.display(), "the folder's identity is damaged, and is written again");
        identity.write(&self.path)
    }

    /// The directory of the [`Store`](crate::Store).
    pub fn tables(&self) -> Result<PathBuf> {
        self.subfolder(TABLES)
    }

    /// Sets a little room aside while the disk has plenty, and gives it up when the disk has none. It then says how many
    /// bytes of that are left for deletes.
    pub fn tend_ballast(&self, store: &Store, usage: Usage) -> Option<u64> {
        self.ballast.lock().tend(&self.path, usage, Instant::now(), |error| store.note_failure(error))
    }

    /// A directory within the folder, durably created if need be. Only its owner can enter it.
    pub fn subfolder(&self, name: &str) -> Result<PathBuf> {
        let path = self.path.join(name);
        disk::create_directory(&path)?;
        close_to_others(&path);
        disk::sync_entry(&path)?;
        Ok(path)
    }
}

/// Some file systems keep no modes, which is no reason not to start.
fn close_to_others(path: &Path) {
    let closed = |metadata: fs::Metadata| fs::Permissions::from_mode(metadata.permissions().mode() & !0o077);
    if let Err(error) = fs::metadata(path).and_then(|metadata| fs::set_permissions(path, closed(metadata))) {
        tracing::warn!(path = %path.display(), %error, "cannot close a folder to this machine's other users");
    }
}

impl Identity {
    /// Reads it without changing the folder. Gives `None` if every record of it is missing or damaged.
    pub fn of(folder: &Path) -> Result<Option<Self>> {
        Ok(Self::read_all(folder)?.into_iter().flatten().next())
    }

    fn read_all(folder: &Path) -> Result<Vec<Option<Self>>> {
        IDENTITY_FILES.iter().map(|name| Self::read(&folder.join(name))).collect()
    }

    /// `None` if the file is missing or damaged.
    fn read(path: &Path) -> Result<Option<Self>> {
        match fs::read(path) {
            Ok(bytes) => Ok(str::from_utf8(&bytes).ok().and_then(Self::parse)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(during("read", path)(error)),
        }
    }

    fn parse(text: &str) -> Option<Self> {
        let mut words = unsealed(text)?.strip_prefix("deltrie format ")?.split(' ');
        let format = words.next()?.parse().ok()?;
        Some(Self { format, cluster: words.nth(1).and_then(|cluster| u128::from_str_radix(cluster, 16).ok()) })
    }

    fn write(self, folder: &Path) -> Result<()> {
        let cluster = self.cluster.map_or("none".to_owned(), |cluster| format!("{cluster:032x}"));
        let text = sealed(&format!("deltrie format {} cluster {cluster}", self.format));
        disk::create_directory(&folder.join(TABLES))?;
        close_to_others(&folder.join(TABLES));
        IDENTITY_FILES.iter().try_for_each(|name| {
            let draft = folder.join(name).with_file_name("identity.partial");
            let file = disk::create(&draft)?;
            disk::write_all(&file, &[text.as_bytes()]).map_err(during("write", &draft))?;
            disk::sync(&file, &draft)?;
            disk::publish(&draft, &folder.join(name))
        })
    }
}

pub(crate) fn unsealed(text: &str) -> Option<&str> {
    text.rsplit_once(" checksum ").map(|(line, _)| line).filter(|line| sealed(line) == text)
}

pub(crate) fn sealed(line: &str) -> String {
    format!("{line} checksum {:08x}\n", crc_fast::crc32_iscsi(line.as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_open_in_one_key_hash_at_a_time() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("a/b");
        let folder = Folder::open(&path).unwrap();
        assert!(matches!(Folder::open(&path), Err(Error::Locked(_))));
        drop(folder);
        Folder::open(&path).unwrap();
    }

    #[test]
    fn other_users_cannot_reach_what_a_node_stores() {
        let root = tempfile::tempdir().unwrap();
        let mode = |path: &Path| fs::metadata(path).unwrap().permissions().mode() & 0o777;
        let [new, given, tables] = ["new", "given", "given/tables"].map(|name| root.path().join(name));
        Folder::open(&new).unwrap();
        assert_eq!(mode(&new), 0o700);

        for path in [&given, &tables] {
            fs::create_dir(path).unwrap();
            fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
        }
        Folder::open(&given).unwrap().subfolder("tables").unwrap();
        assert_eq!((mode(&given), mode(&tables)), (0o755, 0o700));
    }

    #[test]
    fn a_folder_remembers_its_cluster_through_damage_to_any_record_of_it() {
        let root = tempfile::tempdir().unwrap();
        Folder::open(root.path()).unwrap().set_cluster(7).unwrap();
        for name in IDENTITY_FILES {
            let text = fs::read_to_string(root.path().join(name)).unwrap();
            fs::write(root.path().join(name), text.replace("07 ", "08 ")).unwrap();
            let folder = Folder::open(root.path()).unwrap();
            assert_eq!(folder.cluster(), Some(7));
            assert!(matches!(folder.set_cluster(8), Err(Error::OtherCluster(_))));
        }
    }

    #[test]
    fn a_folder_with_the_tables_of_another_cluster_is_refused() {
        let roots = [7, 8].map(|cluster| {
            let root = tempfile::tempdir().unwrap();
            let folder = Folder::open(root.path()).unwrap();
            folder.set_cluster(cluster).unwrap();
            root
        });
        let [own, foreign] = roots.each_ref().map(|root| root.path().join("tables"));
        fs::remove_dir_all(&own).unwrap();
        fs::rename(foreign, own).unwrap();
        assert!(matches!(Folder::open(roots[0].path()), Err(Error::TwoClusters(_))));
    }

    #[test]
    fn an_open_folder_writes_its_identity_again_once_that_is_gone() {
        let root = tempfile::tempdir().unwrap();
        let folder = Folder::open(root.path()).unwrap();
        folder.set_cluster(7).unwrap();
        IDENTITY_FILES.iter().for_each(|name| fs::remove_file(root.path().join(name)).unwrap());
        folder.scrub().unwrap();
        drop(folder);
        assert_eq!(Folder::open(root.path()).unwrap().cluster(), Some(7));
    }

    #[test]
    fn a_folder_in_another_format_is_refused_and_left_untouched() {
        let root = tempfile::tempdir().unwrap();
        fs::write(root.path().join("identity"), sealed("deltrie format 1 and more")).unwrap();
        assert!(matches!(Folder::open(root.path()), Err(Error::FirstFormat(_))));
        fs::write(root.path().join("identity"), sealed("deltrie format 99 and more")).unwrap();
        assert!(matches!(Folder::open(root.path()), Err(Error::Format { found: 99, .. })));
        assert_eq!(fs::read_dir(root.path()).unwrap().count(), 1);
    }
}
