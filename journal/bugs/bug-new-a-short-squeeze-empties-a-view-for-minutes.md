# A short lack of memory empties a view for minutes

**Found by:** a model that tested storage and memory from outside.

**Showed as:** After a restart that followed a large load, a `count(*)` view failed with 53200 for five minutes.

**Cause:** Its first step was refused while the log was being read back. `Shed::write` tries early only if the tables shrink, and does not look at free memory. That was read from the code.

**Fix:** None yet. There was no time to try one.

**Test:** `test_a_view_of_one_row_can_be_read_after_a_restart_that_follows_a_large_load` in `tests/known_bugs/test_memory.py`, which is expected to fail.

**Cost:** None yet.
