# A portal saw changes that came after its `Bind`

**Showed as:** In a transaction, a query was bound to a named portal, the table was changed, and the portal was then
executed. It gave the changed rows, where PostgreSQL gives those from before. asyncpg opens its cursors so, and a program that
opened one, emptied the table and copied what it fetched to another lost all the rows.

**Cause:** A portal's query started at its first `Execute`.

**Fix:** Before a connection changes anything, it opens each named portal of a query that has not started, as `DECLARE` does.

**Test:** `tests/clients/test_postgres.py`, `test_a_portal_does_not_see_changes_that_follow_its_bind`.

**Cost:** If such a query is refused, the change gets the error. What others commit between the `Bind` and the
opening can still be seen, unless the transaction already reads at one time.
