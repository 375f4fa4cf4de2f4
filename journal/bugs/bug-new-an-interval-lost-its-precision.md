# An interval lost its precision

**Showed as:** `INTERVAL (3) '1.23456 seconds'` was not rounded.

**Cause:** The parser drops the 3.

**Fix:** It is refused, as the type `INTERVAL (3)` already was.

**Test:** `crates/sql/tests/sql/values.rs`, `the_precision_before_an_intervals_text_is_not_dropped`.
