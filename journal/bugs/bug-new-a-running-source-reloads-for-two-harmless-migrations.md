# A running source reloads for two harmless migrations

**Found by:** a model that attacked the fixes of connectors and loads.

**Showed as:** It took a new snapshot after a partitioned index was dropped and a column added, and after one enum's label was renamed and another's added.

**Cause:** [The upstream's statistics](bug-new-some-changes-upstream-leave-no-trace.md) count changes to a whole catalog, and not those of one table.

**Fix:** None yet. There was no time to try one. We kept the fix that caused it, since the bug before was worse.

**Test:** `tests/known_bugs/test_needless_reloads.py`, which is expected to fail.

**Cost:** None yet.
