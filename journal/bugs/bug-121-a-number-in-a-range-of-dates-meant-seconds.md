# A number in a RANGE of dates meant seconds

**Showed as:** `ORDER BY day RANGE 6 PRECEDING` summed one day.

**Cause:** The number was read as an interval's text.

**Fix:** It is refused, as in PostgreSQL.

**Test:** `crates/sql/tests/sql/binding.rs`, `a_bare_number_is_no_range_of_dates`.
