# A parameter was rounded as a float

**Showed as:** `round($1, 2)` of 1.005 stored 1.00.

**Cause:** An argument whose type was open became a float, even with a number of places.

**Fix:** With places it is a `NUMERIC`. The places may be a parameter too.

**Test:** `crates/sql/tests/sql/binding.rs`, `a_parameter_with_no_type_takes_the_one_that_postgresql_gives_it`.
