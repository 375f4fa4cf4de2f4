//! Names what a build has only one of, whichever [version](repr::Version) it acts as: its protocol, its compiler's
//! tables of Unicode, and its time zone data. Builds that differ in these can't be mixed.

use xxhash_rust::xxh3::xxh3_64;

use crate::zone_data_version;

/// Nodes connect only if they have the same, and no subscriber resumes across a change of it.
pub fn evaluator_id() -> u64 {
    xxh3_64(format!("{} {}", saved_views_id(), zone_data_version()).as_bytes())
}

/// A build uses the views that another has saved if they have the same. The time zone data is left out, since it is
/// part of the names of just those arrangements that depend on it.
pub fn saved_views_id() -> u64 {
    let (major, minor, update) = char::UNICODE_VERSION;
    xxh3_64(format!("{} {major}.{minor}.{update}", repr::PROTOCOL).as_bytes())
}
