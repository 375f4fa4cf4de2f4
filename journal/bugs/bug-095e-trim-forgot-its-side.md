# trim with a comma forgot its side

**Showed as:** `trim(TRAILING '00100', '0')` trimmed both ends.

**Cause:** The parser dropped the side.

**Fix:** The dialect parses `trim` itself.

**Test:** `crates/sql/tests/sql/answers/binding.txt`, the query with `trim`.
