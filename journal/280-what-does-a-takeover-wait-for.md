# What does a takeover wait for, on separate machines?

## The problem

On one machine a takeover paused acknowledgements for 0.2 s. The first rehearsal on 16 separate machines of two cores (de2b25c,
23.4 million parcels and 47,000 updates a second for each of 32 workers) was far worse. A killed node cost 1.8 s, moving its shards
back 6.5 s, and a destroyed machine 2.4, 3.7 and 9.3 s. The last came while a new binary was being copied to the machines.

## What the profile showed

`perf` ran on every machine through one kill, which paused acknowledgements for 3.8 s.

- **The heirs' workers were busy for 2.8 s before they said that they were loaded**, and nearly all of it was merging. The log since the
  checkpoint is one small batch for each tick and shard, over a thousand in all. A spine with over 64 runs counts as behind, and a
  worker that is behind merges before it does anything else. The design's list of traps had this one, and we had applied it only to snapshots.
- **Loading the chunks in the background took half a core** on an heir, mostly in page faults, just when the views needed it.
- The other machines were idle for most of the pause.

Inherited batches now owe no merging, and chunks are loaded only after 3 s (1515a74). In a second rehearsal a killed node cost 0.9 s,
moving its shards back under 0.6 s, a destroyed machine 1.9 s and the coordinator's 2.0 s. The worst freshness was 2.9 s, and all answers were
right. Those machines were also faster than the first, so not all of the gain is the change's.

## At full size, checkpoints held ticks up

A rehearsal on 64 machines (ba5286e; stopped before its final check) paused for 1.2, 3.8 and 3.1 s. It also had gaps of about a second
with no failure at all, and each fell within a checkpoint or a repair. All nodes merge and copy at once, as fast as they can, and a tick waits for the
slowest. The gaps lengthened detection too, which allows for recent lateness. And three healthy nodes were shed in six minutes, because the
network's tunnel, which copying kept busy, took 42 to 48% of their cores.

| Option | |
| --- | --- |
| A fixed limit on bytes a second | Not built. Any limit is too low for fast machines at full rate, or too high for these. |
| Spread each checkpoint over the time until the next | Not built. It would double the tail that an heir computes. |
| Wait, before each few megabytes, while a tick is overdue | Chosen. It costs nothing while ticks are on time, and needs no knowledge of the machine. |

Repairs also wait up to 3 s for a takeover's views, and a node counts as short of cores only if others take 40% more than on the median node, not 25%.

## With those changes

[One run at full size](540-does-a-bad-day-pass-at-full-size.md#losing-a-machine) (6850d97) had nine failures. Acknowledgements stopped for 1.1 to 4.2 s, and no view was computed from
its tables. Its first three minutes, with no failure, had a p99 of 1.0 to 1.2 s. But after four of the takeovers the worst freshness was 11 to 13.5 s.
The first round of those took 4 to 5 s, against 0.7 to 2 s in the others. There is no profile of them.

Every worker replays its history since the checkpoint, up to 35 s of it, to find the rows of the lost places, and ticks go on beside that. We would
next cut checkpoints by the CPU time that the ticks have taken since the last, since these machines are several times slower than the limit in bytes assumes. We would
also find out why the views trail for so long after that round has ended.

On one machine of eight cores, at 23.4 million parcels a worker and in one run each (6850d97), acknowledgements stopped for 0.8 s at a kill, 1.1 s in a
rolling restart, 2.8 s at a cold start, and at most 2.2 s with a node killed every 4 s for five minutes. The worst freshness was 0.9, 1.3, 4.8 and 3.0 s.

## A full disk that a DROP did not free

With a disk that another program had filled, snapshots had to leave 2 MiB for the log. Once less was free, even the empty bases that follow a `DROP` were
refused, and nothing else frees a disk. On a busy machine that test failed 12 times in 22. Small bases may now use that room, and it failed once in 28, differently:
the disk stayed entirely full. We take it that the other program had also taken the ballast, but did not prove that.

## A cold start that never ended

A test of a cluster whose memory is full failed once in CI. A node had just returned and owned nothing yet, when all were killed. The other two
then had to load half of the data each, which did not fit, and they waited for ever beside a node with no shards. Shards that don't fit were given
out again only when the members changed. Now that happens whenever some worker owns much less (aabf01b).

## Wrong guesses

We expected the pause to be the reading of the log, from a cold disk. That was a small part.
