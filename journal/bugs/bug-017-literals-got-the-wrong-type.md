# Literals got the wrong type, or lost digits

**Showed as:** `7 / NULLIF(2, 0.0)` truncated, and `6.62607015e-34` lost four digits, on `INSERT` too (cases 17, 40i).

**Cause:** `NULLIF` and lists did not resolve their types as PostgreSQL does. A literal was rounded to 38 places before anything
knew that a float was wanted.

**Fix:** Types are resolved as in PostgreSQL. A long number is exact, or stays text until its context decides. See
[181](../181-when-are-two-values-the-same.md).

**Test:** `tests/queries/test_types.py`, `test_types_are_resolved_as_postgresql_resolves_them` and
`test_a_number_that_no_decimal_holds_is_stored_with_all_the_digits_that_fit_or_refused`.
