# A table that was named again in USING lost every row

**Showed as:** `DELETE FROM t USING t JOIN ...` deleted all of `t`.

**Cause:** The second `t` hid the first.

**Fix:** The target and the other tables are in one scope, where a name that comes twice is error 42712.

**Test:** `crates/sql/tests/sql/binding.rs`, `a_write_cannot_name_its_table_twice`.
