# `COPY` took the last of two options

**Showed as:** `COPY t FROM STDIN (FORMAT csv, FORMAT text)` was accepted, and so was `(HEADER, HEADER false)`. With such options,
quotes or a header are stored as data, or a row is dropped as a header. PostgreSQL refuses them.

**Cause:** Each option overwrote the one before.

**Fix:** An option that is given twice is refused.

**Test:** `tests/clients/test_postgres.py`, `test_copy_refuses_an_option_that_is_given_twice`.

**Cost:** None.
