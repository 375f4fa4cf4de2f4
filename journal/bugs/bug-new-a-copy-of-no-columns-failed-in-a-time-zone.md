# A `COPY` of no columns failed in a time zone

**Found by:** the seeded tester of definitions.

**Showed as:** pg_dump's output did not restore if a table had only generated columns, and a zone of its own.

**Cause:** Rows that are read in a zone are put together again from their columns, and with none their number was lost.

**Fix:** Such rows are left as they are.

**Test:** "only generated columns" in `tests/schemas/test_definitions.py`.

**Cost:** None.
