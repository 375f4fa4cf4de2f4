//! Searches for the best set of nodes that all reach each other.
//!
//! A node with a cut link is either left out, or kept without its peers. Both are tried, and a branch ends as soon as
//! it can't beat the best so far. That is exact until the steps run out, which takes many cuts with little in common.

use std::collections::{BTreeMap, BTreeSet};

/// Positions among the candidates.
pub(super) type Nodes = BTreeSet<usize>;

/// The shards that a search may lose, counted by their holders. A node with no cut is in every set, so its shards are safe.
#[derive(Default)]
pub(super) struct AtStake(BTreeMap<Nodes, usize>);

impl AtStake {
    pub fn new(cuts: &[Nodes], holders_of_shards: impl Iterator<Item = Nodes>) -> Self {
        let mut counts = BTreeMap::new();
        for holders in holders_of_shards.filter(|holders| holders.iter().all(|node| !cuts[*node].is_empty())) {
            *counts.entry(holders).or_default() += 1;
        }
        Self(counts)
    }

    /// How many shards have no holder among `nodes`.
    pub fn lost(&self, nodes: &Nodes) -> usize {
        self.0.iter().filter(|(holders, _)| holders.is_disjoint(nodes)).map(|(_, count)| count).sum()
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }
}

/// `cuts` has, for each node, those that it can't reach. `score` is `None` for a set that can't serve, and never rises
/// when a node is left out. Only sets that are `allowed`, and that no node can be added to, are considered.
pub(super) fn best<Score: Ord>(
    cuts: &[Nodes],
    max_steps: usize,
    score: impl Fn(&Nodes) -> Option<Score>,
    allowed: impl Fn(&Nodes) -> bool,
) -> Option<Nodes> {
    let mut best: Option<(Score, Nodes)> = None;
    let mut branches = vec![Nodes::from_iter(0..cuts.len())];
    // Enough to follow one branch to its end.
    let min_steps = 1 + cuts.iter().filter(|peers| !peers.is_empty()).count();
    for _ in 0..max_steps.max(min_steps) {
        let Some(mut nodes) = branches.pop() else { break };
        let Some(bound) = score(&nodes).filter(|bound| best.as_ref().is_none_or(|(best, _)| bound > best)) else {
            continue;
        };
        let cuts_of = |node: &usize| cuts[*node].intersection(&nodes).count();
        if let Some(worst) = nodes.iter().copied().max_by_key(cuts_of).filter(|node| cuts_of(node) > 0) {
            branches.push(&nodes - &cuts[worst]);
            nodes.remove(&worst);
            branches.push(nodes);
        } else if (0..cuts.len()).all(|node| nodes.contains(&node) || cuts_of(&node) > 0) && allowed(&nodes) {
            best = Some((bound, nodes));
        }
    }
    best.map(|(_, nodes)| nodes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_looks_only_at_the_shards_whose_holders_are_all_cut() {
        let mut cuts = vec![Nodes::new(); 1000];
        (cuts[0], cuts[1], cuts[500]) = ([500].into(), [500].into(), [0, 1].into());
        let shards = AtStake::new(&cuts, (0..16_000).map(|shard| [shard / 16, (shard / 16 + 1) % 1000].into()));
        assert_eq!(shards.len(), 1);
        assert_eq!((shards.lost(&(1..1000).collect()), shards.lost(&(2..1000).collect())), (0, 16));
        let best = best(&cuts, 0, |nodes| (shards.lost(nodes) == 0).then_some(nodes.len()), |_| true);
        assert_eq!(best, Some((0..1000).filter(|node| *node != 500).collect()));
    }
}
