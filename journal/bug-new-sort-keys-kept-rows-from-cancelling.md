# Sort keys kept rows from cancelling

**Showed as:** While a count was negative, `SELECT k FROM t ORDER BY v` gave rows that its view did not have.

**Cause:** The query added up the counts of rows that were equal in `k` and `v`, and the view of those equal in `k`.

**Fix:** The total for each row that is shown is shared out among its copies that sort first.

**Test:** `crates/sql/tests/sql/negative.rs`, `rows_cancel_whatever_they_are_sorted_by`. The random tester compares a
view with its query as it is written, with its order.

**Cost:** Two more sorts for such a query, only while it reads a negative count.
