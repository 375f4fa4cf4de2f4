# COPY TO gives generated columns, which COPY FROM does not take

**Found by:** the random histories of `tests/random_ddl`.

**Showed as:** The pg_dump of a table with only generated columns did not restore: "extra data after last expected column". For any other table pg_dump names the columns.

**Cause:** `COPY t TO` is parsed as `SELECT * FROM t`, before there is a catalog.

**Fix:** The parser marks that `*`, and the binder leaves generated columns out of it. `COPY FROM` reads an empty line as a row without columns. Our first try had only that second half, but the lines were not empty.

**Test:** `test_copy_of_a_whole_table_leaves_out_its_generated_columns` in `tests/schemas/test_sequences.py`.

**Cost:** A program that wants those columns must name them.
