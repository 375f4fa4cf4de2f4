//! Searches for the best set of nodes that all reach each other.
//!
//! A node with a cut link is either left out, or kept without its peers. Both are tried, and a branch ends as soon as
//! it can't beat the best so far. That is exact until the steps run out, which takes many cuts with little in common.

use std::collections::BTreeSet;

/// Positions among the candidates.
pub(super) type Nodes = BTreeSet<usize>;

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
    for _ in 0..max_steps {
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
