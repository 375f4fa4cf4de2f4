# A DISTINCT aggregate came out backwards

**Showed as:** Beside an aggregate with the opposite order, it ignored its own.

**Cause:** DataFusion sorted the input once for both, and reversed one of them.

**Fix:** Each ordered aggregate sorts its own values (`sql::session::self_sorting`).

**Test:** `crates/sql/tests/sql/answers/binding.txt`, the query with `AS up` and `AS down`.
