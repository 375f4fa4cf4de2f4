//! The shape of an all-to-all: who passes what to whom, in each hop.
//!
//! A node's position among the members is read in a mixed radix, and each hop settles one digit of the destination, the
//! highest first. So a hop cuts a *group* of consecutive nodes into parts, and each node sends
//! to one node in each part; the parts are the next hop's groups. In the last hop a group is a
//! full mesh. Parts differ in size by at most one *unit*, so any number of nodes has a shape.
//!
//! From any node to any other there is exactly one path. A value that every node merges and
//! passes to all its neighbours is therefore counted exactly once by all.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::Member;

/// Up to this many nodes, a second pass over the bytes costs more than the packets that it saves.
const MAX_FULL_MESH: u32 = 32;
const MAX_RADIX: u32 = 16;
/// With more nodes than this, each has so little for a neighbour that one more hop saves more than it costs.
const MAX_FEWEST_HOPS: u32 = 512;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shape {
    nodes: u32,
    /// So many consecutive nodes are never parted, since they share a machine.
    unit: u32,
    /// Into how many parts each hop but the last cuts a group.
    radices: Vec<u32>,
    /// They pass on only their own data, unless a part has no other node.
    spared: BTreeSet<u32>,
}

impl Shape {
    /// A shape with one hop for each of `radices`, and a last one within the groups that remain.
    pub fn new(nodes: u32, radices: &[u32]) -> Self {
        Self { nodes, unit: 1, radices: radices.iter().map(|&radix| radix.max(1)).collect(), spared: BTreeSet::new() }
    }

    /// The same, but with others relaying in place of these nodes.
    pub fn sparing(self, nodes: impl IntoIterator<Item = u32>) -> Self {
        Self { spared: nodes.into_iter().collect(), ..self }
    }

    /// Enough hops to keep every node's neighbours few. Where members are listed machine by
    /// machine and machines are alike, the last hop stays within a machine or a few.
    pub fn choose(members: &[Member]) -> Self {
        let nodes = members.len() as u32;
        // Simulated clusters are small, and are to have several hops too.
        let [max_full_mesh, max_radix] = [MAX_FULL_MESH, MAX_RADIX].map(|max| host::scaled(max.into()).max(3) as u32);
        if nodes <= max_full_mesh {
            return Self::new(nodes, &[]);
        }
        let machine_unit = members.chunk_by(|a, b| a.machine == b.machine).map(|nodes| nodes.len() as u32).fold(0, gcd);
        let unit = if machine_unit <= max_full_mesh { machine_unit } else { 1 };
        let hops = (nodes - 1).ilog(max_radix) + 1 + u32::from(nodes > MAX_FEWEST_HOPS);
        let last_group_units = ((root(nodes, hops) + unit / 2) / unit).max(1);
        let mut groups = (nodes / unit).div_ceil(last_group_units);
        let radices = (1..hops).rev().map(|hops_left| {
            let radix = root(groups, hops_left);
            groups = groups.div_ceil(radix);
            radix
        });
        Self { nodes, unit, radices: radices.collect(), spared: BTreeSet::new() }
    }

    pub fn nodes(&self) -> u32 {
        self.nodes
    }

    pub fn hops(&self) -> u8 {
        self.radices.len() as u8 + 1
    }

    /// Where `from` passes data in `hop`: for each range of destinations, in order, one node among them.
    pub fn outward(&self, hop: u8, from: u32) -> Vec<(Range<u32>, u32)> {
        let parts = self.parts(hop, self.group(hop, from));
        let own = parts.partition_point(|part| part.end <= from);
        parts.iter().map(|part| (part.clone(), self.counterpart(own, from, &parts[own], part))).collect()
    }

    /// The nodes other than `to` that pass it data in `hop`.
    pub fn inward(&self, hop: u8, to: u32) -> Vec<u32> {
        let parts = self.parts(hop, self.group(hop, to));
        let target = &parts[parts.partition_point(|part| part.end <= to)];
        let senders = parts.iter().enumerate().flat_map(|(index, part)| {
            part.clone().filter(move |from| self.counterpart(index, *from, part, target) == to)
        });
        senders.filter(|&from| from != to).collect()
    }

    /// The node in `part` that stands for `from`, whose `home` is the part numbered `own`.
    fn counterpart(&self, own: usize, from: u32, home: &Range<u32>, part: &Range<u32>) -> u32 {
        let (size, offset) = (part.end - part.start, from - home.start);
        // The nodes that a smaller part has no match for take turns, so none of it relays twice its share.
        let usual = part.start + if offset < size { offset } else { (offset + own as u32 * self.unit) % size };
        if usual == from || !self.spared.contains(&usual) {
            return usual;
        }
        // Each of a spared node's senders turns to another.
        let others = Vec::from_iter(part.clone().filter(|node| !self.spared.contains(node)));
        others.get((own + offset as usize) % others.len().max(1)).copied().unwrap_or(usual)
    }

    fn group(&self, hop: u8, node: u32) -> Range<u32> {
        (0..hop).fold(0..self.nodes, |group, earlier| {
            let parts = self.parts(earlier, group);
            parts[parts.partition_point(|part| part.end <= node)].clone()
        })
    }

    fn parts(&self, hop: u8, group: Range<u32>) -> Vec<Range<u32>> {
        let Some(&radix) = self.radices.get(usize::from(hop)) else {
            return group.map(|node| node..node + 1).collect();
        };
        let units = (group.end - group.start) / self.unit;
        let parts = radix.min(units);
        let edge = |part: u32| group.start + (u64::from(units) * u64::from(part) / u64::from(parts)) as u32 * self.unit;
        (0..parts).map(|part| edge(part)..edge(part + 1)).collect()
    }
}

fn gcd(a: u32, b: u32) -> u32 {
    if b == 0 { a } else { gcd(b, a % b) }
}

/// Rounded up, and in integers so that every node gets the same.
fn root(number: u32, degree: u32) -> u32 {
    (1..number).find(|base| base.saturating_pow(degree) >= number).unwrap_or(number)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;
    use crate::Address;

    /// One machine for each item, with a node for each of its worker counts.
    fn members(machines: &[Vec<u32>]) -> Vec<Member> {
        let nodes = machines.iter().enumerate().flat_map(|(machine, nodes)| {
            let machine = machine.to_string();
            nodes.iter().map(move |&workers| Member {
                address: Address::new("", 0),
                machine: (*machine).into(),
                workers,
            })
        });
        nodes.collect()
    }

    fn shape() -> impl Strategy<Value = Shape> {
        let machine = || prop::collection::vec(1..5u32, 1..4);
        let plain = prop_oneof![
            (1..90u32, prop::collection::vec(1..9u32, 0..4))
                .prop_map(|(workers, radices)| Shape::new(workers, &radices)),
            prop::collection::vec(machine(), 1..40).prop_map(|machines| Shape::choose(&members(&machines))),
            (machine(), 1..40usize).prop_map(|(machine, count)| Shape::choose(&members(&vec![machine; count]))),
        ];
        (plain, prop::collection::vec(0..90u32, 0..40)).prop_map(|(shape, spared)| shape.sparing(spared))
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(100))]
        #[test]
        fn there_is_exactly_one_path_to_each_node_and_routing_follows_it(shape in shape(), from: prop::sample::Index) {
            let mut reached = vec![(0..shape.nodes, from.index(shape.nodes as usize) as u32)];
            for hop in 0..shape.hops() {
                let mut next = Vec::new();
                for (destinations, at) in reached {
                    let outward = shape.outward(hop, at);
                    prop_assert!(outward.iter().flat_map(|(part, _)| part.clone()).eq(destinations));
                    prop_assert!(outward.iter().any(|(_, to)| *to == at));
                    next.extend(outward);
                }
                reached = next;
            }
            prop_assert!(reached.into_iter().eq((0..shape.nodes).map(|to| (to..to + 1, to))));
        }

        #[test]
        fn senders_and_receivers_agree_on_who_are_neighbours(shape in shape()) {
            for hop in 0..shape.hops() {
                let (mut sent, mut expected) = (BTreeSet::new(), BTreeSet::new());
                for node in 0..shape.nodes {
                    sent.extend(shape.outward(hop, node).into_iter().map(|(_, to)| (node, to)).filter(|(a, b)| a != b));
                    expected.extend(shape.inward(hop, node).into_iter().map(|from| (from, node)));
                }
                prop_assert_eq!(sent, expected);
            }
        }
    }

    #[test]
    fn no_node_has_many_neighbours_whatever_the_size() {
        for (machines, nodes, hops) in [(4, 1, 1), (127, 1, 2), (128, 1, 2), (16, 8, 2), (997, 1, 4), (124, 8, 4)] {
            let shape = Shape::choose(&members(&vec![vec![1; nodes]; machines]));
            assert_eq!(shape.hops(), hops);
            for (hop, node) in (0..hops).flat_map(|hop| (0..shape.nodes).map(move |w| (hop, w))) {
                assert!(shape.outward(hop, node).len() <= 16 && shape.inward(hop, node).len() <= 16, "{shape:?}");
            }
        }
    }

    #[test]
    fn a_spared_node_relays_for_nobody_and_the_others_share_its_senders() {
        let shape = Shape::choose(&members(&vec![vec![2]; 64])).sparing([3, 20, 21]);
        for node in 0..64 {
            let senders = if [3, 20, 21].contains(&node) { 0..=0 } else { 7..=11 };
            assert!(senders.contains(&shape.inward(0, node).len()), "{node} hears {:?}", shape.inward(0, node));
        }
    }

    #[test]
    fn the_shape_does_not_depend_on_the_workers() {
        let shape = Shape::choose(&members(&vec![vec![8]; 125]));
        assert_eq!((shape.hops(), shape), (2, Shape::choose(&members(&vec![vec![1]; 125]))));
    }

    #[test]
    fn the_last_hop_stays_within_a_machine_of_eight() {
        let shape = Shape::choose(&members(&vec![vec![1; 8]; 125]));
        for from in 0..1000 {
            assert!(shape.outward(shape.hops() - 1, from).iter().all(|(_, to)| to / 8 == from / 8));
        }
    }
}
