# In some expressions, a `VARCHAR` beside a `CHAR(n)` keeps or loses its last blanks wrongly

**Shows as:** With `'a'` in a `CHAR(3)` column `c` and `'a '` in a `VARCHAR` column `v`, the two are different values in
`c UNION v`, `c INTERSECT v`, `greatest(c, v)` and `coalesce(c, v)`, and if the `VARCHAR` comes from `VALUES`. In PostgreSQL they
are equal. `c = nullif(v, 'b')` is true, and false in PostgreSQL, where that `nullif` is a `TEXT`.

**Cause:** All three types are one inside, and the binder follows which values are which (`sql::bind::character`). It
[trims](bug-058e-patterns-and-char-differed-silently.md) a `VARCHAR` in a comparison, but not where PostgreSQL converts one to
a common type. It loses the type in `VALUES`, and keeps it through `nullif`. The last difference came with that trimming.

**Left open:** A fix must trim, or refuse, wherever the two types meet. None has been tried. Until then, cast both sides to
`TEXT`, and use `rtrim` if last blanks should not count.

**Test:** `tests/known_bugs/test_answers.py`, `test_the_blanks_of_a_varchar_beside_a_char_count_as_in_postgresql`, which is expected to fail.
