# Padded text did not load into a `CHAR(n)`

**Showed as:** The rows of two real applications were refused, since PostgreSQL pads a `CHAR(n)` in all that it writes, dumps too.

**Cause:** [An earlier fix](bug-058e-patterns-and-char-differed-silently.md) refused such text, as trimming it would have hidden a row from the very text that was inserted.
Comparisons have since come to trim the other side, as PostgreSQL's do, so that reason was gone.

**Fix:** `INSERT`, `UPDATE`, `COPY` and files drop the blanks. A producer's batch is still refused, as nothing in one is ever changed.

**Test:** `tests/queries/test_real_views.py`, `test_a_char_column_takes_padded_text`.

**Cost:** Such a column is copied once more in a `COPY`.
