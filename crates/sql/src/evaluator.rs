//! Names what a build has only one of, whichever [version](repr::Version) it acts as: its protocol, its compiler's
//! tables of Unicode, the libraries that evaluate, and its time zone data. Builds that differ in these can't be mixed.

use std::sync::LazyLock;

use xxhash_rust::xxh3::xxh3_64;

use crate::zone_data_version;

/// The libraries that a result can depend on. Samples can't show that another release of one gives the same for every input.
const LIBRARIES: &str = "arrow arrow-arith arrow-cast arrow-ord arrow-string base64 chrono datafusion \
    datafusion-functions datafusion-physical-expr jiff lexical-core libm num-bigint regex regex-automata regex-syntax \
    ryu serde_json sqlparser unicode-segmentation uuid";
static OWN_LIBRARIES: LazyLock<u64> = LazyLock::new(libraries);

/// Nodes connect only if they have the same, and no subscriber resumes across a change of it.
pub fn evaluator_id() -> u64 {
    xxh3_64(format!("{} {}", saved_views_id(), zone_data_version()).as_bytes())
}

/// A build uses the views that the other of an upgrade has saved only if they have the same.
/// The time zone data is left out, since it is
/// part of the names of just those arrangements that depend on it.
pub fn saved_views_id() -> u64 {
    let (major, minor, update) = char::UNICODE_VERSION;
    xxh3_64(format!("{} {major}.{minor}.{update}", repr::PROTOCOL).as_bytes()) ^ *OWN_LIBRARIES
}

fn libraries() -> u64 {
    let packages = include_str!("../../../Cargo.lock").split("[[package]]").skip(1);
    // The first two strings of a package are its name and its version.
    let versions = packages.filter_map(|package| package.split('"').nth(1).zip(package.split('"').nth(3)));
    let evaluating = versions.filter(|(name, _)| LIBRARIES.split(' ').any(|library| library == *name));
    xxh3_64(String::from_iter(evaluating.map(|(name, version)| format!("{name} {version}\n"))).as_bytes())
}
