# `COPY` ignored its quote outside CSV

**Showed as:** `COPY t FROM STDIN (QUOTE '"')`, with `FORMAT csv` forgotten, stored the quotes as data. With
`FORMAT csv, NULL '"'`, `COPY TO` wrote a quote that was never closed. PostgreSQL refuses both.

**Cause:** `QUOTE` and `ESCAPE` were not checked against the other options.

**Fix:** Both are refused outside CSV, and so is a text for NULL that has the quote in it.

**Test:** `tests/clients/test_postgres.py`, `test_copy_refuses_a_quote_that_it_could_not_honour`.

**Cost:** None.
