# A date with four fields was accepted

**Showed as:** `2024-01-02-05` was read as a date, and `2024-01-02-10:30` as midnight in a zone behind Greenwich. PostgreSQL refuses both.

**Cause:** Whatever had a sign and followed the day was taken for an offset.

**Fix:** The date's own separator may not follow its third field. An offset after a blank is read as before.

**Test:** `crates/sql/tests/sql/writes.rs`, `a_date_with_a_fourth_field_is_refused`.

**Cost:** In a view that casts such a text, its row is now an error. A view or a default with such a literal must be written anew.
