# A load went on after a truncation and a write

**Showed as:** A load was killed, its table truncated, and a row inserted. The next run succeeded, with only the rest of its file.

**Cause:** Only a load that found the table empty knew that it had been.

**Fix:** The transaction that empties a table records that. See [920](../920-how-does-a-load-learn-that-its-table-was-emptied.md).

**Test:** `test_a_killed_load_does_not_go_on_once_a_statement_has_emptied_its_table` and the next two in `tests/loading/test_killed_loads.py`.

**Cost:** One read for each `TRUNCATE`, and a claim and a write if its table has ever been loaded.
