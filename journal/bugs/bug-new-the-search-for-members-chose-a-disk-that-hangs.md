# The search for members chose a disk that hangs

**Showed as:** In the coordinator's simulation, links among 4 to 8 nodes were cut at random, and one disk hung. In 751 runs the other nodes
could have gone on. In 28 of those, no tick committed in 300 s. Beside a disk that was only slow, a node that was cut off was let in and
evicted every 10 s.

**Cause:** [The search](bug-new-the-search-after-many-cuts-missed-nodes-that-could-serve.md) took every former holder that was not cut off,
also one whose disk hung. While a shard had no copy marked whole, former holders were called back with no regard to cuts that were known.

**Fix:** The nodes that are well are searched first, and are taken if they had every shard at the last commit. The search also runs before
a node that is banned or unwell is called back, and when a generation with such a member is given up. All 751 runs went on, within 15 s.

**Test:** `crates/control/src/simulation/tests/cuts.rs`, `the_search_after_many_cuts_does_without_a_disk_that_hangs` and the two after it.

**Cost:** A new coordinator could not tell who had what, so it tried each set in turn. That is [mended since](bug-new-a-new-coordinator-starts-the-search-for-members-afresh.md).
A disk that [hung while it seemed to be needed](bug-new-a-hung-disk-that-seemed-needed-stopped-writes.md) was a bug of its own.
