# A view of one row was taken for hot, and ran out of memory

**Showed as:** After a restart, a join copied 1.5 million rows to each part of that view's key (case 25c).

**Cause:** A view was taken to be hot in each key that was hot in its input.

**Fix:** The rows of the input's hot keys are sampled too, and only keys whose rows get through are spread. See
[162](../162-when-is-a-key-too-large-to-spread.md).

**Test:** `crates/dataflow/tests/rebuilds.rs`, `a_rebuilt_view_spreads_its_inputs_hot_key_only_if_it_keeps_the_rows`.
