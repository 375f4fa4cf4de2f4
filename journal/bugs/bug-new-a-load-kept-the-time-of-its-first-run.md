# A load kept the time of its first run

**Found by:** a model that tested the tools from outside.

**Showed as:** A run loaded nothing. The corrected file, at any later time, got its `DEFAULT now()`, and so expired too soon.

**Cause:** The first run fixed the time for all.

**Fix:** A run takes a new time while its load has no batch. Our first try gave every run its own. A model that attacked it had a file retract one of its own rows after a stop, and the two no longer cancelled.

**Test:** `test_all_rows_get_the_time_of_the_run_that_loads_the_first` in `tests/loading/test_loading_again.py`.

**Cost:** One more producer for each run that loads nothing.
