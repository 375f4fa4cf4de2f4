# A view went on failing after its bad rows were gone

**Showed as:** A view with `retain` whose count had overflowed still failed 20 s after its table was emptied (case 29).

**Cause:** Each rebuild met the overflow again in the retained history.

**Fix:** A view that fails gives up its history. See [155](../155-what-should-a-long-history-cost.md).

**Test:** `crates/dataflow/tests/work.rs`, `a_view_that_retains_its_history_heals_once_the_rows_that_failed_it_are_retracted`.

**Cost:** Such a view's earlier times can't be read afterwards.
