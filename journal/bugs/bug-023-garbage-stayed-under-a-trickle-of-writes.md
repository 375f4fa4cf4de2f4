# Garbage stayed for as long as writes trickled in

**Showed as:** With 30 small rows written a second, 94 MiB stayed stored for 0.9 MiB of live rows (cases 23a, 23b).

**Cause:** Garbage was counted in rows and not bytes, retractions that came early were exempt, and the last resort needed input to
stop.

**Fix:** A chunk records the bytes that its retractions take, insertions are expected to cancel old retractions, and old batches
also merge on a slow timer. See [190](../190-how-does-compaction-catch-up-under-a-stream.md).

**Test:** `tests/disks/test_state.py`, `test_garbage_goes_although_a_trickle_of_writes_never_stops`;
`crates/trace/tests/model/garbage.rs`, `retractions_that_came_early_go_with_their_insertions`.

**Cost:** A chunk's header has changed. The timer takes about a thousandth of a core for each spine that is written to.
