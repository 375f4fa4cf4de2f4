# What should a slow machine be given?

**The question that needs many machines:** which of its jobs fill a slow machine, and are views fresh once it is rid of them? On one machine nodes share a kernel, and the network, which is half of the work, costs next to nothing.

## The problem

In [991](991-what-did-the-beat-change-at-full-size.md) one machine set the pace of 64. Its samples say more. It was slow for the whole 20 minutes, as was one other, while others had spells of 30 to 150 s.
Its host took 60% of its time, and the same work cost it a quarter more CPU, so it was about 3.5 times slower than the median. [Shedding](860-when-does-a-remedy-cost-more-than-its-trouble.md) costs copies, and gained nothing.

## What each job costs it

36 machines of two cores, which is the fewest that relay, held 1.7 billion parcels and took 3.4 million updates a second. On two of them a real-time process took 65% of each core, in bursts of some milliseconds.
Switches changed the rules every 45 to 90 s. There was one run, and every answer was right. The cores are those of one of the two, without that process.

| | Its workers, other threads and network, % of its cores | Median freshness, ms | Worst |
| --- | --- | --- | --- |
| Before it was slow | 5.2, 6.3, 14 | 292 | 1,773 |
| Slow, with no remedy; twice | 5.5, 5.9, 8; 5.8, 6.4, 8 | 350; 407 | 1,452; 1,996 |
| One tick open at a time, unless there is a backlog | 6.2, 5.9, 8 | 317 | 1,032 |
| No relay within a node | 6.0, 5.9, 8 | 326 | 1,066 |
| Without its producers | 4.2, 5.7, 7 | 374 | 1,547 |
| And its subscribers, while a third machine lost 51% to its host | 5.8, 6.2, 7 | 451 | 1,481 |
| And relaying for nobody | 4.1, 6.7, 7 | 359 | 2,313 |
| **And owning nothing** | **0.5, 4.2, 7** | **313** | **1,243** |

- **We had guessed that what moves with no state was nearly half of the work. It is a fifth at most,** and no window's freshness shows it. Only owning nothing clearly helps: it leaves about half, which is its copies.
- 991's two guesses, a second open tick and the relay on one worker, made no difference beyond that between two windows with no remedy. But this machine was 86% busy, and not 95%. Both stay as they were.
- **The worst figures are all checkpoints,** which was the larger finding ([1031](1031-why-was-every-spike-a-checkpoint.md)).
- With both resting, those 36 took 11.1 million a second, which is 20 at full size, with a p99 of 3.3 s. At full speed they took 15.3. Offered 30 they took 14.8, and evicted nobody.

## The choice

`control::coordinator::relief` has the rule. A machine is *full* when it has a third of the idle time that the median one would have with a part of its work. So nothing happens when all are busy, and the cause need not be known.

| Step | When | Why then |
| --- | --- | --- |
| Its clients are asked to leave | Full for 6 s | At 2 s, checkpoints' bursts had nine of 36 machines crowded. Ticks were more frequent just after producers moved, probably because a new stream is taken to wait. |
| It gives its shards to their copies, and relays for nobody | Full for 30 s, ticks late, and others take more of its cores than it does | A move takes 7 to 26 s, and many spells are as short. The heirs of a hot key would be as full. |
| It gets all back | It would have had room for a minute, which doubles | It is judged by its present load, scaled up, so being idle is not enough. |

| Not chosen | Why |
| --- | --- |
| Shares in proportion to speed | A speed can't be measured well enough, and each correction is two generations. Even with no shards a machine 3.5 times slower has more than the median's load. |
| A drain | It would take the copies too, but sends 5 GB each way, by calculation. A change of owners sends nothing, and keeps the zones. |
| A new shape in each tick | Frames may come before their tick's opening, and relaying proved small. A member that owns under half its share is spared, so nothing new is stored or sent. |

The coordinator's simulation catches three planted mistakes: own work reported as theft, theft as idleness, and memory that goes unreported. The simulation of whole nodes relieves a machine in one seed of ten.

## At full size

64 machines as in 990, once. Their hosts took 10%, against 3% in 990 and 6% in 991, and several machines lost half. From 150 s on a process also took 72% of one. The checkpoints were those of 1031, but for the second column.
This build did not yet have replicas work increments out, nor the two guards below. The cores are of the 60 machines whose samples were saved. Every answer was right.

| | 6 million, 480 s | The same with checkpoints of 5 s, 90 s | 12 million, 60 s | 20 million, the first 60 s |
| --- | --- | --- | --- | --- |
| Million updates a second taken | 6.0 | 6.0 | 11.7 | 20.1 |
| Freshness: p50, worst, ms | 532, 4,256 | 543, 1,901 | 1,236, 4,928 | 1,734, 4,739 |
| p99 of each minute, ms | 1,155, 1,313, 1,416, **2,007**, 1,062, **3,586**, 1,851, **2,013** | 1,086, 1,239 | 3,474 | 3,956 |
| Cores: workers, other threads, network and all else | 6%, 8%, 14% | 7%, 8%, 16% | 9%, 10%, 19% | 13%, 12%, 25% |
| Cores: taken by the host, idle | 10%, 62% | 9%, 59% | 11%, 50% | 11%, 38% |
| The nodes' CPU, ns an update | 3,094 | 3,227 | 2,046 | 1,636 |
| Bytes to peers, an update | 190 | 229 | 193 | 175 |
| Ticks a second | 4.2 | 4.0 | 2.4 | 1.7 |
| Generations | 6 | 0 | 0 | 2 |
| Slowest tick: half computed; the last voted, ms | 178; 312 | 234; 344 | 500; 771 | 649; 855 |
| Critical path | queue 30%, core 24%, link 21%, earlier_tick 11%, computing 8% | core 29%, queue 26%, earlier_tick 17%, link 16%, computing 10% | queue 31%, earlier_tick 25%, core 20%, link 18% | queue 37%, earlier_tick 24%, core 21%, link 8% |
| The last tenth: their part of the machines' waits | 46% | 57% | 58% | 48% |

**The aim is missed: five minutes of eight were fresh.** In 991 none of three was, at 6.4, 2.9 and 2.2 s, and 13 million of 20 were taken; but those were other hosts. The load took 114 s, against 178. Of the three stale minutes,
one had the first generation of a relief, which paused ticks for 1.3 s while the slow machine entered it. One had a checkpoint of bases. One had the checkpoint before a switch, which met another slow machine that was never full for 30 s.

**In the second minute at 20 million it collapsed.** A machine was shed for a sync of 1.5 s, and its heirs had 64 s of log. Seven more sheddings followed in three minutes: five for disks, and two of the resting machine.
Views were computed from their tables, and subscribers were up to 236 s behind. The rate fell to 4.4 million, in a minute that also had checkpoints of 5 s. So overload still evicts, on hosts whose disks stall under it. Two parts were this change's own:

- A resting machine uses under a tenth of its cores, which was taken for starvation. It now stays while it has any idle time.
- An heir was made to rest while shards were short of copies. No relief begins then now.

Neither guard has been tried on many machines. **What is left:** a disk that stalls once under overload should not be shed, since the heirs cost more. And a planned generation should let the open ticks commit first.
