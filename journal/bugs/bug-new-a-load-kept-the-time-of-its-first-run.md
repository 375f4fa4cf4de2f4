# A load kept the time of its first run

**Found by:** a model that tested the tools from outside.

**Showed as:** A run loaded nothing. The corrected file, at any later time, got its `DEFAULT now()`, and so expired too soon.

**Cause:** Every run filled in one time, so that its batches were equal. Defaults no longer count in that comparison.

**Fix:** Rows get the time of the run that loads them. A load that an earlier release began keeps its own.

**Test:** `test_rows_get_the_time_of_the_run_that_loads_them` in `tests/test_loading_again.py`.

**Cost:** The rows of a file that took several runs have several times.
