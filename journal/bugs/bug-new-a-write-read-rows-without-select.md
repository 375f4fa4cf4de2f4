# A write read rows without `SELECT`

**Found by:** a model that read the code of rights from outside.

**Showed as:** With only `UPDATE`, `SET b = to_jsonb(t.*)::text::int` quoted a whole row in its error. A `NATURAL JOIN` with a second mention of the table confirmed guesses.

**Cause:** Whether a write looks at rows was judged by searching its syntax for identifiers.

**Fix:** The binder notes that any bound expression uses a column of the old row, and a second mention of the table counts as any other relation does. It also notes the write's other privileges, so the search of the syntax is gone. We thought of counting lookups of names, but there are four ways to look one up.

**Test:** `test_a_write_that_looks_at_rows_needs_select` in `tests/security/test_ways_past_rights.py`.

**Cost:** None. As in PostgreSQL, a write that uses only other tables' columns no longer needs `SELECT` on its own.
