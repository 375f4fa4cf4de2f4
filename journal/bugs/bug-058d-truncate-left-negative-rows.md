# A truncated table swallowed a later insert

**Showed as:** After `TRUNCATE`, a row was inserted, acknowledged and never seen.

**Cause:** `TRUNCATE` was a `DELETE`, which passes over negative rows.

**Fix:** It also cancels them.

**Test:** `crates/sql/tests/sql/negative.rs`, `truncate_cancels_negative_rows_too`.

**Cost:** A second scan.
