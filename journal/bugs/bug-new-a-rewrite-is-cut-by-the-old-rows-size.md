# A rewrite is cut by the old rows' size

**Found by:** a model that tested the limits and guards from outside.

**Showed as:** Adding a column with a default of 2.5 kB took a node far past `--memory`.

**Cause:** `Copy::write` widens 16 parts at once, each sized by the rows as they were. That was read from the code.

**Fix:** Rows are carried in portions of about 1 MiB, going by how large the last ones turned out. A portion starts at 16 rows, and grows at most sixteenfold. A rewrite within a transaction does the same.

**Test:** `test_a_wide_column_is_added_to_narrow_rows_within_memory` in `tests/memory/test_statement_memory.py`.

**Cost:** A few more small writes at a rewrite's start. An expression that suddenly makes far larger rows can still make one large portion.
