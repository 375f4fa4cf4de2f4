//! Names the build by a digest of its source, and has the linker put `src/unpacking.rs` between librdkafka and two of its
//! decompressors.

use std::io;
use std::path::Path;

use walkdir::WalkDir;
use xxhash_rust::xxh3::Xxh3;

fn main() -> io::Result<()> {
    println!("cargo::rustc-env=DELTRIE_BUILD={:016x}", digest_of_source(Path::new("../.."))?);
    if std::env::var("CARGO_CFG_TARGET_OS").is_ok_and(|system| system == "linux") {
        println!("cargo::rustc-link-arg=-Wl,--wrap=inflate,--wrap=LZ4F_decompress");
    }
    Ok(())
}

/// It needs no git, and leaves out the compiler and the processor. So a wheel and an image of one source are one build.
fn digest_of_source(root: &Path) -> io::Result<u64> {
    let mut parts = vec![root.join("Cargo.toml"), root.join("Cargo.lock")];
    for package in root.join("crates").read_dir()? {
        let package = package?.path();
        parts.extend(["Cargo.toml", "build.rs", "src"].map(|name| package.join(name)));
    }
    parts.retain(|part| part.exists());
    parts.sort();
    let mut digest = Xxh3::new();
    for part in parts {
        println!("cargo::rerun-if-changed={}", part.display());
        let is_shown = |entry: &walkdir::DirEntry| !entry.file_name().as_encoded_bytes().starts_with(b".");
        for entry in WalkDir::new(part).sort_by_file_name().into_iter().filter_entry(is_shown) {
            let path = entry?.into_path();
            if path.is_file() {
                let bytes = std::fs::read(&path)?;
                digest.update(format!("{} {}\n", path.display(), bytes.len()).as_bytes());
                digest.update(&bytes);
            }
        }
    }
    Ok(digest.digest())
}
