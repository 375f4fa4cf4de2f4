# A trailing view was computed from an input that had failed

**Showed as:** One write made a view trail and a reducer under it fail. The view was then read with the reducer's
earlier rows.

**Cause:** A fault in a tick's last stage is in no note yet, so the other workers took the reducer to be whole.

**Fix:** c57a5c8 had mended it. Before a background round starts, each worker checks that it has all of the round's
inputs (`Members::follow_inputs`), and otherwise gives the round up for all. A view that awaits no other round has left
the tick in a later stage than its inputs, whose note tells of their faults.

**Test:** `crates/dataflow/tests/limits.rs`,
`a_trailing_view_is_never_computed_from_an_input_that_has_failed_on_some_worker`. It fails a view on each worker after
each step.
