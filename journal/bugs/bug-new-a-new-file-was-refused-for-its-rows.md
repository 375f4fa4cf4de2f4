# A new file was refused for its rows

**Showed as:** A second file with the same single row as an earlier one was refused. So were files that paired the same values otherwise after a column was dropped.

**Cause:** A load guessed from samples of a file's rows whether it had seen the file before.

**Fix:** [A load is its label and its checksum](../820-how-does-a-load-know-a-file-again.md).

**Test:** `test_another_file_with_the_same_rows_is_loaded` and its neighbours in `tests/loading/test_loading_again.py`, and `tests/upgrades/test_unlabelled_loads.py`.

**Cost:** A file that is renamed is loaded again.
