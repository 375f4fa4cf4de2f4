# A NULL array had one item

**Showed as:** `unnest` of a NULL parameter gave a row.

**Cause:** One NULL stood in for the array, which is right only for `ANY` and `ALL`.

**Fix:** `unnest` of NULL has no rows.

**Test:** `crates/sql/tests/sql/binding.rs`, `a_parameter_with_no_type_takes_the_one_that_postgresql_gives_it`.
