# Where do rows go that don't fit in memory?

Larchmont's table doubles in 42 minutes of its own mix. When memory was full we refused writes and emptied views, and at the next
failure the cluster stopped, because the survivors could not load the lost shards ([bug 054b](bugs/bug-054b-a-recovery-that-did-not-fit-stopped-drop.md)).

## Three places

These were simulated before anything was built, at 3 and 30 billion parcels with three copies. Bytes are for one update.

| | The spine's runs are the files | **Private scratch files** | Evict to the snapshots |
| --- | --- | --- | --- |
| Written | 257; 236 | 162; 232 | 162; 195 |
| Sent | 247; 233 | 184; 206 | 184; 206 |
| Cold runs that a probe meets | 1.4 to 3.1 | 1.4 to 3.1 | 18 |
| Lines, estimated | 4,000, and a new format | 1,400 | 2,500, on top of scratch's |

We chose scratch files. They leave the store, its format and every proof about it alone. Their cost is one more copy on disk of what a node owns.

## How it fits

- **A cold chunk is a chunk.** Its summary was already enough for slicing and for choosing merges, since new owners take snapshots over unread.
  What was missing was letting go of the bytes. A cold chunk now never holds them: `Chunk::loaded` gives another, resident chunk, and reference counts are the pins.
  Reading a cold chunk in any other way is an assertion, so the model test, with nearly everything cold, finds any place that forgets.
- **A move replaces chunks by address,** in whichever run has them when it ends. So there is no state such as "being spilled" for merges,
  pops and cuts to respect, and a merge's output goes to disk while the merge runs.
- **One rule chooses:** the run with the most bytes for each probe of its spine goes first, and comes back last.
- **One file for each move,** of at most 8 MiB of one run. A merge consumes a run in order, so files are freed as it goes, with no holes to punch.

## What we guessed wrong

These runs were of one node of 320 MiB, in a development build on a busy machine, with rows of 66 bytes under a primary key.

- **A fixed share of memory for arrangements.** With 40% of what an empty node leaves, the node weighed 240 MiB with 100 in arrangements, and refused
  inserts after 140 MiB. The program's own pages, the cache, and the replaced chunks that a checkpoint still reads all count. The budget is now whatever the rest of the
  process leaves below 55%, and at least an eighth.
- **No filter on the largest run,** because a key that exists is most likely there. But a load inserts keys that exist nowhere. Each batch of 50,000
  then read the whole run: 19.9 GB were read to load 467 MiB, with the worker waiting 85% of the time. The largest run now has a filter too, until summaries and filters
  take an eighth of memory.
- **Deciding shard by shard whether a takeover stays cold.** Four were opened at once, and each saw room. The node took 175 MiB for a budget of
  100, a scan pinned them, and spilling then freed nothing: peaks were 320 and 339 MiB. Each shard now gets its part of half the room, and the peaks were 208 to 217.

## At the target's size

One worker's share of 30 billion parcels is 234 million. In 1 GiB it was [fresh and right for three minutes](534-what-did-nodes-weigh.md#five-times-its-memory), at c48fa81. That is too
short to meet a merge of the largest runs, or the first rewritten bases, so neither freshness nor the 3x on disk is shown for a long run. With one copy the disk is already
at over twice the live size, so it will probably pass three times. Lookups missed their aim of 10 ms at p99.

## What was not done

Journals [531](531-what-does-a-worker-do-while-it-waits-for-the-disk.md) and [532](532-how-does-a-query-spill.md) went on from here.

A worker does wait for reads. A probe asks for up to 4 MiB at once and a merge reads 2 MiB ahead, both on other threads, but neither gives
way to other work meanwhile. The wait is added to the worker's clock, so ticks shrink and a view that waits much leaves the tick, as if it were computing.
Returning "blocked" through joins and reducers would let merges fill that time.

Sorts and joins of one-off queries don't spill. Chunks of over 2 MiB, which hold one huge row, stay in memory, since a merge needs one of each input at once. So
the mechanisms for shards that don't fit remain, for those alone.
