# A file was passed over after its table was emptied

**Showed as:** After `TRUNCATE`, `deltrie load new.csv old.csv` succeeded, and added nothing of `old.csv`, which had been loaded before.
Alone it would have been refused.

**Cause:** Each file looked at the table only at its own turn, when the files before it had filled it again.

**Fix:** A run of several files also looks before the first, and if the table is empty refuses each that was loaded earlier. Rows that were deleted
from a table which the run never sees empty can't be told from a load that was simply run twice. So whenever a load passes over rows, it
says that they may have been deleted since, and how to load them again.

**Test:** `tests/loading/test_restoring.py`, `test_a_file_is_not_taken_for_loaded_because_the_one_before_it_has_filled_the_emptied_table` and the next.

**Cost:** Two more small queries for a run of several files.
