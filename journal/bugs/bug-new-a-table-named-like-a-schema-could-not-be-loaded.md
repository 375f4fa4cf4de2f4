# A table that was named like a schema could not be loaded

**Found by:** a model that tested loads from outside.

**Showed as:** `"sales" is a view or an index`.

**Cause:** The load took the first definition of that name, of whatever kind.

**Fix:** It looks only among relations.

**Test:** `test_a_table_can_be_loaded_though_a_schema_has_its_name` in `tests/loading/test_files.py`.

**Cost:** None.
