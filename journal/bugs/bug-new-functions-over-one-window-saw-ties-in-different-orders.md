# Functions over one window saw tied rows in different orders

**Showed as:** Over one `WINDOW` whose order has ties, `row_number()` differed from a running `count(*)`, and `lag(a)` and `lag(b)` came from
different rows.

**Cause:** Each function sorted the rows anew, and the sort is not stable.

**Fix:** If several functions depend on ties and their windows sort alike, the rows are numbered once, and all break ties by that number
(`sql::bind::window`).

**Test:** `crates/sql/tests/sql/reads.rs`, `functions_over_one_window_see_tied_rows_in_one_order`.

**Cost:** Such a query sorts once more, unless the first of those functions is `row_number()`.
