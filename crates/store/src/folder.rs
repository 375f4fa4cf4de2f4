//! A node's folder: open in one process at a time, in a format we can read, and of one cluster.
//!
//! The folder's identity is one checksummed line. It is kept in two files, so damage to one is mended.

use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use crate::disk;
use crate::error::{Error, Result, during};
use crate::space::{self, Usage};

/// Of the identity, and of a store's files and the chunks in them. The Raft log has a number of its own.
const FORMAT: u32 = 2;
const IDENTITY_FILES: [&str; 2] = ["identity", "identity.spare"];

/// The lock is held until this is dropped.
pub struct Folder {
    path: PathBuf,
    cluster: Mutex<Option<u128>>,
    has_ballast: Mutex<Option<bool>>,
    _lock: File,
}

#[derive(Clone, Copy, PartialEq)]
struct Identity {
    format: u32,
    cluster: Option<u128>,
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
        let [first, spare] = IDENTITY_FILES.map(|name| Identity::read(&path.join(name)));
        let found = [first?, spare?];
        if let Some(other) = found.iter().flatten().find(|identity| identity.format != FORMAT) {
            return Err(Error::Format { path, found: other.format, supported: FORMAT });
        }
        let identity = Identity { format: FORMAT, cluster: found.iter().flatten().find_map(|found| found.cluster) };
        if found != [Some(identity); 2] {
            identity.write(&path)?;
        }
        Ok(Self { path, cluster: Mutex::new(identity.cluster), has_ballast: Mutex::default(), _lock: lock })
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

    /// Sets a little room aside while the disk has plenty, and gives it up when the disk has none.
    pub fn tend_ballast(&self, usage: Usage) {
        space::tend_ballast(&self.path, usage, &mut self.has_ballast.lock());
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
    /// `None` if the file is missing or damaged.
    fn read(path: &Path) -> Result<Option<Self>> {
        match fs::read(path) {
            Ok(bytes) => Ok(str::from_utf8(&bytes).ok().and_then(Self::parse)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(during("read", path)(error)),
        }
    }

    fn parse(text: &str) -> Option<Self> {
        let (line, _) = text.rsplit_once(" checksum ").filter(|(line, _)| sealed(line) == text)?;
        let mut words = line.strip_prefix("deltrie format ")?.split(' ');
        let format = words.next()?.parse().ok()?;
        Some(Self { format, cluster: words.nth(1).and_then(|cluster| u128::from_str_radix(cluster, 16).ok()) })
    }

    fn write(self, folder: &Path) -> Result<()> {
        let cluster = self.cluster.map_or("none".to_owned(), |cluster| format!("{cluster:032x}"));
        let text = sealed(&format!("deltrie format {} cluster {cluster}", self.format));
        let draft = folder.join("identity.partial");
        IDENTITY_FILES.iter().try_for_each(|name| {
            let file = disk::create(&draft)?;
            disk::write_all(&file, &[text.as_bytes()]).map_err(during("write", &draft))?;
            disk::sync(&file, &draft)?;
            disk::publish(&draft, &folder.join(name))
        })
    }
}

fn sealed(line: &str) -> String {
    format!("{line} checksum {:08x}\n", crc_fast::crc32_iscsi(line.as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_open_in_one_place_at_a_time() {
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
    fn a_folder_remembers_its_cluster_through_damage_to_either_record_of_it() {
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
    fn a_folder_in_another_format_is_refused_and_left_untouched() {
        let root = tempfile::tempdir().unwrap();
        fs::write(root.path().join("identity"), sealed("deltrie format 1 and more")).unwrap();
        assert!(matches!(Folder::open(root.path()), Err(Error::Format { found: 1, .. })));
        assert_eq!(fs::read_dir(root.path()).unwrap().count(), 1);
    }
}
