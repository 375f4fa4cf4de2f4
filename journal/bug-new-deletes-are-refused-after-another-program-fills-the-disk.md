# Deletes are refused after another program has filled the disk

**Showed as:** Reads and `DROP` worked, but even the `DELETE` of one row was refused.

**Cause:** A delete takes room before it frees any. The reserve for that is only free space, which another program can take. The
4 MiB file that a node then gives up is enough only for reads and `DROP`.

**Fix:** None yet. The reserve could be held in a file too.

**Test:** `tests/known_bugs/test_outages.py`, `test_rows_can_be_deleted_after_another_program_has_filled_the_disk`, which is
expected to fail.
