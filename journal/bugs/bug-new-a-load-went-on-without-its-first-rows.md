# A load went on without its first rows

**Showed as:** A folder's load was killed and its table truncated. The next run loaded a new file, and rightly refused the interrupted one. The run after that succeeded, with only the rest of that file.

**Cause:** Only the run that had found the table empty knew of it.

**Fix:** The cluster keeps the last time at which any load found the table empty, and no load from before then goes on.

**Test:** `test_a_killed_load_does_not_go_on_without_its_first_rows_once_its_table_is_filled_again` in `tests/loading/test_killed_loads.py`.

**Cost:** One mark for each load into an empty table. If something else fills the table first, [the truncation's own record](bug-new-a-load-went-on-after-a-truncation-and-a-write.md) tells.
