# pg_dump could not write INSERTs

**Found by:** a model that tested the operator's tools from outside.

**Showed as:** `pg_dump --inserts` failed.

**Cause:** It reads `FROM ONLY t`, which the parser takes for a table called `only`.

**Fix:** No table inherits from another, so the word is left out before parsing. A view still refuses it, since its text is saved, and the last release's nodes must parse that too.

**Test:** `only_before_a_table_means_that_table` in `crates/sql/tests/sql/clauses.rs`, and `test_pg_dump_can_choose_its_tables` in `tests/clients/test_tools.py`.

**Cost:** None.
