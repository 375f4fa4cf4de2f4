# A key with a subquery before IN was an internal error

**Showed as:** `SELECT (SELECT ...) IN (SELECT ...) ... GROUP BY 1` gave XX000.

**Cause:** Only the outer subquery moved below the groups.

**Fix:** A subquery knows the tests that it is an operand of, and moves with them.

**Test:** `crates/sql/tests/sql/answers/binding.txt`, the queries that start with `(SELECT min`.
