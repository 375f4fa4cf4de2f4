# A coordinator that had resigned twice kept the lead

**Showed as:** In the coordinator's simulation, six nodes had four links cut, and loading a shard took 10 s. Four of them could have gone on.
A coordinator that had used up its first two turns tried the same few sets of members over and over, and never resigned.
No release has this bug: it came with [the fix for long recoveries](bug-new-a-coordinator-resigned-before-a-long-recovery-could-end.md).

**Cause:** From its third turn a coordinator resigned only after its members had lacked data for 5 s. They say so only once they have loaded,
and it then tries other members just as soon. Nor did it resign if most of its members had disks that hung.

**Fix:** A full try ends after two minutes, or after twice the node's longest since the last commit. The coordinator then resigns as in its first turns.

**Test:** `crates/control/src/simulation/tests/cuts.rs`, `a_coordinator_whose_members_load_in_vain_makes_way_though_its_hasty_turns_are_over`.
With every first turn taken as used up, 5 of 5,022 runs in which service was promised had not gone on after 400 s. Now all do, within 166 s.

**Cost:** Such a coordinator still takes two minutes to resign, where at 1e53fc6 it took seconds. A recovery of over two minutes, beside a cut and a slow disk, is begun again.
With 150 s of loading, the simulation took 674 to 1,221 s to go on, where it took 285 to 454 s without this fix. Resigning as readily as at 1e53fc6, it had not gone on after 2,000 s.
