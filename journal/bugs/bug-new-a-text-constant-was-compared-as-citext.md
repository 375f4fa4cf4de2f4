# A TEXT constant was compared as a CITEXT

**Found by:** a model that compared answers with PostgreSQL's.

**Showed as:** `email = lower('ADA@EXAMPLE.COM')` found 'Ada@Example.com'. A `TEXT` column with the same value did not, and nor does PostgreSQL.

**Cause:** A constant takes the other side's type if it can be converted there and back, so that keys can be looked up. For `CITEXT` that changes what is equal.

**Fix:** From the second version, the `CITEXT` side becomes a `TEXT`. A literal with no type is still a `CITEXT`.

**Test:** `test_a_citext_meets_a_text_constant_as_it_does_a_text_column` in `tests/test_expressions.py`.

**Cost:** Such a comparison is no lookup. An upgrade rebuilds the views that have one.
