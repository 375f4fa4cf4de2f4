# Views on an emptied view kept rows twice

**Found by:** a model that tested views under memory pressure from outside.

**Showed as:** A view had been emptied, for memory or by a count that overflowed, and then a node was lost. The views made from it kept rows twice, for good and with no error: 35,298 for 20,000.

**Cause:** A failed view gives up its history. It did so in each tick, up to the tick before, which need not be committed, since two are open. The next generation could start earlier than that. The view was then built as of the start, and so were its readers. Later a merge moved its rows up to its `since`, where the readers met them again as changes. `Members::span` saw a floor beyond its upper time, and clamped it.

**Fix:** History is given up only at a commit. A worker asserts on entering a generation that it has nothing of a later tick, and the clamp is an assertion. [What else a tick can set](../1200-what-outlives-a-tick-that-never-commits.md) was gone through too.

**Test:** `views_and_their_changes_are_right_at_every_readable_time_whatever_meets_whatever` in `crates/dataflow/tests/recomputation`. With the old rule, 3 seeds of 40 fail the assertion. [Wrong rows are much rarer](../1202-can-the-seeded-tests-find-these-bugs.md).

**Cost:** None that we expect. A failed view's history goes up to one tick later.
