# Upserts of rows on a slow disk stop the ticks

**Found by:** a model that looked into why `tests/memory/test_spilling.py` sometimes failed on a busy machine.

**Showed as:** A batch of 50,000 upserts into a table larger than memory got `UNAVAILABLE`.

**Cause:** A batch takes effect in one tick, and each upsert reads the chunk that has its old row. One such batch made 10,689 reads, of 355 MiB, which was nearly the whole table. Another read 673 MiB and took 12.1 s, on a disk that other programs were saturating. Ticks are sized by bytes and computing, and a request does not wait for one that is slow but moving.

**Fix:** The [estimate of what a write replaces](bug-new-a-small-batch-retracts-more-than-fits.md) also counts the chunks that it must read, and times a few of those reads. A write that would read for over 3 s is staged, and a tick takes about a second's worth of others. The parts are cut in the order in which rows are stored, since each would otherwise read the whole table again.

At first a part took rows from every shard, and was meant to read for 0.6 s. One then took 3.3 s, and the test failed twice. It now takes neighbouring rows of each worker, for 0.2 s. That [had a cost](bug-new-one-slow-read-made-hundreds-of-parts.md).

To let requests wait for a slow tick would still have stopped every other table. To stage whatever reads much, on any disk, would have made producers take turns on flash too.

**Test:** `test_upserts_of_rows_on_a_slow_disk_do_not_stop_the_ticks` in `tests/memory/test_spilling.py`. It now writes to another table meanwhile. It passed in 165 s with the disk slow throughout, and the disk is now slow for 20 s.

**Cost:** A write of over 16 rows to a table that is partly on disk first asks the workers, and makes up to eight more reads for each. The table's other writers wait while a write is staged.

**Since then:** [Each owner times its own disk](../1070-who-knows-what-a-write-replaces.md), and a write is also staged for a source, and beside a transaction's locks.

**Still open:** A write whose timing is too low is not staged. One such took 11.9 s on a simulated slow disk.
