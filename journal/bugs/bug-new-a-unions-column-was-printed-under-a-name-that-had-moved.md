# A union's column was printed under a name that had moved

**Found by:** the seeded tester of DDL, at seed 766.

**Showed as:** After a column was renamed and another took its name, pg_dump's copy of a view with `UNION ALL` read the other. Backups and dumps failed their proof, and said so.

**Cause:** The printer and `DROP COLUMN` compared two bindings of a view by a text that left out the columns of a union's branches. The proof had a comparison of its own, which was whole.

**Fix:** All three use the proof's (`catalog/labels.rs`).

**Test:** `test_a_union_keeps_a_column_whose_name_has_gone_to_another` in `tests/schemas/test_definitions.py`.

**Cost:** None.
