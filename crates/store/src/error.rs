//! What can go wrong on a disk.

use std::path::{Path, PathBuf};
use std::{fmt, io};

use repr::{Generation, HashRanges, Time};

use crate::Gap;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("can't {action} {path}: {source}")]
    Io { action: &'static str, path: PathBuf, source: io::Error },
    #[error("{0} is open in another process; stop that one, or give this node a folder of its own")]
    Locked(PathBuf),
    #[error(
        "{path} is in format {found} and this release reads format {supported}; dump it with the release that wrote it, and load the dump into a new cluster"
    )]
    Format { path: PathBuf, found: u32, supported: u32 },
    #[error(
        "{0} is in format 1, and was left as it is; stop all nodes, run `deltrie migrate FOLDER... --to BACKUP` on their folders, and `deltrie restore BACKUP` into a new cluster"
    )]
    FirstFormat(PathBuf),
    #[error("{0} belongs to another cluster; check the seeds, or give this node an empty folder")]
    OtherCluster(PathBuf),
    #[error("{0} holds files of two clusters; restore the whole folder from one, or empty it")]
    TwoClusters(PathBuf),
    #[error("{0} and {1} are of two folders; restore the whole folder from one, or empty it")]
    TwoNodes(PathBuf, PathBuf),
    #[error(
        "{0} has no stamp, so it was written by an unreleased build from before c356bd0. Nothing was changed. If it was copied in, remove it; otherwise dump the cluster with c356bd0, and load the dump into a new cluster"
    )]
    Unstamped(PathBuf),
    #[error(
        "{0} was written by another cluster, or by a clone of this one; move it out of the folder, and restart this node"
    )]
    Foreign(PathBuf),
    #[error("this disk has not yet entered generation {0}, so it can't tell what was committed; ask again shortly")]
    Behind(Generation),
    #[error("generation {generation}, starting at time {start}, is behind what this disk knows to be committed")]
    Ahead { generation: Generation, start: Time },
    #[error("tick {time} of generation {generation} can't be logged: {reason}")]
    Refused { generation: Generation, time: Time, reason: &'static str },
    #[error("an earlier write to {0} failed, so the snapshot must be started again")]
    Abandoned(PathBuf),
    #[error("what was sent as a snapshot is not one")]
    Malformed,
    #[error(transparent)]
    Missing(#[from] Gap),
    #[error("{0}; another copy must supply it")]
    Damaged(Damage),
}

impl Error {
    /// Whether a failure to open a file says that the file is damaged, and not that the process is short of something.
    pub(crate) fn blames_the_file(&self) -> bool {
        let is_shortage = |code| [libc::EMFILE, libc::ENFILE, libc::ENOMEM].contains(&code);
        matches!(self, Self::Io { action: "open", source, .. } if !source.raw_os_error().is_some_and(is_shortage))
    }

    /// Wrong rights and a failing disk say nothing about what a file holds.
    pub(crate) fn may_be_of_every_file(&self) -> bool {
        let Self::Io { source, .. } = self else { return false };
        source.kind() == io::ErrorKind::PermissionDenied || source.raw_os_error() == Some(libc::EIO)
    }
}

/// Says what was being done to which file.
pub(crate) fn during<'a>(action: &'static str, path: &'a Path) -> impl FnOnce(io::Error) -> Error + 'a {
    move |source| Error::Io { action, path: path.to_owned(), source }
}

/// Something that a file should hold and doesn't: at most `key_hashes`, at the times in (`after`, `through`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Damage {
    pub path: PathBuf,
    pub harm: Harm,
    pub key_hashes: HashRanges,
    pub after: Time,
    pub through: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    /// The last record of a log segment is incomplete, as a crash leaves it. It matters only if that tick committed.
    TornTail,
    /// Bytes that had been synced are changed, unreadable or gone.
    Corrupt,
}

impl fmt::Display for Damage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { path, key_hashes, after, through, .. } = self;
        match self.harm {
            Harm::TornTail => write!(f, "{} ends in an incomplete record, after time {after}", path.display()),
            Harm::Corrupt => {
                write!(
                    f,
                    "{} is damaged in places {:?}, times {after} to {through}",
                    path.display(),
                    key_hashes.ranges()
                )
            }
        }
    }
}
