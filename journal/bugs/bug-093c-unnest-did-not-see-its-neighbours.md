# unnest had no scope of its own

**Showed as:** It took columns from the query outside (93c), and a subquery in it panicked (93d).

**Cause:** Its argument was bound in whatever scope was innermost.

**Fix:** It is bound among the tables to its left, and a subquery in it is refused.

**Test:** `crates/sql/tests/sql/answers/binding.txt`, the query with `unnest(ARRAY[k, id])`, and
`crates/sql/tests/sql/binding.rs`, `a_subquery_in_unnest_is_refused`.
