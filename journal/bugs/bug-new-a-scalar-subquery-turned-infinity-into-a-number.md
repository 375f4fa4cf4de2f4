# A scalar subquery turned infinity into the largest float

**Showed as:** The random tester found the wrong value ([193](../193-what-did-independent-searches-find.md)).

**Cause:** Its one value was picked by DataFusion's `min`, which is never above the largest finite float.

**Fix:** Floats pass through that as ordinals.

**Test:** `tests/queries/test_random_sql.py`, `test_what_was_found_stays_fixed`. Its case is `a-subquery-may-give-infinity.slt`.
