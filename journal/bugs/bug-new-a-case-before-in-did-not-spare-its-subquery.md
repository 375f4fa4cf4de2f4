# A `CASE` before `IN` did not spare its subquery

**Showed as:** `(CASE WHEN j = 0 THEN NULL ELSE EXISTS (... 6 / j) END) IN (SELECT ...)` failed with a division by zero.
The random tester found it, at seed 700063 with more retractions than usual.

**Cause:** A subquery's guard came from the outermost expression that reads it. A test of another subquery is only a
column there, so the `CASE` in its operand was not seen.

**Fix:** The guard also has the conditions within each such operand (`sql::bind::subquery`).

**Test:** `tests/random_sql/found/a-case-before-in-spares-its-subquery.slt`.
