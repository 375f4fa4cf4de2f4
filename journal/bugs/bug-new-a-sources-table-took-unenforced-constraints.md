# A source's table took constraints that are not enforced

**Found by:** a model that tested clients and connectors from outside.

**Showed as:** `CREATE SOURCE s (id INT UNIQUE) FROM KAFKA ...` was accepted under `unenforced_constraints = refuse`, and stored duplicates.

**Cause:** The table was created without the session's setting.

**Fix:** The setting is passed on. Sources that exist, or come out of a backup, keep their constraints.

**Test:** `test_a_sources_table_is_held_to_the_same` in `tests/schemas/test_unenforced_constraints.py`.

**Cost:** Such a statement now needs `NOT ENFORCED` or the setting, as `CREATE TABLE` does.
