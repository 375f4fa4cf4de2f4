# `FM` reached past a blank

**Showed as:** `to_char(d, 'YYYY FM MM')` did not pad the month.

**Cause:** `FM` was kept for the next field, however far away.

**Fix:** Any plain text ends it.

**Test:** `crates/sql/tests/sql/values.rs`, `times_numbers_and_matches_at_their_edges_equal_postgresql`.
