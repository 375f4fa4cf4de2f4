# A file was doubled after a column was dropped

**Found by:** a model that attacked the fixes of loads.

**Showed as:** After `DROP COLUMN`, a file that had been sorted anew and renamed was loaded again whole.

**Cause:** A row's hash had its columns' positions. If the file itself had lost the column, no row was the same in any case.

**Fix:** A row's hash now has its columns' names. A sketch is also kept by the mere order of a row's values, and is used once one of its file's columns has been dropped or renamed. At first any column of the table counted, and a model that attacked the fix had new files refused. Each column of a file also gets a mark of all its values. A file is refused if all its columns have such marks, and one is of a wider file from before such a change.

We rejected three designs on paper. Lasting ids of columns don't outlast a restore. Order alone takes a file of debits for one of credits. To look for the rows in the table costs a scan for every file, and refuses all files that draw from the same few rows.

**Test:** `test_a_file_that_was_sorted_anew_is_known_after_a_column_was_dropped` and the next two in `tests/test_loading_again.py`.

**Cost:** About ten more producers for each file, and one for each of up to 64 columns. After such a change, the same values in other columns need a label, as does a narrower file that only pairs them otherwise. A file that has both lost a column and changed in another is new.
