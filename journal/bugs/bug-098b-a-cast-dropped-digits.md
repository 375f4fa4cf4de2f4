# A cast of text to `NUMERIC` dropped digits

**Showed as:** A text with 18 places was rounded to 16, even on its way to a column with 18.

**Cause:** `NUMERIC` with no scale has 16 places.

**Fix:** The cast fails if it would drop a digit that is not zero.

**Test:** `crates/sql/tests/sql/values.rs`, `a_cast_of_text_to_numeric_drops_no_digit`.

**Cost:** Such a text needs a cast that names a scale.
