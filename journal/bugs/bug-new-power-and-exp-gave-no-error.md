# power and exp gave no error outside their ranges

**Showed as:** `power('-Infinity', 0.5)` gave a value, and `exp` gave 0 on underflow
([193](../193-what-did-independent-searches-find.md)).

**Cause:** The checks of their arguments and results missed those cases.

**Fix:** Both are errors, as in PostgreSQL.

**Test:** `tests/queries/test_random_sql.py`, `test_what_was_found_stays_fixed`. Its cases are `an-infinity-may-be-outside-a-domain.slt`
and `exp-may-underflow.slt`.
