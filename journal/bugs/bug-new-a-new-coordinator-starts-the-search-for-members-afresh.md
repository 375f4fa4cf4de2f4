# A new coordinator started the search for members afresh

**Showed as:** In the coordinator's simulation, links among 4 to 8 nodes were cut at random, one disk hung, and the coordinator
was replaced within 12 s. Some nodes could always have gone on. In 25 of 1,943 runs no tick committed for 30 s, and in the worst for 63 s.
With the coordinator's own links cut too it was 51 of 1,000, and 6 of those had not gone on after 200 s.

**Cause:** Which links were cut, and who had whole copies at the last commit, were known only to the coordinator that saw it. The next found
each cut again, and tried sets that could not have the data. If it was itself cut off from the data, it resigned only after such tries.
The lead then passed on in a fixed order, which could keep it between two voters that each missed a node.

**Fix:** Every voter remembers the era of the last commit as it applies the log. It is not stored, and only says whom to try first. A set that had
everything then is tried without a wait. A node that had what the well members lack is let in at once, and if only other voters reach it,
the coordinator resigns after 5 s. It then drew its heir at random, and now [the voters take turns](bug-new-the-lead-circles-after-two-cuts-among-four-nodes.md). One that takes over while nothing commits
has the members of a small cluster ping each other, and tries at once to do without a disk that hangs.

A few runs [still take over 30 s](bug-new-the-lead-wanders-after-many-cuts.md).

**Test:** `crates/control/src/simulation/tests/cuts.rs`, `a_change_of_coordinator_does_not_prolong_the_search_after_many_cuts` and
`the_lead_does_not_stay_among_voters_that_each_miss_a_needed_node`. `crates/consensus/tests/cluster/failover.rs`,
`a_leader_hands_over_to_the_heir_that_it_names`.

**Cost:** Each voter keeps one more era in memory while no tick commits. No format or message has changed.
