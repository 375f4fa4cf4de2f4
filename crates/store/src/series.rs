//! Tells a store's own files from ones that were copied in, from another node or another cluster.
//!
//! A file's records are bound to the marker in its name, so it can be read only under a name like the one that it was given.
//! Each store numbers its files within a *series* of its own, drawn at random. A small file, the *list*, bears the
//! series' first number, and names the files that were there before it. Any other file is set aside unread.
//!
//! A store whose list is missing or damaged takes all the files that it finds for its own, unless they are of two series, so
//! damage to the list costs no data. A build that knows no series numbers its files on from the highest, and so it too
//! stays within the series, unless it finds a file of a higher one. Then what it writes is set aside with that file.
//!
//! What passes here is still checked against the cluster's history, by [`Store::enter`](crate::Store::enter).

use std::collections::BTreeSet;
use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::path::Path;

use crate::disk;
use crate::error::{Error, Result, during};
use crate::folder::{sealed, unsealed};
use crate::record::RecordFile;

const EXTENSION: &str = "series";
/// A name with this after its own extension is no longer one of ours.
const FOREIGN_EXTENSION: &str = "foreign";
const FILES_A_SERIES: u64 = 1 << 36;
/// All their files' numbers have 19 digits, so names sort as numbers do.
const SERIES: Range<u64> = 1 << 24..1 << 27;

/// Those of `files` that are the store's own. The list is among them, so that numbers go on from it.
pub(crate) fn keep_own(directory: &Path, mut files: Vec<RecordFile>) -> Result<Vec<RecordFile>> {
    let lists = Vec::from_iter(files.iter().filter_map(|file| Some((file, read_list(file)?))));
    let (path, series, earlier) = match &lists[..] {
        [] => {
            let mut numbered = files.iter().filter(|file| series_of(file) >= SERIES.start);
            if let Some(one) = numbered.next()
                && let Some(other) = numbered.find(|file| series_of(file) != series_of(one))
            {
                return Err(Error::TwoNodes(one.path(), other.path()));
            }
            files.push(begin(directory, &files));
            return Ok(files);
        }
        [(list, earlier)] => (list.path(), series_of(list), BTreeSet::from_iter(earlier.split(' ').map(str::to_owned))),
        [(one, _), (other, _), ..] => return Err(Error::TwoNodes(one.path(), other.path())),
    };
    let (own, foreign): (Vec<_>, Vec<_>) =
        files.into_iter().partition(|file| series_of(file) == series || earlier.contains(&file.stem()));
    // A backup from before there were lists, copied into a folder that has only been started, looks like this.
    if own.len() == 1 && foreign.iter().any(|file| series_of(file) < SERIES.start) {
        return Err(Error::Unlisted(path));
    }
    foreign.iter().for_each(|file| set_aside(&file.path()));
    Ok(own)
}

fn series_of(file: &RecordFile) -> u64 {
    file.number / FILES_A_SERIES
}

/// The stems that `file` names, if it is a sound list. Its own comes first.
fn read_list(file: &RecordFile) -> Option<String> {
    let path = Some(file.path()).filter(|path| path.extension().is_some_and(|it| it == EXTENSION))?;
    let text = fs::read_to_string(path).ok()?;
    unsealed(&text).filter(|stems| stems.starts_with(&file.stem())).map(str::to_owned)
}

/// Writes a list that takes in all of `files`. If the disk refuses, the next start tries again.
fn begin(directory: &Path, files: &[RecordFile]) -> RecordFile {
    let drawn = || SERIES.start + RandomState::new().hash_one(()) % (SERIES.end - SERIES.start);
    let series = files.iter().map(series_of).max().filter(|&highest| highest >= SERIES.start).unwrap_or_else(drawn);
    let list = RecordFile::name_with_marker(directory, series * FILES_A_SERIES, 0, EXTENSION);
    let earlier = files.iter().filter(|file| series_of(file) != series);
    let text = sealed(&Vec::from_iter([&list].into_iter().chain(earlier).map(RecordFile::stem)).join(" "));
    let path = list.path();
    let written = disk::create(&path).and_then(|file| {
        disk::write_all(&file, &[text.as_bytes()]).map_err(during("write", &path))?;
        disk::sync(&file, &path).and_then(|()| disk::sync_entry(&path))
    });
    if let Err(error) = written {
        tracing::warn!(%error, "files that are copied into this folder may not be recognised at the next start");
    }
    list
}

/// It is not deleted, since it may be somebody's only copy.
fn set_aside(path: &Path) {
    let aside = path.with_added_extension(FOREIGN_EXTENSION);
    match disk::rename(path, &aside) {
        Ok(()) => tracing::warn!(path = %aside.display(), "a file that this node did not write is set aside"),
        Err(error) => tracing::warn!(%error, "a file that this node did not write is passed over; remove it"),
    }
}
