# An ingest could not create a table from `float32`

**Showed as:** `adbc_ingest` of a `float32` or `float16` column into a new table was refused, though it could be added to an old one.

**Cause:** The new column was given the type `float4`, which tables lack.

**Fix:** It is a `DOUBLE PRECISION`, which holds every such value exactly.

**Test:** `tests/clients/test_ingest.py`, `test_narrow_floats_make_a_column_of_doubles`.

**Cost:** None.
