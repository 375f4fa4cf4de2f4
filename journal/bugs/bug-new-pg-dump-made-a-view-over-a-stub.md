# pg_dump made a view over a stub

**Found by:** the seeded tester of DDL, at seed 1388.

**Showed as:** A view that groups by a primary key, through another that does, could not be restored from pg_dump.

**Cause:** pg_dump makes both as stubs until the key exists, and then replaced them in the order of their names.

**Fix:** `pg_depend` says that the upper view's rule needs the lower's.

**Test:** `test_pg_dump_restores_a_view_that_groups_by_a_key_through_another` in `tests/schemas/test_definitions.py`.

**Cost:** None.
