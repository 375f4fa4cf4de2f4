//! Keeps the sections that an owner has just written in memory, until its replicas have fetched them.
//!
//! That saves reading them back, which would take half as much of the disk's time again. What it lacks is on the disk, and is sent whole.

use std::collections::BTreeMap;

use store::SnapshotId;

use super::gaps::Section;

#[derive(Default)]
pub struct UnsentSections {
    /// By snapshot and position, each with the number of replicas that have yet to fetch it.
    sections: BTreeMap<(SnapshotId, usize), (Section, usize)>,
    bytes: usize,
}

impl UnsentSections {
    pub fn size_bytes(&self) -> usize {
        self.bytes
    }

    pub fn keep(&mut self, id: SnapshotId, position: usize, section: Section, replicas: usize) {
        if replicas > 0 {
            self.bytes += section.bytes.len();
            self.sections.insert((id, position), (section, replicas));
        }
    }

    /// Gives a section to one replica.
    pub fn take(&mut self, id: SnapshotId, position: usize) -> Option<Section> {
        let (section, replicas) = self.sections.get_mut(&(id, position))?;
        let section = section.clone();
        *replicas -= 1;
        if *replicas == 0 {
            self.sections.remove(&(id, position));
            self.bytes -= section.bytes.len();
        }
        Some(section)
    }
}

#[cfg(test)]
mod tests {
    use repr::HashRange;

    use super::*;

    #[test]
    fn a_section_goes_with_the_last_replica_that_fetches_it() {
        let mut unsent = UnsentSections::default();
        let id = SnapshotId(7);
        for (position, replicas) in [(0, 2), (1, 0)] {
            unsent.keep(id, position, Section::new("abc".into(), HashRange::ALL, Vec::new()), replicas);
        }
        let taken = [(1, 3), (0, 3), (0, 3), (0, 0)].map(|(position, held_bytes)| {
            assert_eq!(unsent.size_bytes(), held_bytes);
            unsent.take(id, position).is_some()
        });
        assert_eq!(taken, [false, true, true, false]);
    }
}
