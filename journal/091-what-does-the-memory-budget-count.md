# What does the memory budget count, and what happens when it is spent?

## The problem

`--memory` must bound the whole process. The first rule (until ab414b3) looked at resident memory ten times a second, and
refused inserts when it was high. It failed both ways. A node with 384 MiB peaked at 386. And a node with 512 MiB and
under 10 MB of live rows refused writes for 30 s, because of memory that the allocator was keeping.

## What is counted

The design said to charge every chunk and buffer to a budget. We did not build that. A ledger misses what libraries
and the allocator hold, and that was all of the second failure. The budget is the resident size, as the system reports
it, read at most every 2 ms. [The heap](090-which-allocator.md) gives freed memory back on demand, which is what makes
that reading mean something. Each kind of growth stops at [its own mark](../docs/memory.md).

The cost is that the reading doesn't say who is to blame. For views that is worked out from the sizes of their spines
and piles. Queries have DataFusion's pool, which also asks the reading.

## Slowing before refusing

A full node can't tell a storm that will cancel from rows that will stay, since nothing cancels until `since` has passed
it. So it waits and sees. Each vote carries the room that its node has left, and every node fills its next tick to a
twelfth of the least. With no room, writes wait until what was written has had its chance to cancel, or for 12 s. Only
then are they refused. The small storm in `tests/disks/test_state.py` gets no refusal.

## What failed on the way

These were found by the tests in `tests/memory/test_limits.py` and `tests/failures/test_failures.py`, and are fixed in ac3f0bf and 91b7a8b.

- **Merging harder took a node to 429 of its 384 MiB.** A merge frees its inputs as it goes, unless a reader has them.
  A `count(*)` met the merge that follows a quiet spell, the table was there twice, and the read then waited for memory
  that it held itself. Past 75%, a large merge now waits behind any reader of its inputs. We considered scans that take a
  fresh picture every few megabytes instead. They would have been cut short by every planned move, and would not have
  covered views that are being built.
- **A view that had outgrown its node failed again after its rows were deleted**, and then stayed down for five minutes.
  It was rebuilt with three seconds of history, in which the rows were still there. A failed view now gives up its history.
- **Six greedy queries reached 380 of 384 MiB** in one run, and 328 in three others. Our reading is that DataFusion's hash
  tables double first and report afterwards. A reservation now grows only if its next doubling fits too. The two runs
  since peaked at 303 and 323.

## What is left

A read that waits for memory, and one batch or one row's output that is larger than the margin between the marks, are
bounded by the marks' spacing and not by proof. Under about 300 MiB that margin is too thin: an empty node has 60 MiB resident.
