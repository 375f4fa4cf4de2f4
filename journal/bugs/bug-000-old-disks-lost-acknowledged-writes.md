# Disks that went back in time lost acknowledged writes

**Showed as:** Two of three disks went back to one snapshot. The cluster served 1 of 21 rows, and cut the one good log without a
word. Four more ways needed as little as one old disk, and one happened even with `--wait-for-all-voters` (cases 00, 19a to 19d).

**Cause:** A majority of restarted voters could elect a leader, although a disk that was rolled back looks just like one that lost
power.

**Fix:** One rule for every quorum, in `consensus::quorum`: a majority that has caught up since it started, or half the voters and
as many more as disks may be bad, or all. A node that is told to discard what it knows to be committed exits, and keeps its
folder. See [150](../150-what-quorum-survives-old-disks.md).

**Test:** `tests/faults/test_faults_disks.py`, `test_disks_that_go_back_to_one_snapshot_wait_for_the_nodes_that_went_on`;
`crates/consensus/tests/cluster/disks.rs`, `two_old_disks_wait_for_a_leader_that_was_only_paused`;
`crates/consensus/tests/model/main.rs`, `no_short_history_of_three_to_seven_machines_loses_an_entry_or_gets_stuck`.

**Cost:** With three copies, five machines or fewer wait for all their voters after a cold start, unless they have
`--disk-never-goes-back`. `--wait-for-all-voters` is gone, and the voters' protocol has changed.
