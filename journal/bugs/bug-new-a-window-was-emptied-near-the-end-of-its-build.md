# A window was emptied near the end of its build

**Showed as:** On a node of 320 MiB with two workers, a window over one partition of 170 MiB "had taken 350 of one worker's 160 MiB", and was emptied. That was one run of nine, beside other tests.

**Cause:** Read from the code, and not confirmed. One worker has the whole partition twice, as input and as output, so late in the build it passes three times that worker's part of the table. `worker::shedding` then blames it at any moment when
the node is short and the view has more in memory than four passes should. That is so whenever spilling falls behind. The rule is older than the beat, but we don't know whether the beat or the pages of cold chunks made it likelier.

**Fix:** None yet. While a worker can spill and the shortage is not acute, a build should wait for the disk, and be blamed only for what can't go there.

**Test:** `test_a_window_can_be_built_on_one_partition_that_exceeds_memory` in `tests/memory/test_beyond_memory.py`, which excuses this symptom alone.

**Cost:** The `CREATE` fails with SQLSTATE 53200. Nothing is lost.
