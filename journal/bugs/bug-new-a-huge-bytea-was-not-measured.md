# A huge BYTEA was not measured

**Found by:** a model that tested the core from outside.

**Showed as:** Nodes of 320 MiB accepted rows with a `BYTEA` of 60 MiB, and took 479 to 512 MiB when one was replaced. The same rows as `TEXT` were refused.

**Cause:** A write waits for room for the copies of its longest row, but only columns of text were measured for that. A query that repeats a row by its count sized its batches with the same mistake.

**Fix:** Both use `sql::max_row_bytes`, which counts binary values too.

**Test:** `test_a_row_of_bytes_whose_copies_would_not_fit_is_refused` in `tests/memory/test_large_rows.py`, and `a_long_row_is_repeated_a_few_times_in_each_batch` in `crates/sql/src/session/source.rs`.

**Cost:** A huge `BYTEA` that a small node used to take is now refused, as text is.
