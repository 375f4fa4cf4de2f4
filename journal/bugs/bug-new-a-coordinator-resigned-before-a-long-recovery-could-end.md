# A coordinator resigned before a long recovery could end

**Showed as:** In the coordinator's simulation, three nodes kept two copies. The link between the followers was cut, the third node's disk took
1.5 s a sync, and loading a shard took 20 s. Either follower could have gone on with that node, but no tick committed in 290 s. We did not try it on real processes.

**Cause:** A coordinator resigns after 5 s if only other voters reach a node that had what its well members lack. That
[saves a try](bug-new-a-new-coordinator-starts-the-search-for-members-afresh.md) when a disk hangs. Here the disk was only slow, no other
coordinator could do better, and each new generation began loading again.

**Fix:** A node that has passed the lead on twice since the last commit no longer resigns on that chance alone. It still does if its members
lack data, are cut off from each other, or wait for a disk that hangs. At first that had no end, which was
[a bug too](bug-new-a-coordinator-that-had-resigned-twice-kept-the-lead.md).

**Test:** `crates/control/src/simulation/tests/cuts.rs`, `a_long_recovery_ends_though_a_link_is_cut_and_a_needed_disk_is_slow`.

**Cost:** From its third turn, a coordinator may wait for a hung disk before it resigns. That changed none of the figures for
[the wandering lead](bug-new-the-lead-wanders-after-many-cuts.md). The first turns are still lost: with 10 s of loading, three nodes went on after 42 s.
