# PostgreSQL's spelling of a view was refused

**Found by:** a model that tested dumps from outside. The intervals and the ties were found by the test below.

**Showed as:** A view with `SIMILAR TO`, `LIKE ... ESCAPE` or `INTERVAL '3' MONTH` could be created here, but not from PostgreSQL's dump of it.

**Cause:** PostgreSQL prints them as `~ similar_to_escape(...)`, `~~ like_escape(...)` and `'3 mons'::interval month`.

**Fix:** The binder takes those three for what they stand for. We first suspected our own printer, but some 140 forms all came back whole from a restart, a backup, a dump and pg_dump.

PostgreSQL also prints `FETCH FIRST (1) ROWS WITH TIES`, whose parentheses the parser refuses. The count is parsed as a `LIMIT`, and then put back. That had to wait for a release which stops all nodes, since each must parse a saved definition.

**Test:** `tests/schemas/test_printed_syntax.py`.

**Cost:** None.
