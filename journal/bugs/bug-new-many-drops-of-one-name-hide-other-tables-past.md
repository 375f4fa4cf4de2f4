# Many drops of one name hide other tables' past

**Found by:** a model that attacked the fixes of connectors and loads.

**Showed as:** After 101 drops of a name that another schema has too, a session with a temporary table could not read an untouched table `AS OF` an earlier time.

**Cause:** All such drops share one log of 100. Once that overflows, any name may have been dropped.

**Fix:** None yet. There was no time to try one. We kept the fix that caused it, since the bug before was worse.

**Test:** `tests/known_bugs/test_needless_refusals.py`, which is expected to fail.

**Cost:** None yet.
