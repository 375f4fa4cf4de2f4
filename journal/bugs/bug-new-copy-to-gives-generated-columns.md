# COPY TO gives generated columns, which COPY FROM does not take

**Found by:** the random histories of `tests/random_ddl`.

**Showed as:** The pg_dump of a table with only generated columns did not restore: "extra data after last expected column". For any other table pg_dump names the columns.

**Cause:** `COPY t TO` is parsed as `SELECT * FROM t`, before there is a catalog.

**Fix:** None yet. We first let `COPY FROM` read empty lines as rows without columns. That is needed too, but the lines were not empty, so it was taken out.

**Test:** `tests/known_bugs/test_copy_of_generated_columns.py`, which is expected to fail.

**Cost:** None.
