# `COPY` named the wrong row

**Found by:** a model that tested the tools from outside.

**Showed as:** "row 1 holds oops", of the second row.

**Cause:** The error gave the row's index in its batch.

**Fix:** It counts from the first row of the `COPY`, as its other errors do.

**Test:** `test_copy_names_the_row_of_a_bad_value_as_a_load_does` in `tests/loading/test_files.py`.

**Cost:** None.
