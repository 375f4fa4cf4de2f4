//! A model of a node's disk: which stretches of which ticks it has synced, without the rows.

use repr::{Generation, HashRange, HashRanges, Time};
use store::Holding;

use crate::{Topology, Witnessed};

#[derive(Clone, Default)]
pub(super) struct Disk {
    pub witnessed: Witnessed,
    /// How many entries of the replicated log it has, on a voter.
    pub log_length: usize,
    stretches: Vec<Stretch>,
}

/// An unbroken run of one generation's ticks, or a snapshot taken in that generation.
#[derive(Clone, Copy)]
pub(super) struct Stretch {
    pub generation: Generation,
    pub holding: Holding,
}

impl std::fmt::Debug for Disk {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "a disk from generation {}", self.witnessed.generation)
    }
}

impl Disk {
    pub fn stretches(&self, range: HashRange) -> impl Iterator<Item = &Stretch> {
        self.stretches.iter().filter(move |stretch| stretch.holding.range.overlaps(range))
    }

    pub fn holdings(&self, range: HashRange) -> Vec<Holding> {
        self.stretches(range).map(|stretch| stretch.holding).collect()
    }

    pub fn key_hashes_with_bases(&self) -> HashRanges {
        self.stretches.iter().filter(|it| it.holding.after == Time::MIN).map(|it| it.holding.range).collect()
    }

    pub fn is_whole(&self, range: HashRange, through: Time) -> bool {
        store::cover(range, through, &[self.holdings(range)]).is_ok()
    }

    /// Voids what was logged after the end of its generation.
    pub fn void(&mut self, topology: &Topology) {
        self.stretches.retain_mut(|Stretch { generation, holding }| {
            holding.through = holding.through.min(topology.ended_at(*generation));
            holding.after < holding.through
        });
    }

    pub fn append(&mut self, generation: Generation, held: &HashRanges, previous: Time, time: Time) {
        let mut continued = false;
        for Stretch { holding, .. } in self.stretches.iter_mut().filter(|it| it.generation == generation) {
            if holding.through == previous && holding.snapshot == Time::MIN {
                (holding.through, continued) = (time, true);
            }
        }
        let holding = |range| Holding { range, after: previous, through: time, snapshot: Time::MIN };
        let new = held.ranges().iter().filter(|_| !continued);
        self.stretches.extend(new.map(|range| Stretch { generation, holding: holding(*range) }));
    }

    pub fn snapshot(&mut self, generation: Generation, range: HashRange, through: Time) {
        let holding = Holding { range, after: Time::MIN, through, snapshot: through };
        self.stretches.extend((through > Time::MIN).then_some(Stretch { generation, holding }));
    }

    pub fn retain(&mut self, kept: &HashRanges) {
        for Stretch { generation, holding } in std::mem::take(&mut self.stretches) {
            let parts = kept.ranges().iter().filter_map(|range| range.intersection(holding.range));
            self.stretches.extend(parts.map(|range| Stretch { generation, holding: Holding { range, ..holding } }));
        }
    }
}
