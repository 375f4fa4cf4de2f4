# An index that fell behind failed the reads of its table

**Found by:** a model that tested views from outside.

**Showed as:** An index with a costly key was emptied for falling behind a producer. A read that would have used it failed with 55000, and said that the table couldn't keep up.

**Cause:** A read falls back to the table if its index is gone, lacks the time or has outgrown memory. Falling behind came later, and was not added to that list.

**Fix:** It falls back whatever the index was emptied for.

**Test:** `a_table_answers_in_place_of_an_index_that_has_been_emptied_for_any_reason` in `crates/node/src/read/gather.rs`.

**Cost:** None.
