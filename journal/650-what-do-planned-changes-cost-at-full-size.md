# What do planned changes cost at full size, and what sets the pace of 1,000 nodes?

## The questions

In [the last run at full size](540-does-a-bad-day-pass-at-full-size.md), five pauses of 1.4 to 3.5 s were in generations that no failure had forced. One machine does not show them. Do they go if
entering a generation waits for no deletions, repair stays throttled meanwhile, and a large cluster's usual pace does not count as late? That takes 64 machines.

1,000 nodes have never been fresh, and have not been run since ticks and polls were made cheaper. Are they now, and if not, what sets the pace? That takes 125. So does a question that the first two runs left: does a subscriber that is behind catch up if it asks a hundred owners at once?

## What the old logs showed

We read the last run's logs before changing anything. In its five long planned pauses, of 1.4 to 3.5 s, the new owners mostly had their shards within 200 ms. Everybody then waited for some node to enter the generation, while others
sent 100 to 270 MB a second.

| Cause | Change | What it gained |
| --- | --- | --- |
| A switch follows a checkpoint at once, so nodes enter just as they delete what that has replaced. Entering took the same lock. | Files are deleted after the lock is let go, and entering does not wait for that. | Together: 13 of the first 14 generations were ready in 27 to 170 ms. The other had a disk of 20 operations a second. |
| The throttle was lifted whenever ticks stood still, since a new owner may need files. So every fill ran flat out just then. | Only a new owner's own fetch is unthrottled. | |
| Ticks counted as late at 400 ms from the opening of the last one committed. At 128 workers they are 250 ms apart and take 150 to 250, so they nearly always were, and any noisy host was shed. | The limit grows by 3 ms for each worker over 16, up to 1.6 s. | No machine was shed without cause, where twelve had been, though these hosts were quieter. Four busy loops are now put up with, at a p99 of 0.8 s, and a delay of 100 ms for 40 s, at 1.2 s. |
| Moves waited 10 s after any generation with filled shards, and asked for checkpoints while they were being held back. | They wait only after a switch, and ask only when they may go. | [The bug](bugs/bug-new-shards-do-not-move-back-in-a-wave-of-restarts.md) is gone from the simulation. |

## The first run, at 5789a1a

The seven troubles came 60 to 65 s apart. Every answer was right at the end.

| | Busy loops | Delay | Slow disk | Restart | Destroyed | Coordinator | Destroyed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Worst freshness, s | 1.0 | 1.4 | **7.3** | 1.3 | 2.4 | 2.6 | 3.0 |
| p99 of its minute | 0.8 | 1.2 | **6.7** | 1.0 | 1.6 | 1.8 | **2.4** |

The 61 machines that were left then took 12 million a second with a p99 of 1.3 s, and 20 million with 3.1 and 2.7 s. It found two more faults.

- **A disk that stops the ticks was given as long as one that slows them.** A checkpoint began on the slow disk, and ticks stood for 4.9 s while it earned its three seconds of blame. Those exist so that a stall which is over is forgiven.
  One that is still going on is not over, so a failing disk now goes after one second of that.
- **[A checkpoint never ended,](bugs/bug-new-a-checkpoint-could-wait-for-ever-after-a-failure.md)** so copies were short for 56 s.

Disks held at most 1.95 times the live size of their copies in all, and the fullest 2.2 times the mean. The "3.5 times" of entry 540 was an estimate, and was wrong: its fullest disk was no larger than this one.

## The last engine, e7e783b

Its first run was far worse than the one above, on hosts that took a quarter or more of a machine's time six times as often. Was that the engine, or the machines? Only another run on other machines can say, so we made one.
By trouble, the worst freshness was 2.8, 3.5, 7.7, 4.8, 9.2, 5.4 and 5.9 s in the first, and 3.2, 2.9, 5.3, 1.6, 3.4, 6.0 and 4.4 s in the second. In 17 minutes of their 25, p99 passed 2 s.

| | 5789a1a | e7e783b | e7e783b |
| --- | --- | --- | --- |
| Time in which a host took a quarter of a machine or more | 1.3% | 3.8% | 8.1% |
| Loading, s | 86 | 111 | 161 |
| Median freshness, s | 0.32 | 0.72 | 0.84 |
| Worst for a lost machine, s | 3.0 | 6.0 | 9.2 |

The figures follow the noise, but **the second run's hosts were not quiet either, so the question is still open.** Both runs were worse than entry 540's last, whose worst was 5.1 s. One change of ours may be to blame: slow machines are
now kept until ticks are 736 ms late, so a failure finds less slack. In the worst case the coordinator's host was taking half its time, a switch had come 3 s before, and calls to the dead machine were given up only 4 s after its eviction.
The slow disk still stopped ticks for 3.1 and 4.4 s. In the longer case it first stood out after 3.7 s, and was shed half a second later, so it is now the measuring that is slow.

## One machine is bound by its disk

The bad day of [entry 300](300-how-little-can-a-takeover-compute.md), with 20 nodes of 5 million parcels, had a worst freshness of 5.1 s at 5789a1a, and of 72 s a few minutes earlier, just after large builds, when a killed
process took 5 s to leave the disk's queue. In the better run two thirds of the cores were idle. The disk was over 90% busy from the sixth restart on, with 500 to 800 MB a second written, and that is when views fell behind.
In the worse one no checkpoint ended between two restarts, so no copy became whole, and views were computed from their tables.

It read about as much as it wrote. Owners keep what they have written in memory for their replicas, but not a snapshot's last section, and at this size most have only one. They now keep that too.

Considered, and left: waiting a few seconds before repair, which would spare a quick restart about a gigabyte, but leave a wave of restarts less slack; and putting bases off while copies are short, which only moves the writes.

## A thousand nodes

Eight nodes of one worker and 900 MiB on each of 125 machines, with a billion parcels, at 11.75 million updates a second. **Neither run was fresh, and we stopped both before their answers were checked.** The figures are what load machines printed every 5 s.

| | 5789a1a | 0809332 |
| --- | --- | --- |
| Generations in the first five minutes | 47 | 6 |
| The subscribers' snapshots took | 181 s | 107 s |
| Freshness, on one load machine | 3.2 to 8.8 s, over 106 s | 1.6 to 5.2 s over 170 s, then up to 24 s |
| After a machine was destroyed | | Over 100 s, and rising |

The first shed a node, or took one back, every 4 s, and each generation cost half a second or more. So above 64 members a generation now lasts 60 ms for each further one before any change that no failure forces.

**What sets the pace now:**

1. **The slowest machine.** The median one was 40% idle. But a few always had none of their time to spare, as their hosts took 15 to 50% and the network's tunnel much of the rest. A tick of four hops then takes 0.9 s, which makes freshness about 2 s. Shedding
   them only names others. Shards would have to be sized by speed.
2. **A subscriber that falls behind does not catch up.** One that has more than 16 MB to be told fetches it from all thousand owners, sixteen at a time, over links that it must first make. One load machine's slowest subscriber fell behind
   by nearly a second each second. After a long pause many do so at once, and that load keeps the cluster slow. We read this from the code, and did not trace it. Such fetches should go through the relays, in bounded stretches of time.
3. **Polls.** The I/O threads took 3.5 times the workers' CPU.

A third run, at a36f298, had such a subscriber ask a hundred owners at once. Its machines were noisier, with ticks of 3 to 5 s even before the load. No subscriber fell behind for good, but most load machines swung between 3 and 40 s,
two reached 87, and nodes were shed for their round trips every few seconds. We stopped it after two minutes, and took the change out.

On one machine the second point did not show. With 24 nodes and about 2 MB of writes a second, a subscriber that resumed 40 s back got its 69 MiB, and was within 2 s again, after 0.8 s. That was one run of a development build.

The engine of [entry 540's second half](540-does-a-bad-day-pass-at-full-size.md#an-earlier-engine-at-this-size) did better here, on other machines: a median of 1.3 s, and p99 by minute of 3.8, 4.0, 2.2, 2.0, 3.3, 2.8, 11.3, 9.1, 1.9 and 13.5 s. It merged
times, so a subscriber that was behind had no more to fetch than its net changes. That engine also gave this, with nodes of one worker, two to a machine or eight at 1,000, at 47,000 updates a second a core below the first row:

| Nodes | 8 | 32 | 128 | 1,000 |
| --- | --- | --- | --- | --- |
| Highest fresh rate a core, over 30 s | 300,000 | 200,000 | 47,000; 127,000 at full size | below 47,000 |
| Median freshness, ms | 79 | 284 | 334 | 1,276 |
| p99 | 120 | 377 | 752 | 10,828 |
| Hops | 1 | 1 | 2 | 4 |
| Ticks a second | 26 | 17 | 5.9 | 2.3 |
| Frames a thousand updates | 17 | 46 | 11 | 16 |
| Bytes an update, in frames | 26 | 40 | 52 | 92 |
| With copies, snapshots and reads | 83 | 97 | 108 | 219 |
| Connections of the median node | 50 | 134 | 120 to 250 | 89 |
| Threads a node | 19 | 14 | 14 | 10 |
| Cores that the leader's node used | 0.29 | 0.45 | 0.21 | 0.15 |
| Cores that the mean node used | 0.29 | 0.26 | 0.16 | 0.07 |

## Wrong guesses

- That the 10 s between steps was all that had made one machine's bad day worse. With it gone, one run was as bad as ever.
- That nodes which wait to join drop out of sight between their greetings. We built probes to keep them, to no effect: they were planning a catalog that the simulation keeps changing.
