# A cancelled CREATE dropped a table that others had written to

**Showed as:** A `CREATE TABLE` that timed out took acknowledged rows with it (100a). A cancelled `CREATE OR REPLACE
VIEW` left no view (100b). Over Flight SQL, a view that outgrew memory was refused and stayed (108a).

**Cause:** The Postgres port undid any `CREATE` whose wait failed, by a `DROP`. Flight SQL undid none.

**Fix:** Both ports share `Gateway::settle_build`. A table or a plain view has succeeded once it is committed. Only the
build of a materialized view or an index is undone.

**Test:** `tests/schemas/test_drops.py`, `test_a_create_table_that_times_out_was_never_seen` and the two after it.
