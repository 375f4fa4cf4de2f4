# A failed ingest left its table

**Showed as:** After a refused row, the empty table stayed, and a second try was told that it exists.

**Cause:** The table was created at the first batch.

**Fix:** The rows are checked against a draft of the table, which
[gets its name once they are saved](bug-new-a-commit-dropped-a-table-before-its-rows-were-saved.md). Dropping it after a
failure was rejected, since that could take others' writes along.

**Test:** `tests/clients/test_ingest.py`, `test_an_ingest_that_is_refused_leaves_no_table`.
