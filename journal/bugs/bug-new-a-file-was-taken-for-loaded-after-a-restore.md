# A file was taken for loaded after its table was restored to before it

**Showed as:** A dump was made, and then a file was loaded. The table was emptied and restored from the dump. Loading the file again
reported success, and added nothing.

**Cause:** The cluster remembers a load for as long as its table exists. Only a table that was still empty showed that the rows were gone.

**Fix:** A load is refused if a restore has [found its table empty](bug-new-a-finished-restore-freed-anothers-producers.md) since. A new
`--label` loads it again.

**Test:** `tests/loading/test_restoring.py`, `test_a_file_is_not_taken_for_loaded_once_its_table_has_been_restored_to_before_it` and the next.

**Cost:** A file that the dump does hold is refused too, as it is after a restore into another cluster.
