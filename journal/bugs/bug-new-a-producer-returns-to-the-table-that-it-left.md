# A producer that connects again returns to the table that it had left

**Found by:** a model that read the fixes of subscribers and transactions, and tested them from outside.

**Showed as:** After a swap of tables by renames and a later rename, a restart sent an acknowledged row to the retired table, or its value to another column.

**Cause:** The clients note the time of their names once, and not again when the producer moves to another table.

**Fix:** None yet. There was no time to try one.

**Test:** The first two in `tests/known_bugs/test_reconnected_names.py`, which are expected to fail.

**Cost:** None yet.
