# A read was refused when its view was computed again

**Showed as:** Seed 1449173 of the whole-node simulation, with `SIMULATION_COMMITS` and `SIMULATION_UNSAVED`. The last node of an old build
finished draining, so every view was computed again, and a read that was under way failed with "totals was built again while it was
being read". Real nodes of two builds, with a hot key in a view, refused 8 reads of 23,117 in 24 drains and joins, and with the fix none of 22,738. No answer was wrong.

**Cause:** Owners' rows can be put together only if all lay the hot keys out alike, and a view that is computed again chooses its own. The
read gave up at the first difference, even if it had given no row, or if the only difference was when a spell had begun. It also passed the first owner's
rows on at once, after which it could not start over.

**Fix:** The start of a spell that began before the times that are read no longer counts. A read that meets a real difference starts over,
unless it has given a row. A view's first rows are held back until the answer is whole, or has 512 KiB, or for 100 ms if no new generation has begun.
A longer answer whose keys are then spread differently [still ends in that error](bug-new-an-upgrade-can-cut-a-long-answer-short.md).

**Test:** `seeds_that_once_failed_pass` in `crates/simulation/tests/seeds.rs`; the tests in `crates/node/src/read/gather.rs`;
`a_reader_can_put_together_rows_from_before_and_after_a_rebuild_that_spreads_the_same_key` in `crates/dataflow/tests/rebuilds.rs`.

**Cost:** A slow scan of a view or an index gives its first rows up to 100 ms later, which a query with a `LIMIT` may notice. The rows that are held don't count as memory for queries. The change
to `dataflow` gives the build a new evaluator. At first, holding rows back also let [an outage count against an idle cursor](bug-new-an-outage-counts-against-an-idle-cursor.md), which is fixed.
