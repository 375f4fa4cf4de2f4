//! Tells a store's own files from ones that were copied in, from another node or another cluster.
//!
//! A file's records are bound to the marker in its name, so it can be read only under a name like the one that it was given.
//! Each store numbers its files within a *series* of its own, drawn at random. A small file, the *list*, bears the
//! series' first number. A file of any other series is set aside unread.
//!
//! A store whose list is missing or damaged takes all the files that it finds for its own, unless they are of two series, so
//! damage to the list costs no data.
//!
//! What passes here is still checked against the cluster's history, by [`Store::enter`](crate::Store::enter).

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
    let series = match Vec::from_iter(files.iter().filter(|file| is_sound_list(file)))[..] {
        [] => {
            if let Some(other) = files.iter().find(|file| series_of(file) != series_of(&files[0])) {
                return Err(Error::TwoNodes(files[0].path(), other.path()));
            }
            let drawn = || SERIES.start + RandomState::new().hash_one(()) % (SERIES.end - SERIES.start);
            files.push(write_list(directory, files.first().map_or_else(drawn, series_of)));
            return Ok(files);
        }
        [list] => series_of(list),
        [one, other, ..] => return Err(Error::TwoNodes(one.path(), other.path())),
    };
    let (own, foreign): (Vec<_>, Vec<_>) = files.into_iter().partition(|file| series_of(file) == series);
    foreign.iter().for_each(|file| set_aside(&file.path()));
    Ok(own)
}

fn series_of(file: &RecordFile) -> u64 {
    file.number / FILES_A_SERIES
}

fn is_sound_list(file: &RecordFile) -> bool {
    let path = file.path();
    let names_itself = |text: String| unsealed(&text).is_some_and(|line| line.starts_with(&file.stem()));
    path.extension().is_some_and(|it| it == EXTENSION) && fs::read_to_string(path).is_ok_and(names_itself)
}

/// If the disk refuses, the next start tries again.
fn write_list(directory: &Path, series: u64) -> RecordFile {
    let list = RecordFile::name_with_marker(directory, series * FILES_A_SERIES, 0, EXTENSION);
    let text = sealed(&list.stem());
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
