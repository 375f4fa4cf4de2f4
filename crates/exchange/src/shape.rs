//! The shape of an all-to-all: who passes what to whom, in each hop.
//!
//! Workers are numbered in a mixed radix, and each hop settles one digit of the destination, the
//! highest first. So a hop cuts a *group* of consecutive workers into parts, and each worker sends
//! to one worker in each part; the parts are the next hop's groups. In the last hop a group is a
//! full mesh. Parts differ in size by at most one *unit*, so any number of workers has a shape.
//!
//! From any worker to any other there is exactly one path. A value that every worker merges and
//! passes to all its neighbours is therefore counted exactly once by all.

use std::ops::Range;

use repr::WorkerId;

use crate::Member;

/// Up to this many workers, a second pass over the bytes costs more than the packets that it saves.
const MAX_FULL_MESH: u32 = 32;
const MAX_RADIX: u32 = 16;
/// With more workers than this, each has so little for a neighbour that one more hop saves more than it costs.
const MAX_FEWEST_HOPS: u32 = 512;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shape {
    workers: u32,
    /// So many consecutive workers are never parted, since they share a machine or a node.
    unit: u32,
    /// Into how many parts each hop but the last cuts a group.
    radices: Vec<u32>,
}

impl Shape {
    /// A shape with one hop for each of `radices`, and a last one within the groups that remain.
    pub fn new(workers: u32, radices: &[u32]) -> Self {
        Self { workers, unit: 1, radices: radices.iter().map(|&radix| radix.max(1)).collect() }
    }

    /// Enough hops to keep every worker's neighbours few. Where members are listed machine by
    /// machine and machines are alike, the last hop stays within a machine or a few.
    pub fn choose(members: &[Member]) -> Self {
        let workers: u32 = members.iter().map(|member| member.workers).sum();
        if workers <= MAX_FULL_MESH {
            return Self::new(workers, &[]);
        }
        let machines = members.chunk_by(|a, b| a.machine == b.machine);
        let machine_unit = machines.map(|nodes| nodes.iter().map(|node| node.workers).sum()).fold(0, gcd);
        let node_unit = members.iter().map(|member| member.workers).fold(0, gcd);
        let unit = [machine_unit, node_unit].into_iter().find(|&unit| unit <= MAX_FULL_MESH).unwrap_or(1);
        let hops = (workers - 1).ilog(MAX_RADIX) + 1 + u32::from(workers > MAX_FEWEST_HOPS);
        let last_group_units = ((root(workers, hops) + unit / 2) / unit).max(1);
        let mut groups = (workers / unit).div_ceil(last_group_units);
        let radices = (1..hops).rev().map(|hops_left| {
            let radix = root(groups, hops_left);
            groups = groups.div_ceil(radix);
            radix
        });
        Self { workers, unit, radices: radices.collect() }
    }

    pub fn workers(&self) -> u32 {
        self.workers
    }

    pub fn hops(&self) -> u8 {
        self.radices.len() as u8 + 1
    }

    /// Where `from` passes data in `hop`: for each range of destinations, in order, one worker among them.
    pub fn outward(&self, hop: u8, from: WorkerId) -> Vec<(Range<u32>, WorkerId)> {
        let parts = self.parts(hop, self.group(hop, from));
        let own = parts.partition_point(|part| part.end <= from.0);
        let offset = from.0 - parts[own].start;
        parts.into_iter().map(|part| (part.clone(), self.counterpart(own, offset, &part))).collect()
    }

    /// The workers other than `to` that pass it data in `hop`.
    pub fn inward(&self, hop: u8, to: WorkerId) -> Vec<WorkerId> {
        let parts = self.parts(hop, self.group(hop, to));
        let target = &parts[parts.partition_point(|part| part.end <= to.0)];
        let senders = parts.iter().enumerate().flat_map(|(index, part)| {
            part.clone().filter(move |from| self.counterpart(index, from - part.start, target) == to)
        });
        senders.map(WorkerId).filter(|&from| from != to).collect()
    }

    /// The worker in `part` that stands for the one at `offset` in the part numbered `own`.
    fn counterpart(&self, own: usize, offset: u32, part: &Range<u32>) -> WorkerId {
        let size = part.end - part.start;
        // The workers that a smaller part has no match for take turns, so none of it relays twice its share.
        WorkerId(part.start + if offset < size { offset } else { (offset + own as u32 * self.unit) % size })
    }

    fn group(&self, hop: u8, worker: WorkerId) -> Range<u32> {
        (0..hop).fold(0..self.workers, |group, earlier| {
            let parts = self.parts(earlier, group);
            parts[parts.partition_point(|part| part.end <= worker.0)].clone()
        })
    }

    fn parts(&self, hop: u8, group: Range<u32>) -> Vec<Range<u32>> {
        let Some(&radix) = self.radices.get(usize::from(hop)) else {
            return group.map(|worker| worker..worker + 1).collect();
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
        prop_oneof![
            (1..90u32, prop::collection::vec(1..9u32, 0..4))
                .prop_map(|(workers, radices)| Shape::new(workers, &radices)),
            prop::collection::vec(machine(), 1..40).prop_map(|machines| Shape::choose(&members(&machines))),
            (machine(), 1..40usize).prop_map(|(machine, count)| Shape::choose(&members(&vec![machine; count]))),
        ]
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(100))]
        #[test]
        fn there_is_exactly_one_path_to_each_worker_and_routing_follows_it(shape in shape(), from: prop::sample::Index) {
            let mut reached = vec![(0..shape.workers, WorkerId(from.index(shape.workers as usize) as u32))];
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
            prop_assert!(reached.into_iter().eq((0..shape.workers).map(|to| (to..to + 1, WorkerId(to)))));
        }

        #[test]
        fn senders_and_receivers_agree_on_who_are_neighbours(shape in shape()) {
            for hop in 0..shape.hops() {
                let (mut sent, mut expected) = (BTreeSet::new(), BTreeSet::new());
                for worker in (0..shape.workers).map(WorkerId) {
                    sent.extend(shape.outward(hop, worker).into_iter().map(|(_, to)| (worker, to)).filter(|(a, b)| a != b));
                    expected.extend(shape.inward(hop, worker).into_iter().map(|from| (from, worker)));
                }
                prop_assert_eq!(sent, expected);
            }
        }
    }

    #[test]
    fn no_worker_has_many_neighbours_whatever_the_size() {
        for (machines, nodes, hops) in [(4, 1, 1), (127, 1, 2), (128, 1, 2), (16, 8, 2), (997, 1, 4), (124, 8, 4)] {
            let shape = Shape::choose(&members(&vec![vec![1; nodes]; machines]));
            assert_eq!(shape.hops(), hops);
            for (hop, worker) in (0..hops).flat_map(|hop| (0..shape.workers).map(move |w| (hop, WorkerId(w)))) {
                assert!(shape.outward(hop, worker).len() <= 16 && shape.inward(hop, worker).len() <= 16, "{shape:?}");
            }
        }
    }

    #[test]
    fn the_last_hop_stays_within_a_machine_of_eight() {
        let shape = Shape::choose(&members(&vec![vec![1; 8]; 125]));
        for from in 0..1000 {
            assert!(shape.outward(shape.hops() - 1, WorkerId(from)).iter().all(|(_, to)| to.0 / 8 == from / 8));
        }
    }
}
