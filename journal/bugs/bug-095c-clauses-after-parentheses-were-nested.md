# Clauses after a query in parentheses were applied to its result

**Showed as:** `(SELECT ... LIMIT 3) OFFSET 1` had two rows.

**Cause:** Each pair of parentheses was a query of its own.

**Fix:** The clauses are gathered into one query (`QueryClauses`).

**Test:** `crates/sql/tests/sql/answers/binding.txt`, the queries that start with a parenthesis.
