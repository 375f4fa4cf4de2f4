# A rewrite is cut by the old rows' size

**Found by:** a model that tested the limits and guards from outside.

**Showed as:** Adding a column with a default of 2.5 kB took a node far past `--memory`.

**Cause:** `Copy::write` widens 16 parts at once, each sized by the rows as they were. That was read from the code.

**Fix:** None yet. There was no time to try one.

**Test:** `test_a_wide_column_is_added_to_narrow_rows_within_memory` in `tests/known_bugs/test_memory.py`, which is expected to fail.

**Cost:** None yet.
