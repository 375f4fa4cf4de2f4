# `CREATE TABLE AS` had no time limit

**Found by:** a model that tested the guards from outside, as a user with few rights.

**Showed as:** Its query ran past `--max-query-seconds`.

**Cause:** A change to the catalog has no such limit, for the sake of builds.

**Fix:** It has the limit of the `INSERT` that it is.

**Test:** `tests/security/test_statement_limits.py`.

**Cost:** one that takes longer than that limit now fails, for administrators too.
