# Thousands were loaded as fractions

**Found by:** a model that tested loads from outside.

**Showed as:** `12.000` in a file with semicolons went into a `NUMERIC` as 12, where a `NUMERIC(12, 3)` stopped the load to ask. `""` was NULL for the second, and an error for the first.

**Cause:** The CSV reader asked for the column's Arrow type, and such numbers are held as text.

**Fix:** It asks for the SQL type.

**Test:** `test_a_number_that_is_held_as_text_is_read_as_other_numbers_are` in `tests/loading/test_files.py`.

**Cost:** Such a file now needs `--decimal-mark`.
