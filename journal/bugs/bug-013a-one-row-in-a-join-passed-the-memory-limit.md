# One long row in a join passed the memory limit

**Showed as:** A text of 250 KB that joined to 10,000 rows took a node past its 512 MiB (case 13a).

**Cause:** A step was bounded in rows, so the text was copied 8,192 times at once.

**Fix:** Slices are bounded in bytes too. See [156](../156-how-is-a-step-bounded-when-rows-say-nothing.md).

**Test:** `tests/views/test_costly_views.py`, `test_a_long_text_that_joins_to_many_rows_stays_within_memory`;
`crates/dataflow/tests/work.rs`, `a_long_text_that_joins_to_many_rows_is_repeated_a_few_megabytes_at_a_time`.
