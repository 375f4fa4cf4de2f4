//! When a node with an empty folder may found a cluster. No I/O and no clocks.
//!
//! Only the first seed in sorted order ever founds, so several requests found one cluster. It needs `expect` nodes, and
//! all the seeds, to say that their folders are empty, and it must have listened for a while without any sign of a
//! cluster. Leaders, and members that know no leader, greet the seeds several times a second for just this reason: a
//! cluster is not founded again even if it has outgrown `expect` and all its seeds come back empty.

use std::collections::BTreeMap;

use exchange::Address;

use crate::Node;

/// A node that has lately said that its folder is empty.
#[derive(Clone, Debug)]
pub struct Applicant {
    pub node: Node,
    /// The seed that it takes for the founder.
    pub first_seed: Address,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Wait {
    #[error("the seed {0}")]
    Seed(Address),
    #[error("{0} more nodes to join")]
    Nodes(usize),
    #[error("the cluster that holds data to answer")]
    Cluster,
    #[error("its cluster to answer; a new one is founded only by `deltrie init`")]
    Init,
    #[error(
        "{0} to stop calling, whose cluster has other seeds, and this address among them. To join that cluster, give \
         this node its --seeds; to found another, take this address out of its --seeds"
    )]
    OtherCluster(Address),
    #[error(
        "a node of another build to stop calling, since it may hold a cluster's data; run the same build on every node"
    )]
    OtherBuild,
}

/// The nodes to found a cluster with. `seeds` is sorted, and `applicants` includes `me`.
pub fn founders(
    me: &Address,
    seeds: &[Address],
    expect: usize,
    applicants: &BTreeMap<Address, Applicant>,
    cluster_may_exist: bool,
) -> Result<Vec<Node>, Wait> {
    if let Some(seed) = seeds.iter().find(|seed| !applicants.contains_key(seed)) {
        return Err(Wait::Seed(seed.clone()));
    }
    let founder = applicants.values().map(|applicant| &applicant.first_seed).min().unwrap_or(me);
    if founder != me {
        return Err(Wait::Seed(founder.clone()));
    }
    if applicants.len() < expect {
        return Err(Wait::Nodes(expect - applicants.len()));
    }
    if cluster_may_exist {
        return Err(Wait::Cluster);
    }
    Ok(applicants.values().map(|applicant| applicant.node.clone()).collect())
}
