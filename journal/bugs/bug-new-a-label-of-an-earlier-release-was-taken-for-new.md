# A label of an earlier release was taken for new

**Found by:** a model that tested upgrades from outside.

**Showed as:** 7f0a0307 loaded a file with `--label january`. After the upgrade, the same rows in another order were loaded again under that label. And after that release's backup was restored, each new file of a folder was refused, though the run had all the earlier ones.

**Cause:** That release hashed a label only together with a file's name and rows, and only the first row was tried. A restore gives its marks the number 1, so a file that was recognised no longer said which load it had been.

**Fix:** In a table with such loads, each row of a labelled file is tried as the first, and its first 64 rows are tried under any name. A restored file's load is found again by its first row. To refuse every label there was not tried, since that would end all scripts that give a new one each day.

**Test:** `check_loads` in `tests/upgrades/test_unlabelled_loads.py`, and `test_a_folder_can_grow_after_its_files_were_restored_from_a_release_without_labels` there.

**Cost:** One more pass over a labelled file, in such tables only. A file under the old label is still taken if it lacks the old first row, or has both another name and another beginning.
