# An ingest made a column that rounded its decimals

**Showed as:** Decimals of 64 or 256 bits lost all places beyond 16. Run-end-encoded integers made a `TEXT` column.

**Cause:** Only plain 128-bit decimals passed on their scale, and runs had no type of their own.

**Fix:** The column has the type of the values under any encoding, and the scale of any decimal.

**Test:** `tests/clients/test_ingest.py`, `test_a_new_column_keeps_every_place_of_its_decimals` and
`test_runs_of_integers_make_a_column_of_integers`.

**Cost:** A value that needs more than 38 digits at that scale is refused.
