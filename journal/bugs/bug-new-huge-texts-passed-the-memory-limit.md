# Huge texts passed the memory limit

**Showed as:** A row of 9 MB that came and went twelve times within `retain` took a node of 512 MiB to 779. One that met 24 rows
in a join took it to 785.

**Cause:** A window of a merge or a read held all of a row's updates, each with a copy of its text.

**Fix:** A window may end within a row, between two times, and batches of huge rows are merged two at a time. See
[156](../156-how-is-a-step-bounded-when-rows-say-nothing.md) and [158](../158-how-is-one-rows-history-read.md).

**Test:** `tests/memory/test_huge_rows.py`, `test_a_huge_row_that_comes_and_goes_can_be_read_at_each_retained_time`;
`tests/views/test_costly_views.py`, `test_many_copies_of_a_huge_text_are_added_up_within_memory`.
