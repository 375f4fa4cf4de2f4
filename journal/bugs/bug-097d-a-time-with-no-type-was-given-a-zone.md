# A time with no type was given a zone

**Showed as:** `date_bin('1 day', '2021-01-01 01:00+02', born)` applied the offset, though `born` is a `TIMESTAMP`.

**Cause:** An argument whose type was open always became a `TIMESTAMPTZ`.

**Fix:** Beside a `TIMESTAMP` it becomes one too.

**Test:** `crates/sql/tests/sql/binding.rs`, `a_parameter_with_no_type_takes_the_one_that_postgresql_gives_it`.
