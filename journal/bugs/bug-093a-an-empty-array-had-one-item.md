# '{}' was an array of one text

**Showed as:** `coalesce(array_agg(tag), '{}')` gave `{"{}"}`.

**Cause:** The literal was left to Arrow, which wraps a value in a list.

**Fix:** The binder reads its items, as it does for `ANY`.

**Test:** `crates/sql/tests/sql/answers/binding.txt`, the queries with `array_agg`.

**Cost:** A literal with quoted or nested items is refused there.
