# A stopped load could not go on once its column had another type

**Found by:** a model that tested backups, loads and upgrades from outside.

**Showed as:** A load stopped at `1.5`. After `INT` had become `NUMERIC`, it was refused, and the advised label would have doubled its first rows.

**Cause:** The batches that were in were sent again to be compared, and now had other types.

**Fix:** A stop records how many batches and rows are in, and a hash of how the file spells them. If the load has nothing else, a file that begins with those rows starts there. The first fix went by the file's bytes, and so refused a file that had been corrected too.

A load that was killed records no stop, and the number of its batches does not give that of its rows. So the cluster now keeps the definition that a load uses. The next run makes the saved batches by that one, the cluster compares them, and the run records a stop. We also weighed recording each batch's size, which takes a tick for every batch, and would skip rows without comparing them.

**Test:** `test_a_load_that_has_stopped_goes_on_once_its_column_has_another_type` and the next in `tests/loading/test_loading_again.py`, and `tests/loading/test_killed_loads.py`.

**Cost:** The rows that are in are read once more at a stop, and once more by the next run. Each definition that is loaded into takes a producer for every seven bytes. A killed load is still refused, with advice, if a4d8d79 began it, if a type that it used has been dropped, or if its definition is over 112 KiB.

**Since replaced:** A load is known by [its label and its checksum](../820-how-does-a-load-know-a-file-again.md). The samples and the stops described here went, with their tests. 7f0a0307 has them.
