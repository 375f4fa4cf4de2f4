# In some expressions, a `VARCHAR` beside a `CHAR(n)` kept or lost its last blanks wrongly

**Showed as:** With `'a'` in a `CHAR(3)` column `c` and `'a '` in a `VARCHAR` column `v`, the two were different values in
`c UNION v`, `c INTERSECT v`, `greatest(c, v)` and `coalesce(c, v)`, and if the `VARCHAR` came from `VALUES`. In PostgreSQL they
are equal. `CASE`, `nullif`, `IN`, `USING`, arrays, `RETURNING` and `ON CONFLICT` had the like.

**Cause:** All three types of text are one inside. The binder guessed a value's type from how it is printed, knew none for a
constant, and trimmed only in comparisons.

**Fix:** The binder knows each text's type, and trims wherever PostgreSQL converts one to `CHAR` (`sql::bind::character`). A
constant that ends in a blank is now compared with a `CHAR(n)` too, so nothing that a stored view or default may say is refused.
A parameter has the type of text that the client declares, and a `CHAR` loses its blanks as it arrives, for catalog queries too.

**Test:** `crates/sql/tests/sql/answers/blanks.txt`, which PostgreSQL 15 answered. In `values.rs`,
`a_char_does_not_meet_a_parameter_that_ends_in_a_blank` and `a_row_that_is_written_has_the_types_of_text_of_its_table`.
In `tests/queries/test_types.py`, `test_blanks_count_by_the_type_of_text_that_a_parameter_is_declared_to_be`.

**Cost:** `coalesce(c, v)` is shown without its last blanks, as any `CHAR(n)` is. Views that mix or cast the types are planned differently
(protocol 5), and are computed again after an upgrade.
