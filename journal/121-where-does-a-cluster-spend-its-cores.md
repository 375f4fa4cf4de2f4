# Where does a cluster spend its cores?

## The problem

The workers alone were well ahead of the peers, but four nodes on four cores were only level with differential dataflow,
which did 4.5 million updates a second there. All figures here are from a 32-core virtual machine whose other cores were
compiling. One program's rate varied by 30% from run to run, so we trusted shares of a profile more than rates.

    deltrie bench larchmont --nodes 4 --copies 2 --cores 0-3 --load-cores 4-7 --parcels-per-worker 10M --rate max
    perf record -C 0-3 -- sleep 8

| | Million a second | Workers | I/O threads | Idle | Peak bytes a parcel |
| --- | --- | --- | --- | --- | --- |
| fc06521, with `MIMALLOC_PURGE_DELAY=-1` | 5.5, 4.0 | 62%, 57% | 24%, 18% | 13%, 24% | 113, 125 |
| With the changes of 26794b1 and 82589e4, below | 8.0 | 76% | 20% | 3% | 108 |
| With the new heap, and journal 122 (ead04b0) | 8.7 | 72% | 21% | 6% | 68 |

These rates overstate the gain. Run alternately on quieter machines, it is about 15% at full speed (journal 123).

## Waiting

Every stage ends when the slowest worker does, and on virtual cores any of them may be slow for a while. Workers already
merged while they waited, but there was seldom anything to merge: each tick paid eight updates of merging for each new one
before the next began, and a spine needs about three. Two things now keep work in hand (82589e4).

- **The next tick's input is sorted during waits.** It needs only the table's layout. If a key turns hot in between, the
  work is thrown away.
- **Merges are put off.** An update owes five, and an arrangement may owe a quarter of its size before a tick waits for
  it. The peak of memory hardly moves, because a large merge frees more than arrives even at the lower rate.

In process, where only the second applies, four workers were idle for about 28% of the time before and 5% after.

## The page cache

The largest single cost was the kernel copying log records into the page cache: 5.9% of all cores, more than any function
of ours. The log evicts what it has synced, so every write needs fresh pages, and on a virtual machine those fault.
Records of 256 KiB or more are now padded to end on a block and written with `O_DIRECT` (26794b1). The sync is as before.
The padding is zeros at the end of the record's head, under its checksum, so older files read the same. Copying into an
aligned buffer takes about 1% instead.

## What is left

Of the I/O threads' 21%, receiving and copying Arrow's 50 bytes an update is about 5%, first touching memory as the
table grows 3.5%, and the hash that recognises a resent batch 1.7%. No function of the workers' takes more than 8%.

## What failed, and wrong guesses

- We expected cutting batches at every shard's bounds to be worth avoiding, by joining shards that have the same copies.
  With full ticks it was under 1%.
- A lookup crosses several threads on each node, so we expected it to wait for the worker's time slice. Giving workers
  20 ms slices, which lets other threads interrupt them, took the 99th percentile from 8.3 and 7.3 ms to 9.5 and 8.6.
  With `nice 5` as well it was 7.1 and 8.1. Neither was kept.
- A long read shares a core equally with its worker. At 80% of capacity, the benchmark's check under load took the 99th
  percentile of freshness to 2.5 s. Making reads give way was not tried.
