# A Delta table's partition was loaded

**Found by:** a model that tested loads from outside.

**Showed as:** A Delta table's folder was refused, but `lake/day=mon` was loaded, with the files that the table had removed.

**Cause:** The log was looked for only below the path that was typed.

**Fix:** It is also looked for above the real path of each folder that is typed, or that a link leads to. Files that are named are still loaded.

**Test:** `test_no_folder_within_a_delta_table_is_loaded`.

**Cost:** None.
