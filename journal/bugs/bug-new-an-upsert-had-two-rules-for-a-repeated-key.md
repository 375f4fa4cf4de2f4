# An upsert had two rules for a repeated key

**Found by:** a model that tested views and queries from outside.

**Showed as:** A key could come again after rows that failed the `WHERE` of `DO UPDATE` only in a list of plain constants. Any other statement failed with 21000.

**Cause:** The plan counted all rows of the key.

**Fix:** It counts a row and those that come after it, so a row that is written must be the last of its key.

**Test:** `tests/writes/test_repeated_keys.py`.

**Cost:** the rows of an upsert with a `WHERE` are numbered. We did not time it.
