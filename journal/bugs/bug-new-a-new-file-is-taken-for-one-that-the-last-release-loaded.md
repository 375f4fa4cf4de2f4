# A new file is taken for one that the last release loaded

**Found by:** a model that attacked the fixes of connectors and loads.

**Showed as:** A file whose rows differed from the table's only in a JSON column needed a `--label`.

**Cause:** The search for its first rows leaves out JSON, arrays, stored-only types and NULLs.

**Fix:** None yet. There was no time to try one. We kept the fix that caused it, since the bug before was worse.

**Test:** `tests/known_bugs/test_needless_refusals.py`, which is expected to fail.

**Cost:** None yet.
