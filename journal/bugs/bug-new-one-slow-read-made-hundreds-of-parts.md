# One slow read cut a write into hundreds of parts

**Found by:** a model that traced why `test_a_table_larger_than_memory_is_looked_up_replaced_joined_and_dropped` had passed its timeout of 300 s on a saturated disk. It had taken 145 s at 8cce3405.

**Showed as:** We made each sync take 150 ms more and each read 3 ms more, but one read in fifty 75 ms more. Three of that test's upserts then took 38 to 44 s, in 33 to 39 parts. The fourth took 235 s, in 387 parts.

**Cause:** [Staged upserts](bug-new-upserts-of-cold-rows-stop-the-ticks.md) were cut once, by a timing of one to eight reads. One hiccup made that ten times too high, and each part costs a tick and its syncs.
df141aca had tripled the number of parts, so it was a regression. With the earlier size, three staged upserts took 26, 29 and 45 s.
That the first failure had this cause is inferred, as its logs are gone. `control::spare_syncs` does nothing at such syncs, and was not tried at slower ones.

**Fix:** The rest of the write is timed again after every eight parts (`LongWrite`). Parts grow at most fourfold at once, and shrink if the disk has slowed.

We did not take the median of the timed reads: on a throttled disk the few slow ones are the cost, and too low an estimate stops every table's writes. Nor do parts grow by how quick their ticks were, as they would grow through rows in memory and then meet those on disk.

**Test:** `test_upserts_are_not_cut_into_hundreds_of_parts_because_the_disk_was_slow_for_a_moment` in `tests/memory/test_spilling.py`. It counted 500 ticks before the fix, and 32 after it.

The first test keeps its timeout of 900 s. It took 68 s before the fix in a release build, and 95 s after it in a debug build, on a busy machine. But on the slowed disk each of its twelve upserts still takes about 40 s.

**Cost:** Up to eight more reads a worker for every eight parts, only in a write that its reads have cut.
