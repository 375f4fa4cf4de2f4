# A view that was read after a write broke ties otherwise

**Showed as:** With a materialized view `v` of `SELECT ... ORDER BY b LIMIT 1`, the message `INSERT ...; SELECT * FROM v` gave a row that
`v` held neither before nor after. So did `DISTINCT ON`, `row_number()` and `string_agg`, and a view in the transaction that creates it.

**Cause:** Such a read runs the view's query. A one-off query takes any of the rows that tie, and keeps the order of a sorted
view beneath it. A materialized view goes by the columns that it keeps, and has no order.

**Fix:** The query is bound as the view was, is given the view's rule for ties, and passes on no order (`Binder::compute`).

**Test:** `crates/sql/tests/sql/reads.rs`, `a_view_that_is_computed_breaks_ties_as_the_view_does`. Every view in `answers/` is now also read so.

**Cost:** Such a read sorts by more columns.
