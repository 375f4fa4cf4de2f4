# A TEXT constant was compared as a CITEXT

**Found by:** a model that compared answers with PostgreSQL's.

**Showed as:** `email = lower('ADA@EXAMPLE.COM')` found 'Ada@Example.com'. A `TEXT` column with the same value did not, and nor does PostgreSQL.

**Cause:** A constant takes the other side's type if it can be converted there and back, so that keys can be looked up. For `CITEXT` that changes what is equal.

**Fix:** Open. We cast the `CITEXT` side to text from the cluster's second version on, and undid that. A model that tested the fix from outside showed that an upgrade then gave stored
`expires_at`, `CHECK` and generated expressions another meaning, so that rows expired which had been on hold. A table must keep the rules that it was defined under before this can be tried again.

**Test:** `tests/known_bugs/test_citext.py`, which is expected to fail.

**Cost:** None yet.
