# What should a coordinator inherit, after links are cut?

**The problem.** The search for nodes that can go on together had three open bugs: [the lead wandered](bugs/bug-new-the-lead-wanders-after-many-cuts.md),
[did not cross a slow bridge](bugs/bug-new-the-lead-does-not-cross-a-slow-bridge.md), and
[was given up though nobody else could have it](bugs/bug-new-a-slow-coordinator-resigns-though-no-other-can-be-elected.md). In the slow runs, each new
coordinator spent its five seconds finding the cuts that the last one knew.

**Measured** in the coordinator's simulation, on the same 12,000 seeds. Among 4 to 8 nodes, with up to seven voters, 35% of the links are cut. A quarter of the seeds each add
nothing, a hung disk, that and a change of coordinator, or syncs of 1 s. In half, shards take 3 s to load. Service was promised in 3,416 runs, and possible but not promised in 1,221.
The figures are for the time to the first commit, and each row adds to the one above.

| | Promised: over 30 s | Worst | Only possible: over 30 s | Worst |
| --- | --- | --- | --- | --- |
| Before | 32 | 173 s | 53 | over 300 s |
| A slow voter may be offered the lead, and keeps it unless the others have a majority without it | 32 | 152 s | 47 | 185 s |
| The voters keep the known cuts, and tell the next coordinator | 34 | 79 s | 44 | 102 s |
| No generation starts with a known cut | 24 | 110 s | 37 | 138 s |
| A member that should go stays, if the others can't go on together | 23 | 110 s | 36 | 129 s |
| A slow disk counts as a source of its shards, so its coordinator does not resign in haste | **11** | **42 s** | **21** | **62 s** |

The fourth row's rule replaces two special cases, and taking them out changed no figure. The fifth is for after the first commit: without it, three real nodes
shed their slow bridge and called it back every 12 s, and took no write. With 36,000 seeds, of which two thirds were new, the last row gives 35 of 10,283 and 62 s, and 74 of 3,601 and 72 s.

**Not in the ledger.** Keeping the cuts there would change its stored form. It would also need a commit from a coordinator that may lack a working majority.
Notices and answers already pass between it and the voters, so the cuts ride on those, with their ages. One is still forgotten after a minute, and may then be tried again.

**Wrong guesses.** We expected inheritance to be most of the gain. It halved the worst case, but as many runs were slow. More came from one wrong rule, which took
a slow disk for a hung one. And the slow coordinator's resignation was only half of its bug: once it stayed, it shed itself.

**Not done.** Members are still chosen in two steps, by bans and then by a search, and not in one function. The code did not get shorter.
