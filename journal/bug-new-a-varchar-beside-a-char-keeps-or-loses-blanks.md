# In some expressions, a `VARCHAR` beside a `CHAR(n)` keeps or loses its last blanks wrongly

**Shows as:** With `'a'` in a `CHAR(3)` column `c` and `'a '` in a `VARCHAR` column `v`, the two are different values in
`c UNION v`, `c INTERSECT v`, `greatest(c, v)` and `coalesce(c, v)`, and if the `VARCHAR` comes from `VALUES`. In PostgreSQL they
are equal.

**Cause:** All three types are one inside, and the binder follows which values are which (`sql::bind::character`). It
[trims](bug-058e-patterns-and-char-differed-silently.md) a `VARCHAR` in a comparison, but not where PostgreSQL converts one to
a common type. It loses the type in `VALUES`.

**Fixed in part:** That trimming had also made `c = nullif(v, 'b')` true. Such a `nullif` is now a `TEXT`, as in PostgreSQL
(`a_char_equals_a_varchar_column_that_ends_in_a_blank`).

**Left open:** A fix must trim, or refuse, wherever the two types meet. None has been tried. Until then, cast both sides to
`TEXT`, and use `rtrim` if last blanks should not count.

**Test:** `tests/known_bugs/test_answers.py`, `test_the_blanks_of_a_varchar_beside_a_char_count_as_in_postgresql`, which is expected to fail.
