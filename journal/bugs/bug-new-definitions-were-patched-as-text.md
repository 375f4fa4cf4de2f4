# Backups did not restore, or meant something else, since definitions were patched as text

**Found by:** a model that tested backups from outside, a model that read the code for rules that are written twice, and the random histories of `tests/random_ddl`.

**Showed as:** A backup succeeded and could not be restored, if a domain, an expiry or `nextval(('s'::text)::regclass)` named something on a search path, a view had `x::stage AS stage)`, or a first column was called `top`. Other restores gave a view that read another column under `TUMBLE`, a `WITH` query for a table, or a `NATURAL JOIN` on a new column.

**Cause:** The printer looked for names by their neighbouring tokens, so each form that it did not know was left or spoiled. It asked whether a view's meaning had changed for one input at a time.

**Fix:** The binder records each name with its place and its form (`bind/resolve.rs`). The printer writes the present name in those places and no others. What can't be bound, such as a `NOT VALID` check, is surveyed by the same resolver. A view's meaning is compared with all its inputs as they are now. `TUMBLE` takes a schema and a subquery, so that there is something to print. A column that was added later says so, for its producers' sake.

Printing whole statements from bound trees, as PostgreSQL does, was weighed on paper. Our bound tree has already lost its syntax, and every stored catalog has texts. The parser's own printer was in use for `pg_get_viewdef`, and the random histories showed that it drops a quote from `"a""""b"`. Its layout is now used only if it parses to the same tree.

**Test:** `test_a_restart_and_every_copy_keep_the_meaning_of` in `tests/schemas/test_definitions.py`, and `test_a_producer_can_still_leave_out_an_added_column_after_a_restore`.

Of the first 120 random histories, 92 fail at a4d8d79.

**Cost:** Printing a table parses its expressions; that was not measured. A dump with `ADDED LATER` can't be loaded by the last release. `TUMBLE` takes a schema or a subquery only from the cluster's second version.
