//! Digests all that decides what SQL evaluates to: the sources of this crate, `dataflow` and `repr`, and their libraries.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use xxhash_rust::xxh3::Xxh3;

const SOURCES: [&str; 3] = ["src", "../dataflow/src", "../repr/src"];
const LOCK_FILE: &str = "../../Cargo.lock";

fn main() {
    for path in SOURCES.iter().chain([&LOCK_FILE]) {
        println!("cargo::rerun-if-changed={path}");
    }
    let mut digest = Xxh3::new();
    SOURCES.iter().for_each(|folder| add_sources(Path::new(folder), &mut digest));
    let lock = fs::read_to_string(LOCK_FILE).expect("the workspace has a lock file");
    library_checksums(&lock).iter().for_each(|checksum| digest.update(checksum.as_bytes()));
    println!("cargo::rustc-env=EVALUATOR_SOURCES={:016x}", digest.digest());
}

fn add_sources(path: &Path, digest: &mut Xxh3) {
    if path.is_dir() {
        let entries = path.read_dir().expect("the sources can be listed");
        let paths = BTreeSet::from_iter(entries.map(|entry| entry.expect("the sources can be listed").path()));
        paths.iter().for_each(|path| add_sources(path, digest));
    } else if is_source(path) {
        // A checkout may end its lines either way, and the compiler reads both alike.
        digest.update(fs::read_to_string(path).expect("the sources can be read").replace("\r\n", "\n").as_bytes());
    }
}

/// Not such files as the `._lib.rs` of an archive, or the `.#lib.rs` of an editor.
fn is_source(path: &Path) -> bool {
    let module = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".rs"));
    module.is_some_and(|name| name.chars().all(|character| character.is_alphanumeric() || character == '_'))
}

/// Of every library that this crate depends on, directly or not.
fn library_checksums(lock: &str) -> BTreeSet<&str> {
    let packages = Vec::from_iter(lock.split("[[package]]").skip(1));
    let mut reached = BTreeSet::new();
    let mut wanted = vec![env!("CARGO_PKG_NAME")];
    while let Some(dependency) = wanted.pop() {
        // A name is followed by a version only if the lock file has several.
        let mut words = dependency.split(' ');
        let (name, version) = (words.next(), words.next());
        let is_meant = |package: &&str| {
            field(package, "name") == name && (version.is_none() || field(package, "version") == version)
        };
        let package = packages.iter().copied().find(is_meant).expect("the lock file has every dependency");
        if reached.insert(package) {
            wanted.extend(package.lines().filter_map(|line| line.strip_prefix(" \"")?.strip_suffix("\",")));
        }
    }
    reached.into_iter().filter_map(|package| field(package, "checksum")).collect()
}

fn field<'a>(package: &'a str, name: &str) -> Option<&'a str> {
    package.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(" = \"")?.strip_suffix('"'))
}
