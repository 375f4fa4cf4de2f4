# What may a disk claim, and how does it know?

## The problem

An acknowledged tick must survive power loss on every machine and the loss of one. A disk may also be old, damaged, full,
or hold ticks that never committed. None of that may become a wrong answer, and syncing is on the path of every tick.

## Options

The first three were weighed by argument, and only the chosen side was built.

1. **An embedded key-value store, or our own files.** Chunks are already sorted, immutable and in their final layout. A
   log-structured store would compact them again on every backup, and would not say *which* places and times it had lost.
2. **A manifest, or files that describe themselves.** A manifest is a second thing to sync, and one block whose loss costs
   everything. Instead each record names the tick before it and the places that it covers, and a start rebuilds the index
   by hopping from head to head.
3. **One checksum a record, or one a chunk.** With one a chunk, a damaged chunk in the log costs one shard for one tick, and
   loading a shard reads none of the others' bytes. A damaged head costs that tick. The next head is found by a marker that
   is random for each file, so damage in mid-log is never taken for the log's end.
4. **Sync a snapshot once at its end, or write it back as it grows.** Measured below.

## Measurements

Commit d011eef, `cargo run --release -p store --example disk -- FOLDER`, on ext4 in a virtual machine, three runs of each
in turn. "Once" is the same commit with `WRITEBACK_BYTES` raised to 2 TiB. The machine was shared and busy (a load average
near 50 on 32 cores), and the host may cache the disk, so these are no guide to a physical disk's speed.

| While three snapshots of 600 MB are written | Written back each 2 MiB | Once |
| --- | --- | --- |
| A 1 MB tick's append and sync, median | 2.8, 0.9, 0.8 ms | 6.9, 6.8, 2.5 ms |
| The same, worst | 16, 11, 8 ms | 67, 69, 74 ms |
| The snapshots | 1.2, 0.6, 0.5 s | 3.0, 2.8, 1.7 s |

We expected writing back to slow the snapshot, and it was faster. The likely cause, not confirmed, is that it reuses a few
pages of cache where the other touches 600 MB of new ones.

In those six runs, with about 2.2 GB on the disk, opening took 0.13–0.27 s and a full scrub 1.1–1.4 s. Loading one shard
of about 740 MB into fresh memory took 1.0–2.3 s. In three earlier runs (commit 6945111) a scrub took 2.1–2.3 s, an empty
tick 0.46–0.52 ms at the median, and a 1 MB tick 1.5–1.7 ms.

## The choice

A store claims *holdings*: ranges of places and times. Every fault only shrinks them, and `cover` puts a shard together
from the holdings of any nodes.

- A segment belongs to one generation, so ticks that never committed are always at a file's end, and voiding them is a
  truncation. If that fails nothing is lost, since every generation voids them again before the store answers anyone.
- A segment whose write or sync failed is never touched again. The tick is a hole, and the next goes to a new segment.
- Snapshots fall due at twice the live data plus 16 MiB, and a segment is a sixteenth of the store.

The costs: a start does not verify chunks, so a store may claim a chunk that a read or the scrub then finds damaged; no read
ever returns it. Any damage in a snapshot costs that shard's whole snapshot. Each append grows its file, so each sync also
commits the file system's journal.

## What the tests found

A property test runs histories of ticks, generations, snapshots, failed calls, crashes, rollbacks and flipped bits against
a map. Its first 100 cases passed, and we guessed wrongly that this was enough. More cases found three faults, none of them
a wrong answer, and each was mended in the store:

1. A sound snapshot was deleted in favour of a later one whose damage nobody had seen. The later one is now verified first (0c23c14).
2. Damage that had been found was claimed again after a restart. An empty `.suspect` file now makes the next start verify
   that file, and the scrub reads whole files, since places that were given up can come back (d36a167).
3. A failure to write that mark was swallowed (d36a167).

After that, 120,000 histories passed (six runs with `PROPTEST_CASES=10000`, on a memory file system). Of five planted bugs,
the tests caught four: void ticks kept, checksums ignored, a failed sync ignored, a directory not synced. The fifth, a read
that skips a tick whose head was damaged while the store was open, got a test of its own (d011eef). These tests tear and
edit files; they don't cut power.
