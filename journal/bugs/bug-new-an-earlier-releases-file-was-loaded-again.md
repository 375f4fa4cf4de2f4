# An earlier release's file was loaded again

**Showed as:** A file that 7f0a0307 had loaded came in again, with a remark, once it had another first row, or was loaded without its `--label`.

**Cause:** That release kept no names alone, so a file that was not found was guessed to be new.

**Fix:** Such a file needs a label, as in tables of still earlier releases. It needs none if the run has every earlier file, or if the table has been emptied since. A label is the user's word that the rows are new, so that release's own label with another first row is taken.

**Test:** `check_loads` in `tests/upgrades/test_unlabelled_loads.py`.

**Cost:** A script that loads each new file alone into such a table must give `--label`.
