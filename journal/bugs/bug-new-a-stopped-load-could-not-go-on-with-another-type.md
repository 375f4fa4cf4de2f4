# A stopped load could not go on once its column had another type

**Found by:** a model that tested backups, loads and upgrades from outside.

**Showed as:** A load stopped at `1.5`. After `INT` had become `NUMERIC`, it was refused, and the advised label would have doubled its first rows.

**Cause:** The batches that were in were sent again to be compared, and now had other types.

**Fix:** A stop records how many batches and rows those very bytes had sent. If the load has nothing else, the next run starts there.

**Test:** `test_a_load_that_has_stopped_goes_on_once_its_column_has_another_type` in `tests/test_loading_again.py`.

**Cost:** A load is still refused if the file has changed as well as the type, or if it was killed before or after such a change.
