# Does a bad day pass at full size?

## The question

On one machine, tails and the new repair took the worst freshness of a bad day from 83 s to under 4 ([entry 450](450-what-did-the-safer-engine-cost.md)). But that
machine has no slow network, no machine that falls silent, and a quarter of the data for each core. It also showed only 4 times of a slowdown that was 33 times at full size. So:
with 128 workers on 64 machines, is each trouble over within 5 s, are copies whole within 60 s, and if not, where does the time go?

A second question needed only ten of those machines: what keeps a worker busy for half a minute after it has taken back all its shards? Here that takes under a second, since
touching a new page of memory costs a small part of what it does there.

## The runs

Each had 3 billion parcels, 6 million updates a second, three copies and 1,000 subscribers, on machines of two cores whose network runs on those cores. The seven troubles
of [the page on scale](../docs/scale.md#losing-a-machine) came 70 s apart. Each run had other machines, and their hosts took anything up to 60% of their time. **So
the runs differ by more than their builds, and no change below was measured by itself at this size.**

| Worst freshness, in seconds | c356bd0 | 72e08a1 | bf659a6 | 379d3c6 |
| --- | --- | --- | --- | --- |
| | | Tails and parallel repair | and changes 1 to 5 | and change 6, which had no effect yet |
| Busy loops | 3.8 | 2.1 | 2.0 | 3.8 |
| A delay of 100 ms | 12.7 | 2.6 | 2.3 | 2.2 |
| A slow disk | 11.8 | 1.7 | 3.9 | 7.2 |
| A restart | over 346 | 10.3 | in the outage below | 2.6 |
| A machine destroyed | the same outage | 3.3 | in the outage below | 4.9 |
| The coordinator's cut off | the same | 4.9 | not recorded | 4.4 |
| Another destroyed | the same | 7.5 | not recorded | 3.4 |
| **A node takes its shards back** | 14.4 | 5.5 | **49, 37** | 7.7, 8.9 |
| Longest short of copies | 650 | 45 | 103, through three sheddings | 29 |

None of those three runs reached its final check, and they had none under load. In the first, the check's scan of three billion rows kept getting nodes shed, which cut it short each time. The others we stopped. The first has the records of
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

## Wrong guesses

- That a slow takeover was the disk's doing. Waiting for the disk was a small part of it.
- That nine machines would show it. They were faster ones, and did not, even with 1,000 subscribers and a busy loop.
- That pacing can only help. Work that something waits for must be made smaller, and not slower.
