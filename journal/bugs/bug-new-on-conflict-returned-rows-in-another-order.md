# `ON CONFLICT` returned rows in another order

**Showed as:** `INSERT ... VALUES ... ON CONFLICT ... RETURNING` gave the right rows, but not in the order of the list. PostgreSQL keeps that
order, though it does not promise to, and programs that write in bulk pair the answers with their own objects by position.

**Cause:** The rows are grouped by key and joined with the table, and nothing sorted them back.

**Fix:** With `RETURNING`, rows that have no order are numbered first, and sorted by that last. A list of values is numbered as it is written.
Other rows are numbered by a window, which goes by their values if a correlated subquery in `DO UPDATE` copies it.

**Test:** `crates/sql/tests/sql/writes.rs`, `on_conflict_returns_rows_in_the_order_that_they_were_given`.

**Cost:** One more sort in such a statement.
