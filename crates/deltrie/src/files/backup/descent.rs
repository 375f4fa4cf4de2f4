//! Keeps the backups in one place to one line of descent, so that the latest is always the one to restore.
//!
//! Otherwise the scheduled backup of a new cluster, which has yet to be restored, would hide those of the lost one. A
//! restored cluster has a producer for each of its ancestors, and its backups carry those as they do any other.

use std::collections::HashSet;

use backup::Manifest;
use dataflow::SpineId;

/// Whether `new` is of the cluster that `latest` is of, or of one that was restored from that.
pub fn follows(new: &Manifest, latest: &Manifest) -> bool {
    let is_same_cluster = match (&new.cluster, &latest.cluster) {
        (Some(one), Some(other)) => one == other,
        // Nodes of the first version give no id. A cluster that was founded later has made none of their backups.
        (Some(_), None) => new.first_version_since.is_some_and(|since| since <= latest.time) && resembles(new, latest),
        (None, _) => resembles(new, latest),
    };
    let hides_nothing = latest.relations.is_empty() && (new.cluster.is_none() || latest.cluster.is_none());
    is_same_cluster || hides_nothing || new.producers.contains_key(&mark_of(latest))
}

/// A relation keeps its id for as long as it is in one cluster. But one script gives the same ids in a standby.
fn resembles(new: &Manifest, latest: &Manifest) -> bool {
    let is_kept = |old: &backup::Relation| new.relations.iter().any(|it| it.id == old.id && it.name == old.name);
    latest.relations.iter().any(is_kept) && (has_rows(new) || !has_rows(latest))
}

fn has_rows(backup: &Manifest) -> bool {
    let tables = HashSet::<_>::from_iter(backup.relations.iter().filter_map(|relation| relation.table));
    backup.pieces.iter().any(|piece| tables.contains(&SpineId(piece.spine).table().0))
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
