# How does a checkpoint stop showing?

## The problem

On separate machines a tick took 286 ms, or 532 during a checkpoint ([860](860-when-does-a-remedy-cost-more-than-its-trouble.md)). The noisy day had peaks every ten seconds ([930](930-what-does-doing-no-harm-gain.md)).
The lowest priority for the checkpoint's threads had gained nothing.

## Where it touches ticks

On six quiet nodes of one core, at 60,000 updates a second each, a checkpoint came every 9 s, took 0.3 to 0.5 s, and added at most 70 ms. With the noisy day's thieves the same work took 1.4 to 4.4 s.
`system.waits` put what it added down to cores and links, and little to syncs. So it is a burst on all nodes at once. Priority can't help much, since the bytes pass through the ticks' own I/O threads, and the tunnel's work follows them.

## The choice

Each node spreads its writing and sending over half of the time that the checkpoint saves, and over 5 s at most (`replicas::spread`). PostgreSQL's checkpoints have such a target.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| What is the timetable? | Bytes written and sent, against the clock and against the log, whichever is further. | The clock alone, which after an idle spell would let a load run far ahead. A pause after each shard, since one base can be 100 MB. |
| How long? | Half, so that the log is at most half as long again, and retractions reach three quarters of their limit. | All of the time, which would leave no room under that limit, and no moment for a join. |
| When does it hurry? | While memory or a disk is short, or retractions wait. Also if it began in a generation in which shards are short of copies or moving. | Whenever copies are short: one that is under way at a failure would then race the recovery. |

Replicas used to ask their owner's index every 10 ms whether a snapshot was written, and are now told. Small spines are written in one step. The index no longer allocates to find that a file has nothing to release,
which was 2.3% of a node's CPU. These three were not measured apart.

## Measured

Fourteen nodes with thieves, as on the noisy day, and 42 s of calm. 23d36c9b and that commit with this change ran in turn, on a machine that ran nothing else. Every answer was right.

| | Before | After |
| --- | --- | --- |
| A checkpoint takes, s | 1.4 to 4.4 | 3.4 to 4.1 |
| Each second's slowest tick during one, mean ms | 829, 765, 569 | 502, 533, 629 |
| The same between them | 404, 417, 363 | 374, 393, 356 |
| Of that, for a core during one | 250, 258, 127 | 143, 172, 188 |
| For a link | 158, 127, 109 | 64, 62, 89 |
| For a sync | 18, 45, 49 | 29, 23, 25 |
| p99 freshness, ms | 1,432, 1,505, 959 | 948, 1,254, 1,376 |
| Worst | 1,672, 1,905, 1,209 | 1,296, 1,495, 1,846 |
| CPU for an update, ns | 3,987, 4,290, 3,988 | 4,058, 3,697, 4,053 |
| Bytes written for an update, with the log | 123, 124, 124 | 117, 119, 111 |

**A checkpoint still shows.** It adds 130 to 270 ms to a second's slowest tick, where it added 210 to 430, and for more seconds. The p99 and the CPU are within the old range.
The peaks that are left come in the first two checkpoints of each run. The last two peaked at 0.4 to 1.0 s, against 0.9 to 1.3. Perhaps a machine was crowded then, and had no room at any pace, but we did not trace it.

The 6% fewer bytes are probably history that has been compacted by the time that a shard's turn comes. In the wave of [960](960-why-did-a-wave-of-restarts-pile-up.md), where checkpoints mostly hurry, heirs' logs were 2.4 to 2.7 s long at the median, against 2.8 to 4.6.
In the calm we calculate that an heir's log is about 2 to 4 s longer. That, the disk's peak, and full speed were not measured.

## Not built

Snapshots are 50 of the 131 bytes that peers get for an update, in a small cluster whose checkpoints come too often. An increment only repeats what a replica's log and tail hold, so replicas could make their own. That triples the merging, and files would no longer be the same byte for byte.
In one profile, creating files took about 4.7% of a node's CPU, merging for snapshots 2.7%, and finding chains in the index 2.3%. One file for all of a worker's increments would save most of the first.
