# A rewrite merged rows whose generated keys became equal

**Found by:** a model that read the code of `ALTER`, and tried what it suspected from outside.

**Showed as:** A table with a generated primary key had two rows before `ALTER a TYPE INT USING a / 10` or `SET (timezone = ...)`, and one after.

**Cause:** A rewrite checked for duplicates only if a column of the key was itself converted. Otherwise it wrote upserts, though it computed each generated column again.

**Fix:** Any key that is computed, by a conversion, a default or its own expression, is checked, and the statement fails with 23505. We did not try to prove that an expression gives what it gave, since that depends on zones and versions too.

**Test:** `test_a_rewrite_that_makes_generated_keys_equal_is_refused` in `tests/schemas/test_altered_rows.py`.

**Cost:** Writers wait throughout any rewrite of a table whose primary key is generated.
