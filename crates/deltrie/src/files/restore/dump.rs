//! Checks a dump's folder, and restores it.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use client::Cluster;
use xxhash_rust::xxh3::xxh3_128;

use super::{Contents, Source, plan, restore};
use crate::files::digest::checksum;
use crate::files::dump::report_lacks;
use crate::files::{Definition, Manifest};
use crate::output::{remark, say};

/// Restores the dump in `dir`.
pub async fn run(
    cluster: &Cluster,
    own_version: repr::Version,
    dir: &Path,
    label: &str,
    keeps_producers: bool,
) -> Result<()> {
    let Manifest { relations, time, version, checksums, producers, event_times, lacks, .. } = manifest(dir)?;
    super::require_version(version, own_version)?;
    for file in relations.iter().flat_map(|relation| &relation.files).chain(checksums.keys()) {
        let path = dir.join(file);
        let real = path.canonicalize().with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(
            real.starts_with(dir.canonicalize()?),
            "{} is outside the dump, so nothing was restored",
            path.display()
        );
    }
    for (file, expected) in &checksums {
        let path = dir.join(file);
        ensure!(
            checksum(&path)? == *expected,
            "{} is not as it was dumped, so nothing was restored. If it was edited on purpose, load it with --table",
            path.display()
        );
    }
    // No such statement is ever run. If there is no other, no restore need begin, and hold up backups.
    if let Some(Definition { name, .. }) = relations.first().filter(|_| relations.iter().all(plan::does_something_else))
    {
        bail!(
            "nothing was restored, as the definition of {name} in {} does something other than create it",
            Manifest::FILE
        );
    }
    if producers.is_none() {
        remark!("This dump has no producers' numbers, so producers must not send again what it holds");
    }
    let identity = xxh3_128(format!("{time} {checksums:?} {label:?}").as_bytes());
    let restored = restore(
        cluster,
        Contents {
            relations,
            version,
            time,
            numbers: producers,
            event_times,
            keeps_producers,
            identity,
            source: Source::Dump(dir),
        },
    )
    .await?;
    restored.finish(&mut cluster.client(0)).await?;
    report_lacks(&lacks);
    say!("Restored the dump of time {time}.");
    Ok(())
}

fn manifest(dir: &Path) -> Result<Manifest> {
    let path = dir.join(Manifest::FILE);
    ensure!(path.exists(), "{} is not a whole dump, as it has no {}", dir.display(), Manifest::FILE);
    let bytes = std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let json: serde_json::Value =
        serde_json::from_slice(&bytes).with_context(|| format!("{} is damaged", path.display()))?;
    let (found, known) = (&json["format"], Manifest::FORMAT);
    ensure!(
        (1..=known).any(|format| *found == format),
        "the dump has format {found}, and this version reads 1 to {known}; use the one that wrote it"
    );
    serde_json::from_value(json).with_context(|| format!("{} is damaged", path.display()))
}
