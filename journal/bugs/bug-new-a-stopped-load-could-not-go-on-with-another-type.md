# A stopped load could not go on once its column had another type

**Found by:** a model that tested backups, loads and upgrades from outside.

**Showed as:** A load stopped at `1.5`. After `INT` had become `NUMERIC`, it was refused, and the advised label would have doubled its first rows.

**Cause:** The batches that were in were sent again to be compared, and now had other types.

**Fix:** A stop records how many batches and rows are in, and a hash of how the file spells them. If the load has nothing else, a file that begins with those rows starts there. The first fix went by the file's bytes, and so refused a file that had been corrected too.

**Still open** for a load that was killed. It records nothing, and the number of its batches does not give that of its rows, since long texts and large rows make shorter batches. A guess would skip or double rows, so it is refused, with the advice to delete its rows first. A model that tested the tools from outside met the same after `DROP COLUMN`, and for JSON lines with long texts after a `TEXT` column was added. Batches of a recorded size would mend all three. That was not built.

**Test:** `test_a_load_that_has_stopped_goes_on_once_its_column_has_another_type` and the next in `tests/test_loading_again.py`. `tests/known_bugs/test_loading.py` has the rest.

**Cost:** The rows that are in are read once more at a stop, and once more by the next run.
