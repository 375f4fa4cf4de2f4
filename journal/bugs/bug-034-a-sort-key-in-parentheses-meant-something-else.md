# A sort key in parentheses meant something else

**Showed as:** `ORDER BY (1)` sorted by a constant, and `ORDER BY (n)` by the input's column and not the output's (case 34).

**Cause:** A position or an output's name was not looked for inside parentheses.

**Fix:** It is now, in `ORDER BY`, `GROUP BY` and `DISTINCT ON`.

**Test:** `crates/sql/tests/sql/answers.rs`, `every_clause_is_bound_or_refused_as_in_postgresql`.
