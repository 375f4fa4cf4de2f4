# A query differed from its view while a count was negative

**Showed as:** With a row and the retraction of another, `SELECT depot FROM t` gave a row that its view did not have
(case 58c). A sum changed when a `LEFT JOIN`, `IN` or a window stood beside it (case 122).

**Cause:** A view adds up counts after it drops columns. A query passed over negative rows as it read them.

**Fix:** A query first asks whether it will read a negative row (`sql::session::negative`). If so, it carries counts as
a view does, and adds them up where the view would. Where it cannot, the row is an error. As in a view, an aggregate
that nothing uses is dropped first.

**Test:** `crates/sql/tests/sql/negative.rs`, `a_query_equals_its_view_while_counts_are_negative`. The random tester
now compares each view with its own query while a count is negative.

**Cost:** One more scan, of counts and filtered columns, for each use of a table without a primary key or of a view that
can pass on its negative counts. Even a `LIMIT` waits for it. Counts, sums, `DISTINCT` and reads of whole rows need
none. While a count is negative, a query holds its distinct rows in memory, and [some are
refused](../../docs/sql.md#negative-counts).

**Later:** `SELECT k FROM t ORDER BY v` added up only the counts of rows that were equal in `v` too. Now the total for each
row that is shown is shared out among its copies that sort first (`rows_cancel_whatever_they_are_sorted_by`). That takes
two more sorts, only while the query reads a negative count.

A sort key that is not shown also kept rows from cancelling in a `LIMIT` or a ranking below it, and beside another
extreme. While a count is negative, such a query is now refused (`a_query_equals_its_view_while_counts_are_negative`).
