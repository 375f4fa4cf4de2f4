# A window was emptied near the end of its build

**Showed as:** On a node of 320 MiB with two workers, a window over one partition of 170 MiB "had taken 350 of one worker's 160 MiB", and was emptied. That was one run of nine, beside other tests.

**Cause:** One worker has the whole partition twice, as input and as output, so late in the build it passes three times that worker's part of the table. `worker::shedding` then blamed it at any moment when
the node was short and the view had more in memory than four passes should. That was so whenever spilling fell behind. The rule is older than the beat, but we don't know whether the beat or the pages of cold chunks made it likelier.

**Fix:** While a worker can spill and the shortage is not acute, a view is [blamed only for what can't go to disk](../1072-what-may-a-build-hold.md), and a pass may hold what its buffers allow.

**Test:** `test_a_window_can_be_built_on_one_partition_that_exceeds_memory` in `tests/memory/test_beyond_memory.py`.

**Cost:** A new view that explodes may have a quarter of a worker's memory before it is emptied, and not an eighth.
