# One odd definition kept a whole dump out

**Found by:** a model that ran PostgreSQL's regression statements.

**Showed as:** After `CREATE INDEX IF NOT EXISTS ON t (a)`, a dump failed its proof, and its restore brought nothing.

**Cause:** That form was printed without the name that the index had got. And one statement that did not create just what it claimed had the whole dump refused.

**Fix:** The name is printed. The form stays accepted, since catalogs may hold it. A statement that does something else is not run, and is named, while the rest is restored, as from a backup.

**Test:** "an index with a condition and no name" in `tests/schemas/test_definitions.py`, and `test_a_statement_that_does_something_else_is_not_run_and_keeps_no_rows_out` in `tests/loading/test_restoring.py`.

**Cost:** The sound parts of a dump that was tampered with are restored.
