# What should a late node do?

## The problem

Every tick needs every machine several times over: to seal, in each hop, for the copies, and to vote. [On 32 separate machines](930-what-does-doing-no-harm-gain.md) ticks were long now and then, and the coordinator
made that worse: after a tick that took L it left a gap of L less 100 ms, by its guess of the next. A crude try at overlap, with four ticks open at a fixed pace, had been slower still.

The reason is that workers run one tick's round at a time. A tick that is sealed when it opens keeps its input waiting behind every earlier round, while the input that comes next waits for a later tick.

## The options

| | |
| --- | --- |
| **Seal late** | The tick opens on the beat, and each node chooses its input when its workers are done with the tick before. It needs no message and no guess. |
| More ticks open | So that a node already has the next when its workers come free |
| Several rounds at once | Each tick's first exchange would begin on the beat, whatever the last is doing. |

We first replayed 745 traced ticks of those machines, from a stretch of steady load. Each step keeps its length, and only the waits are worked out anew. A tick's *age* is the gap before it, and its length until subscribers have it.

| Age, ms | p50 | p90 | p99 | Over 1 s |
| --- | --- | --- | --- | --- |
| The gap by the last tick's length | 548 | 994 | 1,816 | 9.6% |
| Sealed late | 544 | 846 | 1,421 | 4.9% |
| Several rounds at once | 522 | 783 | 1,150 | 3.2% |

So sealing late has three fifths to three quarters of the gain. **Several rounds at once were not built.** A round's first stage says what the last tick did to views, splits and faults, and is routed by that.
It could run ahead on the guess that nothing happened, and be done again by all if something did. That is the next step if the tail is still too long.

## What we measured

All runs are `benchmarks.many_nodes`, on eight cores of a very busy machine, with builds at the first level of optimization and switches at run time. Subscribers still polled. Every answer was right. Cells are the median and p99 of freshness, in ms.

- *Thieves:* `--nodes 8 --workers 1 --noise 1.5`, 600,000 updates a second, 20 s.
- *Long stops:* 18 nodes of two workers, the same rate, and two stoppers that each stop a node for 350 ms, about 800 ms apart.
- *Endless stops:* the same, but two nodes are always stopped, for 150 ms each.

| | Thieves, three runs | Long stops | Endless stops |
| --- | --- | --- | --- |
| Before | 424 / 1,311, 581 / 1,302, 443 / 1,285 | 354 / 1,308 | 873 / 1,443 |
| The beat and bursts, sealed at once | 297 / 1,468, 331 / 1,262, 339 / 1,713 | 363 / 1,295 | 951 / 1,603 |
| Sealed once the last tick has its tables | 249 / 840, 385 / 1,625, 344 / 1,015 | 353 / 1,232 | 937 / 1,555 |
| **Sealed once it is done** | 292 / 695, 317 / 1,057, 346 / 1,453 | 343 / 1,284 | |
| Three open, sealed at the tables | 366 / 1,047, 295 / 1,287 | | 1,012 / 1,688 |
| Three open, sealed when done | 306 / 806 | 397 / 1,118 | |
| Four open, sealed at once | | | 1,121 / 1,838 |
| Four open, sealed at the tables | | | 1,027 / 1,580 |

**The gain is smaller than the replay's, and the p99s' ranges overlap.** Beside thieves the median fell by a third, mostly by the beat and the bursts, which leave less to steal. The mean p99 was 1,300 before, 1,480 when sealed at once, and 1,070 when sealed last.
More open ticks were no better, so two stay. Sealing late does take away most of what four cost.

**Under endless stops we are 7% staler than before.** We had expected that to be overlap's best case. But a tick there meets a stopped node at nearly every step, so the age is nearly all the tick's own length, and the old gap happened to keep ticks out of each other's way.
Only fewer steps would help.

## A sync for several ticks

Records that become complete during one sync share the next (`node::tick::log`). Each keeps its own record, since the first may commit and the second be void. A crash can now tear the record before the last, which is then
reported as damage, though it never counted. We did not time this: syncs were 3% of the critical path, and a disk that is slow alone is shed.

## What went wrong

- **A tick that waited behind another counted as its node's fault.** With the gap gone, a tick's age includes the round before it, and the coordinator's simulation evicted a distant node that it should keep. A step's wait now begins when all have finished the last.
- **Three tests of that simulation passed by luck,** since any change of pace draws their numbers anew.
  - Its model let a leader that resigned win again, once four times in a row. It now hands over to a member, as the real log does.
  - A cut between two machines took three or four generations in about a fifth of 100 seeds, and the test had five. The coordinator acted on the first answers to a roll call. It now waits a tenth of a second for the rest, and the test has 50 seeds.
  - The planted lack of hearsay shows in one seed of 800, and the search for it stopped at 1,500. A wider search of the rule itself found cuts that stop service for over 20 s: among five nodes, of which 0 to 2 vote and 2 leads,
    2–0, 2–3, 2–4, 1–3, 1–4 and 3–4. Nodes 3 and 4 are three links from the leader there, beyond its hearsay. [1043](1043-how-does-the-lead-find-nodes-three-links-away.md) mends that.
