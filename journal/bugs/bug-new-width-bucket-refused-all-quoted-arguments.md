# `width_bucket` refused arguments that were all quoted

**Showed as:** `width_bucket('5', '2', '10', '4')` was refused, where PostgreSQL gives 2.

**Cause:** With nothing to say otherwise, the value and the bounds were taken for text.

**Fix:** They are `DOUBLE PRECISION` then, as in PostgreSQL.

**Test:** `crates/sql/tests/sql/answers/functions.txt`, the query with `width_bucket('5', ...)`.

**Cost:** None.
