# Patterns and `CHAR(n)` differed from PostgreSQL with no error

**Showed as:** `substring('abc' FROM 'a|ab|abc')` was `a`, `'a b' ~ 'a\b'` was true, and `'a '::char(3)` differed from
`'a'::char(3)`.

**Cause:** Patterns had the meaning of the `regex` crate, and `CHAR(n)` was `VARCHAR(n)`.

**Fix:** A second search from the same start finds the longest match. `\b` and the other syntax that means something
else are refused. A cast to `CHAR(n)` drops trailing blanks, and a column refuses them: to trim them there would hide a
row from the very text that was inserted. To compare one with a constant that ends in a blank is refused. `asin` of an
infinity has been an error since c57a5c8.

**Test:** `crates/sql/tests/sql/values.rs`, `times_numbers_and_matches_at_their_edges_equal_postgresql`,
`a_pattern_that_postgresql_reads_otherwise_is_refused`, `a_table_takes_no_nul_no_padded_char_and_no_nanoseconds` and
`a_char_does_not_meet_a_parameter_that_ends_in_a_blank`.

**Cost:** A pattern with alternatives or several quantifiers is searched twice for each match. Padded text must be
trimmed before it is loaded into a `CHAR(n)`.

**Later:** The last blanks of a `VARCHAR` column counted when it was compared with a `CHAR(n)`. The binder now follows
which values are a `VARCHAR`, and trims them there (`a_char_equals_a_varchar_column_that_ends_in_a_blank`). Such a
comparison uses no index on the `VARCHAR`, and neither does a column that is cast between `TEXT` and `VARCHAR` or `CHAR`.
[Exact types](bug-new-a-varchar-beside-a-char-keeps-or-loses-blanks.md) have since replaced those casts, and the refusal of constants.
