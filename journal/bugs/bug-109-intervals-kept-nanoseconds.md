# An interval kept nanoseconds that nothing shows

**Showed as:** Rows that read alike were distinct, and were not found by their own value.

**Cause:** A duration in nanoseconds was stored as it came.

**Fix:** Since c57a5c8, a fraction of a microsecond is refused.

**Test:** `crates/sql/tests/sql/values.rs`, `a_table_takes_no_nul_no_padded_char_and_no_nanoseconds`.
