# Why did leaders resign on an overloaded machine?

**The problem.** The test that cuts the leader of three nodes off failed once, on an overloaded machine. The two that were left
changed leaders about every 10 s, and subscribers waited 19.5 s. Its logs were not kept, so we tried to bring the same about.

| Besides the partition | Leaders that resigned on the side with the majority |
| --- | --- |
| All on one core | 0 |
| All on two cores, with 30 busy loops | 0 |
| Every sync takes 0.9 s | 0 |
| Syncs stall for 2.2 s in every 5, or 4.5 s in every 10 | 0 |
| Every sync takes 2.1 s | None was elected, since a vote counts for only 2 s. Requests were refused in time. |
| All nodes stand still together for 1.7 s in every 2.7, for 40 s | **5**, one every 8 s |

Our first guesses, a shortage of cores and slow disks, were wrong. What it takes is a stall of the leader's own process.

**The cause.** A leader resigns when it has heard from no quorum for 1.5 s. Followers and the coordinator allow for their own
stalls, but this check did not. So a leader woke, found that it had heard nobody, and resigned. The follower then sat out its
whole lease before anyone could be elected.

**Options.**

- Count silence only since the leader last woke. A leader that is deaf and keeps stalling would then never resign, and its heartbeats
  would hold up every election.
- Add the node's recent lateness, as the other detectors do. That is at most 2 s, so a deaf leader resigns within 3.5 s.

**The choice** is the second. With the same stalls no leader resigned, and 727 batches were sent where there had been 562 (one run each).
Safety does not rest on this timeout. Only the bookkeeping has a test: one that stalls real processes would depend on the machine's load.

**Not explained.** No request waited more than 15.2 s in the run with resignations, so the wait of 19.5 s was not reproduced. By the code, a
subscriber waits without a bound while ticks commit and its view is still catching up. That is a
[known limit](../docs/limits.md#of-the-cluster), and each needless generation would lengthen it.
