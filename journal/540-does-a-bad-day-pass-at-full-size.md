# Does a bad day pass at full size?

## The question

On one machine, tails and the new repair took the worst freshness of a bad day from 83 s to under 4 ([entry 450](450-what-did-the-safer-engine-cost.md)). But that
machine has no slow network, no machine that falls silent, and a quarter of the data for each core. It also showed only 4 times of a slowdown that was 33 times at full size. So:
with 128 workers on 64 machines, is each trouble over within 5 s, are copies whole within 60 s, and if not, where does the time go?

A second question needed only ten of those machines: what keeps a worker busy for half a minute after it has taken back all its shards? Here that takes under a second, since
touching a new page of memory costs a small part of what it does there.

## The runs

Each had 3 billion parcels, 6 million updates a second, three copies and 1,000 subscribers, on machines of two cores whose network runs on those cores. The seven troubles
of [the page on scale](1111-what-did-earlier-builds-measure.md#losing-a-machine) came 70 s apart. Each run had other machines, and their hosts took anything up to 60% of their time. **So
the runs differ by more than their builds, and no change below was measured by itself at this size.**

| Worst freshness, in seconds | c356bd0 | 72e08a1 | bf659a6 | 379d3c6 | e32566a |
| --- | --- | --- | --- | --- | --- |
| | | Tails and parallel repair | and changes 1 to 5 | and change 6, which had no effect yet | and change 6 |
| Busy loops | 3.8 | 2.1 | 2.0 | 3.8 | under 2 |
| A delay of 100 ms | 12.7 | 2.6 | 2.3 | 2.2 | under 2 |
| A slow disk | 11.8 | 1.7 | 3.9 | 7.2 | 3.5 |
| A restart | over 346 | 10.3 | in the outage below | 2.6 | 3.2 |
| A machine destroyed | the same outage | 3.3 | in the outage below | 4.9 | 2.1 |
| The coordinator's cut off | the same | 4.9 | not recorded | 4.4 | 3.6 |
| Another destroyed | the same | 7.5 | not recorded | 3.4 | 3.2 |
| **A node takes its shards back** | 14.4 | 5.5 | **49, 37** | 7.7, 8.9 | 4.7 |
| Longest short of copies | 650 | 45 | 103, through three sheddings | 29 | 36 |

In the last run every answer was right at the end. None of the three before it reached its final check, and they had none under load. In the first of them, the check's scan of three billion rows kept getting nodes shed, which cut it short each time. The others we stopped. The first has the records of
11 load machines of 12, and the third of 9. Those of the second were lost, so its figures are from lines printed every 5 s, and our profiler stalled one of its nodes for 14 s.

## What was wrong, and what we changed

1. **Repair took whole machines.** Copying ran at 100 to 300 MB a second and left no idle core, so ticks took a second and subscribers' polls up to five. But it ended in 9 to 22 s, of the 60 that it may take. It now starts at 24 MB a second for each worker, and rises
   only while cores are idle (`replicas::throttle`). A lone repair takes 13 to 31 s. A shard that is down to one copy is not throttled.
2. **Healthy nodes were shed for their own traffic.** The network's work counts as other processes'. A node with twice the median's traffic now counts as busy, and not as starved.
3. **Generations came in bursts.** Two nodes joined within 4 s of a failure, and each join threw away the ticks that were catching up. Planned changes now wait up to 6 s for ticks to be on time. At first drains waited too, which made a test's `deltrie drain` miss its answer.
4. **Clients paused 100 ms before their first retry, and could go to a node that was known to be dead,** which cost another 600 ms.
5. **A new owner merged all that it had taken over, at once.** Eight bases look like a spine that has outgrown its largest run. A profile showed the worker itself reading and rewriting everything within 2.5 s, between the steps of its takeover.
   Such runs now wait until another thread has loaded them. On nine machines, a takeover of 16 shards then took 0.09 s, and 0.33 s beside a busy loop.
6. **That was not enough, and with the throttle it was worse.** On the slowest hosts a node's memory grew by only about 75 MB a second with both cores full, mostly in the kernel: each new page has to come from the host. We take it that a worker with all
   its shards unread touches chunks faster than it can read them, so that views can't catch up until nearly all is loaded. The throttle made that last 25 s. A lost machine's heirs each get an eighth as much, and mostly caught up in under a second. So a planned switch now gives a
   worker at most 200 MB, and the next follows 10 s later. The first version weighed shards by a figure that leaves out all that can be spilled, so it never applied.

Not built: loading a shard before it is switched. That would make a planned move nearly free, but needs a second place for chunks that belong to no spine yet.

## What it cost

**The bad day on one machine got worse,** where restarts come 9 s apart and not 70: see [the bug](bugs/bug-new-shards-do-not-move-back-in-a-wave-of-restarts.md). We should have run that before each change, and not only after all of them.

## What sets the pace now

- **Silence takes 1.1 s and the recent lateness to be believed,** and a coordinator's half a second more. With a takeover of half a second, and a producer that needs two ticks to claim its name again, that is 3 s.
- **Moves in steps make many generations.** The last run had 87 in 19 minutes, since a node that is shed for 13 s gets its shards back in three to eight steps. Each is a small pause, and two were not small. A node that is shed keeps
  its memory for nothing: if it could keep its shards loaded, it would need no steps.
- **Noisy hosts are shed one after another,** twelve times with no trouble of our making, and each at about 60% of its cores taken. We did not find out whether keeping them would have been fresher.

## Wrong guesses

- That a slow takeover was the disk's doing. Waiting for the disk was a small part of it.
- That nine machines would show it. They were faster ones, and did not, even with 1,000 subscribers and a busy loop.
- That pacing can only help. Work that something waits for must be made smaller, and not slower.

## An earlier engine at this size

These figures were on the page on scale. They are of a08fa47 with 74f086d applied, unless another build is named, and the higher rates have not been tried since.

### Full size

128 workers on 64 machines, with 400 producers and 1,000 subscribers. Three billion parcels loaded in 82 s, and grew to 3.7
billion. All were compared with the oracle at the end, and slices at 20 times under load. Another 12 times went unchecked:
the load machines had not finished the check before, or the machine that was destroyed cut the answer short.

| Updates a second | For | Median freshness | p99 in the worst minute | Worst | |
| --- | --- | --- | --- | --- | --- |
| 6 million, `standard` | 10 minutes | 286 ms | 1,000 ms | 1.4 s | fresh |
| 6 million, `steady` | 20 minutes | 304 ms | 2,237 ms | 2.7 s | **missed**: two minutes had 2,002 and 2,237 ms |
| 12 million, a machine short | 40 s | 377 ms | 1,770 ms | 2.3 s | fresh |
| 16 million | 40 s | 376 ms | 1,064 ms | 1.4 s | fresh; **the aim was 30 million** |
| 20 million | 40 s | 1.5 s | 10 s | 14 s | not fresh |

At 6 million the mean machine had 0.75 of its two cores busy, 0.37 of them with Deltrie.

| The worst in those 30 minutes | | Of the live size |
| --- | --- | --- |
| A worker's arrangements | 1,186 MiB | 1.65 times |
| A node's resident memory, for two workers | 3,250 MiB | 2.1 times |
| A node's disk | 8,775 MiB | about 3.15 times, while snapshots were written: **missed** |

The rule for snapshots has [changed since](092-when-are-snapshots-due.md), and has not been run at this size.

An earlier run, at 2f80c8f, was stopped after 17 minutes. All ticks had stood still once for 5 s, at a time when machines
were being added to the network, and a disk had reached about 3.7 times its live size.

**The `hot` mix** (2f80c8f), with a billion parcels on the same 128 workers for five minutes at 6 million a second, was
fresh: p99 886 ms in the worst minute, and 1.2 s at worst. The fullest worker stored at most 1.18 times the mean. The busiest
used 1.48 times the mean CPU, **against a target of 1.3**. That seems to be its machine: no two workers on one machine
differed by more than 4%.

### Losing a machine

At 6850d97, which was squashed into c57a5c8, replicas hold the views too. One run at full size, at 6 million updates a second, met these in 16 minutes. Every answer was right at the end.
The targets are 2.5 s without an acknowledgement, and a worst freshness of 4 s.

| Failure | Seconds without an acknowledgement | Worst freshness, in seconds |
| --- | --- | --- |
| A node is killed, and started again | 1.1, 1.3, 1.4 | 2.1, 3.6, 2.5 |
| A machine is destroyed | **2.6**, 2.4, **3.1** | **4.6**, **11.6**, **13.5** |
| The coordinator's is destroyed | **4.2**, **2.8**, **2.9** | **6.6**, **4.7**, **13.1** |
| All that a machine sends is delayed by 100 ms, and it is shed | 1.7 | **11.8** |

So the pause is much shorter than it was, but **views can take longer to be fresh again**. [Entry 280](280-what-does-a-takeover-wait-for.md)
has what we would try next. The rest of this section is of the earlier build, which computed the views anew.

![Freshness through a failure](plots/failure.svg)

The machine is destroyed under load, so it falls silent. Times are in seconds from the last commit. *Fresh again* is when
the last batch that took over 2 s had reached every subscriber.

| Cluster | Updates a second | Evicted | Rebuilt | Ticking | Fresh again | Target | All copies whole |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 workers of 23.4 million parcels; the leader | 376,000 | 2.0 | 4.5 | 4.8 | **5** | 10 | 9 |
| The same, at over half of the 5 million that was fresh | 3 million | 2.4 | 6.1 | 6.5 | **12** | 20 | 16 |
| Full size, 29 million parcels a worker | 6 million | 2.7 | 8.2 | 8.8 | **13: missed** | 10 | 22 |
| 1,000 nodes, which lose eight | 11.75 million | 5.2 | 6.7 | 7.5 | **over 50: missed** | 15 | 12 |

- **Eviction** was 0.6 s of silence and then 1.4 s of probes in these runs, plus 2 ms for each node. An election overlaps with
  it. It is now [a second shorter](../docs/bad-day.md#failures).
- **Rebuilding** is the heirs reading their new shards from disk, and then every worker scanning its tables for the rows
  of lost index and view shards. Replicas [now hold the views too](192-what-should-a-replica-hold.md).
- The rest is working off the backlog, and clients finding another node, which took them 3 to 4 s. They now leave at the eviction.
- At full size there was one more stall, of 5 s, a minute later and with no new generation. We did not find its cause.
- At 1,000 nodes some client was still 17 s behind when the load ended. The clients of the lost machine had tried its other
  seven nodes in turn, for 3 s each. They now leave the whole host (460dcbf), which has not been measured there, and may not
  explain all of it.

The 5 million was the highest rate tried on those eight workers, which had a machine each. **A cold start** of them, killed
together and with the page cache dropped, took 11 s.
