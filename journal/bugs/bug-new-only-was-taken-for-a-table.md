# `ONLY` was taken for a table

**Showed as:** `DELETE FROM ONLY t` emptied a table called `"only"`, if there was one, and left `t` as it was. `SELECT` and
`UPDATE` went to that table too. Without one, the error said that it did not exist.

**Cause:** The parser does not know `ONLY` there, and reads a table's name and an alias.

**Fix:** An unquoted `only` that is followed by an alias without `AS` is refused by name.

**Test:** `crates/sql/tests/sql/clauses.rs`, `a_clause_that_nothing_acts_on_is_refused`.

**Cost:** A view that an earlier release accepted with `FROM only x` is set aside by this one, with all that depends on it, and must be created again with quotes.
