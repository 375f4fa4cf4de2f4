# ALTER forgot what a column had by implication

**Found by:** a model that read the code of `ALTER`, and tried what it suspected from outside.

**Showed as:** `DROP DEFAULT` on a column of a domain gave NULLs, and not the domain's default. A column took NULLs once its primary key was dropped. An identity column that was made `BIGINT` still ran out at 32,767.

**Cause:** Each action changed only the text that it named.

**Fix:** `DROP DEFAULT` uncovers the type's. Dropping a key marks its columns `NOT NULL`. An identity's sequence takes its column's type.

**Test:** The cases `domain`, `key` and `identity` of `test_a_migration_leaves_the_rows_that_it_does_in_postgresql` in `tests/schemas/test_altered_rows.py`.

**Cost:** None.
