# A window function was compared with a subquery before it was computed

**Showed as:** `lag(x) OVER (...) IN (SELECT ...)` gave wrong answers or an internal error.

**Cause:** Subqueries were joined in below the windows, whatever they used.

**Fix:** Those that need a window's column are joined in above. A series in that place is refused, as in PostgreSQL.

**Test:** `crates/sql/tests/sql/answers/binding.txt`, the queries with `OVER`.
