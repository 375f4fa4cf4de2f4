# A parameter could not be a pattern with `ESCAPE`

**Showed as:** `x LIKE $1 ESCAPE '/'` was refused, and so was SQLAlchemy's `get_schema_names()`.

**Cause:** The pattern must be a constant, and that was checked before the parameter had a value.

**Fix:** It is checked when the statement runs.

**Test:** `crates/sql/tests/sql/reads.rs`, `a_pattern_with_its_own_escape_may_be_a_parameter`.

**Cost:** None.
