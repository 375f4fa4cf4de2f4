# Which failures were only a busy machine?

Six tests failed once each at a load of about 250, just after ticks got [a new pace](510-who-waits-for-a-tick.md). We suspected the pace. It explained none that we could trace.

## Small writes outran a very slow view

A view that lags slows its tables' writers, but a reserve let 32 rows a second through each node besides. Batches of 20 rows fit the reserve. Starved, the test's view took
about 32 rows a second, and two nodes gave it 64. So each round was longer than the last. 72e08a1 let as much through.

| Option | |
| --- | --- |
| A slower reserve for all | It would hold up small writes behind any one costly write. Not built. |
| Shrink it after a round that was too long | On paper it acts two rounds late. Not built. |
| **Refill it at an eighth of the view's measured speed,** between 2 and 32 rows a second | Nothing changes until a round has ended, or where a node's writes are 256 a second of the view's speed. |

The lag in the second half of ten minutes, in the unit tests' model, with 200 rows offered a second:

| The view's rows a second | Before, s | After |
| --- | --- | --- |
| 100 | 4.2 | 3.3 |
| 40 | 14 | 3.3 |
| 20 | 377 | 3.3 |
| 10 | 579 | 3.6 |
| 5 | 598 | 598 |

In the last row, what was let in before the speed was known takes the whole run. With four copies of the real test on one shared core, both of the old program failed and both of the new one passed.

The cost: while a view stays behind, a node that wrote little in its last round gets as few as 2 small rows a second from the reserve, once 256 are used.

## A merge was charged for what it had freed

A grouping that spills merges its files. Tasks read them, and are charged as they allocate. The merging thread frees those batches, but that counts only at its next check or wait, and
a merge into another file had no check. So while the readers kept ahead, the charge grew with the bytes merged. The resident size never moved.

Each block that is written now makes a check, which also lets such a merge be cancelled. Six runs of each, side by side, on a node of 320 MiB:

| | Highest charge seen, MiB | Refused |
| --- | --- | --- |
| Before | 47 to 159 | 2 |
| After | 37 to 41 | 0 |

We first blamed the program's own resident pages, and then the number of files that are merged at once.

## A test counted time as work

A takeover was said to go through 27,135 updates, against a limit of 20,000. We guessed at late tails, but they arrive within 0.6 s. The sum included the record of ticks, which is charged 1,005 for each tick. That
made 27 ticks, and nothing for the views. A usual run had 8 to 11. The test now leaves that record out, and allows the rest 10,000.

## The rest

In two tests the logs show nodes that stood still for 3 s and more, so they lost their coordinator, and said so. Both passed at a load of 80. We had no log of a view that outgrew three small disks, and it passed eleven times.
Its cause is unknown.
