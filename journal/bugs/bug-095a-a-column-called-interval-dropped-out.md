# A column called interval dropped out of a sum

**Showed as:** `ran + interval + grace` was `ran + grace`. In the same way `SELECT text "Body"` was the constant
`'Body'`.

**Cause:** The parser takes any operand after `INTERVAL`, and a quoted name after any type's name, for a literal.

**Fix:** The dialect reads the word as a column in both places.

**Test:** `crates/sql/tests/sql/answers/binding.txt`, the queries with `AS interval` and `AS text`.
