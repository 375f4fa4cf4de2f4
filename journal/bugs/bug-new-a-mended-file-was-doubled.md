# A mended file was doubled

**Found by:** the model that built the sketches of files, which listed it as a limit.

**Showed as:** A load stopped at a malformed row. The file was mended, sorted anew and renamed, and the rows that were in were doubled.

**Cause:** A sketch ends where the reader does, and measures likeness. Those rows were too small a part of the mended file.

**Fix:** The cluster keeps 32 rows of such a file, as hashes with their counts. Until its load is finished, or replaced by one with a label, each new file is searched for them, and refused if it has over three in four. To read on past the bad line would have been simpler, but does nothing for a file that was cut short.

**Test:** `test_a_file_that_was_sorted_and_renamed_after_a_malformed_row_needs_a_label` and the next in `tests/loading/test_loading_again.py`.

**Cost:** 35 producers for such a file. While its load is unfinished, another file that draws from the same few rows can need a label.

**Since replaced:** A load is known by [its label and its checksum](../820-how-does-a-load-know-a-file-again.md). The samples and the stops described here went, with their tests. 7f0a0307 has them.
