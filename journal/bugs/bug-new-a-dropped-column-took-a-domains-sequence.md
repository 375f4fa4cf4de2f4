# A dropped column took a domain's sequence

**Found by:** the seeded tester of DDL, at seeds 794, 988 and 1316.

**Showed as:** `DROP COLUMN` dropped the column's sequence, though a domain's default named it. Every later backup failed its proof of that domain.

**Cause:** It looked for the sequence's users only among relations.

**Fix:** It looks among the other objects too, and is refused.

**Test:** `test_a_column_is_not_dropped_while_a_domain_draws_from_its_sequence` in `tests/schemas/test_definitions.py`.

**Cost:** None.
