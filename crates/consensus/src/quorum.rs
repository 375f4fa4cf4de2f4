//! Whose answers are enough for an election, a commit or a read. No I/O and no clocks.
//!
//! Raft is safe because any two majorities share a voter, who remembers its part in the first. Our disks may come
//! back old, empty or damaged, and an old one looks like a good one. So a voter is *cold* from when it reads its disk
//! until it holds a confirmed entry that was written after that. Then it is *warm*: whatever it may have forgotten is
//! in its log again or can no longer matter, and memory does not go back in time.
//!
//! Of V voters, of which at most r have bad disks, a quorum is a warm majority, or any ⌈V/2⌉ + r, or all. Every quorum
//! is a majority, so it shares a voter with every earlier one, and:
//!
//! - In a warm majority, that voter has forgotten nothing.
//! - Any ⌈V/2⌉ + r share at least r + 1 voters with a majority, and one of those has a good disk.
//! - All the voters include the whole of the earlier quorum, which has a good disk if it is larger than r. Where a
//!   majority is not (three voters, and r = 2), a leader also waits for every voter that keeps up.
//!
//! There, two voters commit without a third that is away, and it can't know that they did. So voters that have lost
//! their logs are also never allowed to be a quorum by themselves, unless `deltrie init` has excused them.
//!
//! An answer counts for [`ANSWER_LIFE`] only. Otherwise one voter after another could answer, forget it and be
//! repaired, and a quorum could be made of answers that nobody remembers. `tests/model` checks all of this.

use std::time::Duration;

/// Counted from when the request was sent. It is as long as a request waits. A voter that needs longer to sync is asked again.
pub const ANSWER_LIFE: Duration = Duration::from_secs(2);

/// What a voter was when it gave an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Warmth {
    Cold,
    Warm,
}

/// Whether the answers are a quorum, if up to `bad_disks` machines may have forgotten something.
/// `voters` has every voter's machine, with its answer if it gave one.
pub fn is_quorum<M: Ord>(voters: &[(M, Option<Warmth>)], bad_disks: usize) -> bool {
    let machines = || voters.iter().map(|(machine, _)| machine);
    let answered = || voters.iter().filter(|(_, answer)| answer.is_some()).map(|(machine, _)| machine);
    let warm = voters.iter().filter(|(_, answer)| *answer == Some(Warmth::Warm)).count();
    let majority = voters.len() / 2 + 1;
    // What only one machine has is lost with it.
    if answered().count() < majority || (are_several(machines()) && !are_several(answered())) {
        return false;
    }
    if warm >= majority {
        return true;
    }
    let enough_if_cold = voters.len().div_ceil(2) + voters_at_risk(machines(), bad_disks);
    answered().count() >= enough_if_cold.min(voters.len())
}

/// Whether a majority of the voters, who are on these machines, could all be on bad disks.
pub fn majority_is_at_risk<M: Ord>(machines: &[M], bad_disks: usize) -> bool {
    2 * voters_at_risk(machines.iter(), bad_disks) > machines.len()
}

/// A machine's voters may share a disk, or a snapshot, so the worst case is that the fullest machines go bad.
fn voters_at_risk<M: Ord>(machines: impl Iterator<Item = M>, bad_disks: usize) -> usize {
    let mut machines = Vec::from_iter(machines);
    machines.sort();
    let mut voters_on_each = Vec::from_iter(machines.chunk_by(M::eq).map(<[M]>::len));
    voters_on_each.sort();
    voters_on_each.iter().rev().take(bad_disks).sum()
}

fn are_several<M: Eq>(mut machines: impl Iterator<Item = M>) -> bool {
    machines.next().is_some_and(|first| machines.any(|other| other != first))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A letter for each voter's machine, and under it `w` for a warm answer, `c` for a cold one or `-` for none.
    fn goes_on(machines: &str, answers: &str, bad_disks: usize) -> bool {
        let answer = |letter| (letter != '-').then_some(if letter == 'w' { Warmth::Warm } else { Warmth::Cold });
        is_quorum(&Vec::from_iter(machines.chars().zip(answers.chars().map(answer))), bad_disks)
    }

    #[test]
    fn with_three_copies_a_cold_start_needs_all_of_five_voters_and_all_but_one_of_six_or_seven() {
        for (voters, needed) in [(1, 1), (2, 2), (3, 3), (4, 4), (5, 5), (6, 5), (7, 6)] {
            let started = |count| goes_on(&"abcdefg"[..voters], &("c".repeat(count) + "-------"), 2);
            assert!(started(needed) && !started(needed - 1), "{voters} voters");
        }
    }

    #[test]
    fn a_warm_majority_waits_for_nobody_and_a_cold_voter_does_not_complete_one() {
        assert!(goes_on("abc", "ww-", 2) && goes_on("abcde", "www--", 2) && goes_on("aabb", "www-", 2));
        assert!(!goes_on("abc", "wc-", 2) && !goes_on("abcd", "wwc-", 2) && !goes_on("abcde", "wwcc-", 2));
    }

    #[test]
    fn the_voters_of_one_machine_are_no_quorum_and_count_as_one_disk() {
        assert!(!goes_on("aab", "ww-", 1) && goes_on("aab", "w-w", 1));
        assert!(!goes_on("aabb", "ccc-", 1) && goes_on("abcd", "ccc-", 1));
    }
}
