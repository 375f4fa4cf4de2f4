# Closing a cursor that did not exist succeeded

**Showed as:** PostgreSQL gives an error there ([193](../193-what-did-independent-searches-find.md)).

**Cause:** The name was not checked.

**Fix:** It is, for prepared statements too.

**Test:** `tests/clients/test_postgres.py`, `test_a_cursor_or_a_statement_that_does_not_exist_cannot_be_freed`.
