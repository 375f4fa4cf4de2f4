# Equal values were two keys

**Showed as:** An `INTERVAL` primary key held both `'1 day'` and `'24 hours'`, and a transaction saw `0` and `-0` as two keys
(cases 11, 40j).

**Cause:** Storage compares bytes, and these values had several forms.

**Fix:** Every write gives a float its one form, in `kernel::storable`. An interval has no such form, so it can't be in a primary
key. See [181](../181-when-are-two-values-the-same.md).

**Test:** `tests/queries/test_types.py`, `test_equal_values_are_never_two_keys`.

**Cost:** A primary key with an `INTERVAL` is refused.
