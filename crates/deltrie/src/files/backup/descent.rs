//! Keeps the backups in one place to one line of descent, so that the latest is always the one to restore.
//!
//! Otherwise the scheduled backup of a new cluster, which has yet to be restored, would hide those of the lost one. A
//! restored cluster has a producer for each of its ancestors, and its backups carry those as they do any other.

use std::collections::HashSet;

use anyhow::{Result, bail, ensure};
use backup::{Manifest, Piece};

/// Fails unless `new` is of the cluster that `latest` is of, or of one that was restored from that. Where that can't be
/// known, the user may say that it `follows` the backup of a time.
pub fn require(new: &Manifest, latest: &Manifest, follows: Option<u64>) -> Result<()> {
    let time = latest.time;
    let harm = "this one would pass for its successor. Restore that first, or back up to another place";
    match (&new.cluster, &latest.cluster) {
        _ if new.producers.contains_key(&mark_of(latest)) => {}
        (Some(one), Some(other)) => {
            ensure!(one == other, "the latest there, of time {time}, is of another cluster, and {harm}");
        }
        (Some(_), None) if share_a_snapshot(new, latest) => {}
        _ if latest.relations.is_empty() || follows == Some(time) => {}
        _ => bail!(
            "the latest there, of time {time}, may be of another cluster, as earlier releases don't say. If it is this \
             cluster's, give --follows {time}. If not, {harm}"
        ),
    }
    Ok(())
}

/// Snapshots have random ids, and no node builds on the pieces of a backup that names no cluster.
fn share_a_snapshot(new: &Manifest, latest: &Manifest) -> bool {
    let own = HashSet::<_>::from_iter(new.pieces.iter().filter_map(Piece::snapshot));
    latest.pieces.iter().filter_map(Piece::snapshot).any(|snapshot| own.contains(&snapshot))
}

/// The producers that a cluster gets by being restored from `backup`.
pub fn ancestors(backup: &Manifest) -> impl Iterator<Item = String> {
    backup.producers.keys().filter(|name| name.starts_with(&mark(""))).cloned().chain([mark_of(backup)])
}

fn mark_of(backup: &Manifest) -> String {
    mark(&backup.cluster.clone().unwrap_or_else(|| format!("time {}", backup.time)))
}

fn mark(ancestor: &str) -> String {
    format!("{}restored from {ancestor}", node::SHARED_PRODUCER_PREFIX)
}

#[cfg(test)]
mod tests {
    use repr::HashRange;
    use serde_json::json;

    use super::*;

    fn backup(cluster: Option<&str>, snapshot: u64) -> Manifest {
        let all = HashRange::new(0, u64::MAX);
        let piece = backup::Object::of_chunks(snapshot, &[]).as_piece(16, all, all);
        let table = json!({"id": 16, "table": 16, "name": "t", "sql": "CREATE TABLE t (n INT)", "edition": 2});
        let manifest = json!({
            "format": 1, "time": 7, "cluster": cluster, "relations": [table], "users": [], "producers": {}, "pieces": [piece]
        });
        serde_json::from_value(manifest).unwrap()
    }

    #[test]
    fn of_two_clusters_with_one_schema_only_that_with_its_snapshot_follows_a_backup_that_names_none() {
        let latest = backup(None, 1);
        assert!(require(&backup(Some("one"), 1), &latest, None).is_ok());
        assert!(require(&backup(Some("other"), 2), &latest, None).is_err());
        assert!(require(&backup(None, 1), &latest, None).is_err());
    }
}
