# What outlives a tick that never commits?

## The problem

Recovery is meant to be discarding: a new generation takes each worker back to the last committed time. [One value was not taken back](bugs/bug-new-views-on-an-emptied-view-kept-rows-twice.md), and views were wrong for good. Nothing listed what a tick can set, so we made the list.

## All that a tick can set

| State | If the tick never commits |
| --- | --- |
| Updates, in every spine | Popped. Probe caches, and what a pass has made so far, are dropped |
| A frontier, and the reach of each backfill | Cut to the start |
| A hot key's start or end | Popped. A table's are read again from its record |
| Hot keys that are forgotten | Stay so. They had ended by a `since`, which is committed |
| Hot keys that a build's sample found | Stay with the build, and are part of its layout, which all workers compare |
| A staged span that the tick closed | Opened again by the plan |
| `since` of a failed view | **Stayed, and was the bug.** It now moves only at a commit |
| `since` of a view that is built | Stays. It is the latest of its own and its inputs', so it is committed if those are |
| `since` of anything else, of a reducer's state, and what readers are refused | Set only at a commit |
| A view that was emptied | Stays empty on the workers that heard, with all that reads it there. To the others those key hashes are lost, and they are built again |
| A view's state, fault, failure and time to retry | Dropped, and decided anew in the first exchange. A view with a fault is emptied. A pause comes from the plan |
| The time at which a view was built | Stays, and may be later than the start. That only keeps an increment from following an older snapshot |
| Whether it keeps pace; when an emptied view might fit; which views are costly; merging that is owed | Stay. They decide when work is done, and never what it gives |
| Queued ticks and plans, rounds, reviews, a reopened tick, events | Dropped with the generation |
| Holds for checkpoints and lagging views; the record of pauses between ticks | Set only at a commit |

So there is one rule: all that can't be taken back is history, and no `since` passes the last committed time. `Shards::has_nothing_after` says that, and the first six rows, and `Worker::enter` asserts it.

## The clamps

| Was | Now |
| --- | --- |
| A span's floor was lowered to its upper time | Asserted |
| A loaded or restored table's `since` was lowered to the start, and so was that of its record of hot keys | It comes from a disk, so it is no assertion: the first exchange fails with the two times |

The other minima and maxima of times in `dataflow` and `node::read` were read, and each combines two bounds that both hold. A lagging view, for one, is committed through the lesser of its frontier and the commit.

## The other option

Entering could have lowered a `since` that was too late. That is right for an empty view, but it is another clamp: it would also hide a `since` that had passed real rows.

## Why the tests missed it

The test of recomputation reached the bad state in 8 seeds of 32, and passed. A wrong row also takes a view on the emptied one, and a merge before that view's next round, and the clamp hid the rest. Now one test draws all its circumstances from the seed (`tests/recomputation/simulation/extremes.rs`), and [here is what it finds](1202-can-the-seeded-tests-find-these-bugs.md).
