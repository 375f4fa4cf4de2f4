//! Lets the joins of one stage make the same probe once.
//!
//! Views that share an arrangement, and keep a few of its rows each, all read the same rows under a changed key. To merge and unpack
//! those costs ten times what a filter does. So the second view to ask keeps what it finds, for the rest. All jobs of a
//! stage see their inputs as they were when it began, so equal probes have equal answers.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use arrow::array::ArrayRef;
use repr::ArrangementId;
use trace::{Matches, Read};

use crate::probed::Probed;
use crate::sorter::size_bytes;

/// Past either, probes are made as if they were alone. A tick so large is not one whose cost should be small.
const MAX_PROBES: usize = 64;
const MAX_KEPT_BYTES: usize = 32 << 20;

pub(super) type Found = Box<dyn Iterator<Item = trace::Result<Matches>> + Send>;

#[derive(Clone, Default)]
pub(crate) struct SharedProbes(Arc<Mutex<Probes>>);

#[derive(Default)]
struct Probes {
    asked: Vec<Probe>,
    /// With that of answers that were given up, so that nobody tries again.
    kept_bytes: usize,
}

struct Probe {
    arrangement: ArrangementId,
    read: Read,
    keys: Vec<ArrayRef>,
    answer: Option<Vec<Matches>>,
}

impl SharedProbes {
    /// As [`Probed::probe`]. `probed` has the rows of `arrangement` that are at home.
    pub(super) fn probe(
        &self,
        arrangement: ArrangementId,
        probed: &Probed,
        keys: &[ArrayRef],
        rows: usize,
        read: Read,
    ) -> trace::Result<Found> {
        let mut probes = self.lock();
        let is_same = |probe: &Probe| probe.arrangement == arrangement && probe.read == read && probe.keys == keys;
        // Without key columns, the keys don't say how many they are.
        let Some(position) = probes.asked.iter().position(is_same).filter(|_| !keys.is_empty()) else {
            if probes.asked.len() < MAX_PROBES {
                probes.asked.push(Probe { arrangement, read: read.clone(), keys: keys.to_vec(), answer: None });
            }
            return Ok(Box::new(probed.probe(keys, rows, read)?));
        };
        if let Some(answer) = &probes.asked[position].answer {
            return Ok(Box::new(answer.clone().into_iter().map(Ok)));
        }
        Ok(self.clone().keeping(position, probed.probe(keys, rows, read)?))
    }

    /// Passes `found` on, and keeps it as the answer at `position` if it comes to its end.
    fn keeping(
        self,
        position: usize,
        mut found: impl Iterator<Item = trace::Result<Matches>> + Send + 'static,
    ) -> Found {
        let mut answer = Some(Vec::new());
        Box::new(std::iter::from_fn(move || {
            let next = found.next();
            let mut probes = self.lock();
            match (&next, &mut answer) {
                (Some(Ok(matches)), Some(so_far)) if probes.kept_bytes < MAX_KEPT_BYTES => {
                    probes.kept_bytes += size_bytes(&matches.updates);
                    so_far.push(matches.clone());
                }
                (None, Some(_)) => probes.asked[position].answer = answer.take(),
                _ => answer = None,
            }
            next
        }))
    }

    fn lock(&self) -> MutexGuard<'_, Probes> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
