# A file was doubled after a column was dropped

**Found by:** a model that attacked the fixes of loads.

**Showed as:** After `DROP COLUMN`, a file that had been sorted anew and renamed was loaded again whole.

**Cause:** A row's hash had its columns' positions. If the file itself had lost the column, no row was the same in any case.

**Fix:** A row's hash now has its columns' names. A sketch is also kept by the mere order of a row's values, and is used once one of its file's columns has been dropped or renamed. At first any column of the table counted, and a model that attacked the fix had new files refused. Each column of a file also gets a mark of all its values. A file is refused if all its columns have such marks, and one is of a wider file from before such a change.

We rejected three designs on paper. Lasting ids of columns don't outlast a restore. Order alone takes a file of debits for one of credits. To look for the rows in the table costs a scan for every file, and refuses all files that draw from the same few rows.

That still doubled a file which had both lost a column and changed in another, since no hash of the earlier file was left to compare. A sketch without each column in turn would take 24 more marks for every column, and not outlast two drops. But the table itself has the rows in their new shape. So we do look there after all, only for a file with a lead: one column with all the values of a file of a former shape, or with two of its rare ones. It is refused if the table has three in five of 32 sampled rows. At first retractions counted among those, and a model that attacked the fix had a file of them refused.

**Test:** `test_a_file_that_was_sorted_anew_is_known_after_a_column_was_dropped` and the next four in `tests/loading/test_loading_again.py`.

**Cost:** About twenty more producers for each file, and one for each of up to 64 columns. After such a change, the same values in other columns need a label, as does a narrower file that only pairs them otherwise. A file with a lead is read once more and costs a scan, and a user who may not read the table must give it a label. So must one whose rows are mostly there from several other files. A file in which every column has changed, and none has rare values, is new.

**Since replaced:** A load is known by [its label and its checksum](../820-how-does-a-load-know-a-file-again.md). The samples and the stops described here went, with their tests. 7f0a0307 has them.
