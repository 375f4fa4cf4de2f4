# `PREPARE` took `CITEXT` and `CHAR(n)` for `TEXT`

**Found by:** a model that tested transactions and changes of schema from outside.

**Showed as:** A prepared `DELETE` missed rows that differed only in case, or in blanks at the end.

**Cause:** The declared types went through a query's constants and PostgreSQL's numbers, which lose both.

**Fix:** They are kept as they were declared.

**Test:** `tests/test_session_differences.py`.

**Cost:** None.

**Still open:** A domain over `CHAR(n)` is still taken for `TEXT`. There was no time. `tests/known_bugs/test_prepared_domains.py` shows it.
