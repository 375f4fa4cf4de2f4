# A DISTINCT aggregate with an order and a filter failed

**Showed as:** A one-off query gave error 22000.

**Cause:** `FILTER` was applied to the argument and not to the sort key, so the two differed.

**Fix:** It is applied to both.

**Test:** `crates/sql/tests/sql/answers/binding.txt`, the query with `FILTER`.
