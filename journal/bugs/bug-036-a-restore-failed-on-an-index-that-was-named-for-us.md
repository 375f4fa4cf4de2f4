# A restore failed on an index whose name had been made up

**Showed as:** With two unnamed indexes on one column, and the first dropped, the dump could not be restored (case 36).

**Cause:** The name was not in the saved statement, so the restore made up another and then looked for the first.

**Fix:** An index comes back under the name that it had. See [167](../167-how-does-a-restore-know-it-restored.md).

**Test:** `tests/loading/test_restoring.py`, `test_random_schemas_names_and_values_come_back_from_every_format`.
