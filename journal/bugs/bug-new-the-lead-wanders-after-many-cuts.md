# The lead wanders after many cuts

**Showed as:** In the coordinator's simulation, a third of the links among 4 to 8 nodes were cut at random, one disk hung, and the coordinator
was replaced. Some nodes and a voter could always have gone on. With three voters, no tick committed for 30 s in 4 of 7,253 runs, and in the worst for 34 s.
With up to seven voters, as a real cluster has, it was 10 of 6,942, and 73 s. With those voters and the cuts alone it was 15 of 3,603, and 42 s. All went on in the end.

**Cause:** A coordinator learns that it can't reach the right nodes only by trying, which takes 6 to 10 s. It then hands over to another
voter, which may do no better, and which has to find the cuts again.

**Fix:** Only in part. At first the heir was drawn at random, and was the last leader only if no other voter was fit. Taking that leader from the last generation
was wrong, since a coordinator that is cut off may begin none, and the one voter that could go on was then passed over again and again.
With three voters, those two changes brought 12 such runs down to 4.

Now [the voters take turns](bug-new-the-lead-circles-after-two-cuts-among-four-nodes.md). We ran the same 80,000 draws before and after: cuts alone, with a hung disk,
and with a change of coordinator too, under three voters and under up to seven. These are the runs in which some nodes could go on:

| Nodes that all reach each other, with every shard | Runs | Over 30 s, at 1e53fc6 | Worst | Over 30 s, now | Worst |
| --- | --- | --- | --- | --- | --- |
| Include a majority of the voters, as promised | 21,600 | 23 | 68 s | 3 | 38 s |
| Are only reached by a voter that has a majority | 6,600 | 53 | 74 s | 20 | 45 s |

With 9 to 12 nodes, or with delayed and lost messages, 23 of 3,939 runs took over 30 s, and the worst 53 s. Before it was 47, and 76 s.
Those runs load shards at once. We drew 6,000 more, among 3 to 7 nodes: bridges, one-way cuts, cuts that flap or move, restarts, a dead or slow node,
and up to 10 s of loading. Where service was promised, they took as long on average as at 1e53fc6. The worst, with seven nodes, a slow disk and 10 s of loading, took about 100 s.
We then drew about 15,000 runs in which service was promised, adding disks that take no new copies and two disks that hang. The worst took 155 s.
In 3,800 more, further cuts first stopped the cluster for three minutes. Two of those are much worse, and both have a slow disk. One took 970 s, since
[each full try](bug-new-a-coordinator-that-had-resigned-twice-kept-the-lead.md) is longer than the last. In the other, the slow node was the only
one to reach both halves of the cluster. It is [never offered the lead](bug-new-the-lead-does-not-cross-a-slow-bridge.md), which circled in one half for all of 1,500 s. Neither went on
when coordinators resigned as readily as at 1e53fc6.
An earlier scan had 23 of 861 seeds stall for minutes. In none of those did any voter with a majority reach the nodes that had every shard.

A voter that could go on may still resign just before it has found the right members. Giving it 1.5 s after each cut that it finds mended
the test's seed, but made no difference over thousands of others, so it was not kept.
We also had the voters ping all members, and favoured those that reached every shard. Fewer runs passed 30 s, but one took 140 s, so it was not kept.

Since those runs, [a successor inherits the known cuts](../342-what-should-a-coordinator-inherit.md), and a slow disk no longer counts as a hung one. That left a third as many
slow runs. It mended seed 8973, which is now an ordinary test, so the test below has another.

Its cuts take much longer than its one run showed. With 40 timings of their messages they took 37 to 569 s, and half took over two minutes. After ticks
were [paced by who waits](../510-who-waits-for-a-tick.md) they took 36 to 347 s. The test now runs those 40.

In the slowest of those, two timers coincide. A set of members that lacks data is given up after 5 s, and so is the lead, so each turn ends just as it tries its second set. We tried other values, and kept none.
The scan had 2,267 other draws with a hung disk, of which 521 load shards slowly.

| A set's try, and a turn | Worst of the 40 | Scan: 30 s or more | Not within 200 s |
| --- | --- | --- | --- |
| 5 s and 5 s, as it is | 347 s | 8 | 2 |
| 1 s and 5 s | 84 s | 9 | 0 |
| 1 s and 7 s | 64 s | 16 | 2 |

A second may be too short for a real node to offer its shards, so we built the middle row with 5 s from the second round of sets on. Seed 2193 of `the_lead_does_not_stay_among_voters_that_each_miss_a_needed_node`
then did not go on within its two minutes. Other timers only move the trouble. A coordinator would have to know what each voter reaches and holds, before it tries.

**Test:** `crates/control/src/simulation/tests/cuts.rs`, `the_lead_soon_comes_to_a_voter_that_can_go_on`, which was expected to fail. Seed 4893 of
`a_change_of_coordinator_does_not_prolong_the_search_after_many_cuts` shows the wrong leader being avoided.

**Cost:** Avoiding the last leader made [the lead circle among four nodes](bug-new-the-lead-circles-after-two-cuts-among-four-nodes.md), which is mended.

**Mended since.** Nodes [publish whom they reach](../862-can-one-table-judge-health.md), so a coordinator knows which voter could go on before it tries anything. The 40 timings take 11 to 28 s,
and none of 1,085 random sets took over 30 s, where 59 had. The test above passes, and so does `whatever_links_are_cut_the_lead_soon_comes_to_a_voter_that_reaches_nodes_with_every_shard`.
The runs with a slow bridge after a long outage were not repeated. Where no service is promised, going on still depends on the order of the tries.
