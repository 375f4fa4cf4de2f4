# Text with a NUL was stored

**Showed as:** A Flight batch or a parameter could store text that PostgreSQL clients cut short.

**Cause:** Nothing looked for it.

**Fix:** A row that is added with one is refused, with 22021 as in PostgreSQL. One that is there can still be removed.

**Test:** `crates/sql/tests/sql/values.rs`, `a_table_takes_no_nul_no_padded_char_and_no_nanoseconds`.

**Cost:** One pass over the text of each write.
