# A long file that differed early was taken for loaded

**Showed as:** The load succeeded, and its rows were not there.

**Cause:** Only the last 512 batches were compared.

**Fix:** A load is a series of producers of 1,000 batches each, so every batch is remembered and compared (c57a5c8).

**Test:** `tests/loading/test_restoring.py`,
`test_a_file_is_not_taken_for_loaded_once_its_table_is_emptied_or_its_early_rows_change`.

**Cost:** Running a load again sends the whole file.
