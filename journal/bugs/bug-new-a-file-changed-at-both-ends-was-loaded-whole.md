# A file that had changed at both ends was loaded whole

**Found by:** the model that wrote the comparison of files' ends, which listed it as a limit.

**Showed as:** A file whose first and last rows were corrected, or that was renamed and corrected near its start, doubled its other rows.

**Cause:** Only the first and the last 64 rows were compared.

**Fix:** Each run of 12 different rows is hashed, and the cluster remembers a file's four least hashes. A new file is refused, with `--label` as the way on, if one of its 64 least is known. Single rows would not do, since unrelated files share those. Files of up to 24 rows use runs of three as well. A model that tested loads from outside doubled a short file by a new row at its top, so each end is also compared with the whole of any shorter file.

**Test:** `test_a_file_that_shares_only_inner_rows_with_a_loaded_one_needs_a_label` in `tests/loading/test_loading_again.py`. The next shows that files with few different rows still load.

**Cost:** Up to eight more producers for each file, and a hash of every value in its first million rows. Overlapping exports need a label. A file that was sorted anew took [another fix](bug-new-a-file-that-was-sorted-anew-was-doubled.md).

**Since replaced:** A load is known by [its label and its checksum](../820-how-does-a-load-know-a-file-again.md). The samples and the stops described here went, with their tests. 7f0a0307 has them.
