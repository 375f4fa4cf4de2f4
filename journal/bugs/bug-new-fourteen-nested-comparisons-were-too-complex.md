# Fourteen nested comparisons were refused as too complex

**Showed as:** A `WHERE` of the form `a OR (b AND (c OR ...))` was refused.

**Cause:** `AND` and `OR` were compiled to a `CASE` that had each operand twice.

**Fix:** Expressions are compiled with each operand once. See [185](../185-what-may-one-statement-take.md).

**Test:** `crates/sql/tests/sql/limits.rs`, `conditions_nested_by_turns_are_answered_and_spare_the_rows_that_would_fail`.
