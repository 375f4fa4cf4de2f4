# A cluster waited for `--accept-loss`, though it could have lost nothing

**Found by:** a model that read what the project admits, and saw that the harness and the simulation sent `init --accept-loss` after every start. The second case was found by reading the rule.

**Showed as:** The cluster named disks that "came back empty or damaged", and waited for an operator:

1. After a loss of power during its founding. With plain restarts, the simulation's seed 317 did so.
2. With three nodes on two machines, after the machine with two of them had lost its disks.

**Cause:**

1. A log counted as lost until a leader had filled it. `deltrie init` excused a new cluster's logs only in memory, and does not excuse a folder that already names its cluster.
2. Lost logs were not allowed to be a majority. But the voters of one machine are no quorum, so the third has every write.

**Fix:** A voter saves that its log is a new cluster's, ahead of any vote or entry that counts for it. And lost logs are waited for only if they could have been a quorum by themselves, by the same function that counts every other quorum.

An accepted loss is still not saved. With `--disk-never-goes-back`, two empty logs would then be a warm majority after their next start.

The harness and the simulation now send nothing after a restart. They accept a loss only where they have taken the disks of most voters.

**Test:** `a_founding_that_every_voter_has_taken_part_in_goes_on_unasked_after_they_all_stop` and `one_machines_disks_are_replaced_unasked_though_it_has_most_of_the_voters` in `crates/consensus/tests/cluster`. Both failed before.

**Cost:** One more write of a nearly empty file for each founding voter. No format changed. A founding that is cut before its voters have heard the command still needs a plain `deltrie init` again.
