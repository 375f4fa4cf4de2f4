# A view failed on a row that only another view's filter failed on

**Showed as:** A view with `x <> 0 AND 10 / x > 1` failed on zero, if an earlier view had only `10 / x > 1`.

**Cause:** It shared that view's filtered rows, and put off its own guard until after them.

**Fix:** Rows under a filter that can fail are shared only between views with the same filters.

**Test:** `crates/sql/tests/sql/binding.rs`, `a_view_does_not_fail_on_a_row_that_only_an_earlier_view_divides_by`.

**Cost:** Such a view may keep an arrangement of its own.
