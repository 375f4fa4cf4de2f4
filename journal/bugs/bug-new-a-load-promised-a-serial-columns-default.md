# A load promised a `SERIAL` column's default

**Found by:** a model that tested the operator's tools.

**Showed as:** `deltrie load` said that a missing `SERIAL` column gets its default, and then failed with "the batch lacks column".

**Cause:** A load has no session to draw from a sequence. Its batches must also be the same in every run, which drawn numbers would not be.

**Fix:** It is refused before its first row, and says what to do. The manual says so too.

**Test:** `test_a_file_that_lacks_a_serial_column_is_told_what_to_do` in `tests/writes/test_load_times.py`.

**Cost:** None. Such a file still needs `COPY`.
