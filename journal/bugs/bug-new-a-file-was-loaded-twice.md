# A file was loaded twice

**Found by:** a model that tested loads from outside. The manual admitted the last two cases.

**Showed as:** The same `deltrie load` added all rows again if the table had a random default or had been altered, or if c356bd0 had loaded a first row with quotes. So it did for a file that was renamed, or whose first row was corrected.

**Cause:** A file was known by its name and its first row, as the table would now store that.

**Fix:** It is known by its name and its bytes, and failing that by the values that it gives in its first row. Columns that the load fills in no longer count when batches are compared. A new file is refused if it begins as an earlier one does, or has its name and ends as it does. We first compared only bytes under another name, which misses a file that is corrected and saved as a copy.

Earlier releases' loads are found by hashing the first row as each would have. For a changed default we try the values that the table holds. That failed for a random default, as a4d8d79 hashed a value that it never stored. There a file is refused if the table has its first row.

**Test:** `tests/loading/test_loading_again.py`.

**Cost:** A new file is read three times and parsed twice, unless it gives the primary key; that was not measured. A finished one is no longer sent again. A file takes up to four more producers' records. A file that changes at both ends, or is renamed and changed in its first 64 rows, still passes for new.
