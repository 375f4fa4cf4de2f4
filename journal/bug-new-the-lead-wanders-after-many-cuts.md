# The lead wanders after many cuts

**Showed as:** In the coordinator's simulation, a third of the links among 4 to 8 nodes were cut at random, one disk hung, and the coordinator
was replaced. Some nodes and a voter could always have gone on. With three voters, no tick committed for 30 s in 4 of 7,253 runs, and in the worst for 34 s.
With up to seven voters, as a real cluster has, it was 10 of 6,942, and 73 s. With those voters and the cuts alone it was 15 of 3,603, and 42 s. All went on in the end.

**Cause:** A coordinator learns that it can't reach the right nodes only by trying, which takes 6 to 10 s. It then hands over to a voter
drawn at random, which may do no better, and which has to find the cuts again.

**Fix:** Only in part. The lead goes back to the last leader only if no other voter is fit. Taking that leader from the last generation
was wrong, since a coordinator that is cut off may begin none, and the one voter that could go on was then passed over again and again.
With three voters, those two changes brought 12 such runs down to 4.

We also had the voters ping all members, and favoured those that reached every shard. Fewer runs passed 30 s, but one took 140 s, so it was not kept.
Handing the known cuts to the heir would change the messages or the log, and was not tried.

**Test:** `crates/control/src/simulation/tests.rs`, `the_lead_soon_comes_to_a_voter_that_can_go_on`, which is expected to fail. Seed 4893 of
`a_change_of_coordinator_does_not_prolong_the_search_after_many_cuts` shows the wrong leader being avoided.

**Cost:** On real processes with two copies we cut two links that share no node, one of them the coordinator's. No set that was tried
then held every shard, and service is not promised without one. be0037a still went on after 56 to 58 s, in five runs of five, apparently because a node kept
what it had copied in a generation that failed. Now five nodes took 37 s, 82 s and over 60 s. Four nodes had not gone on when we stopped, after 60
to 100 s in three runs: [the lead went round all four](bug-new-the-lead-circles-after-two-cuts-among-four-nodes.md). With five nodes and three copies, both builds took 13 s.
