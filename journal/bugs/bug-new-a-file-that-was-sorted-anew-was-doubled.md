# A file that was sorted anew was doubled

**Found by:** the model that compared runs of rows, which listed it as a limit.

**Showed as:** An export that was sorted otherwise, or corrected every few rows, was loaded whole beside its earlier self.

**Cause:** Only runs of rows were compared, since unrelated files share single ones.

**Fix:** Each file also gets a MinHash of 120 buckets, each with its least row and how often that occurs. The counts are what keeps unrelated files apart. A new file is refused, with `--label` as the way on, if it agrees with an earlier one far beyond chance. A file of 3 to 24 mostly different rows is compared whole. Dumps and backups carry the sketches.

A model that attacked the fix had a file of return trips refused, since a row's hash did not say which column held which value. It now has each column's position.

We rejected three designs on paper. The least hashes alone are equal for any two long files of the same thousand values. A mark for each of 64 hashes takes too many producers, and counts rows that many different files have brought. Bands of eight hashes need few marks, but hardly ever match once a fifth of the rows have changed.

Two holes were closed later: [a dropped column](bug-new-a-file-was-doubled-after-a-column-was-dropped.md), and [a malformed row](bug-new-a-mended-file-was-doubled.md).

**Test:** `test_a_file_with_most_rows_of_a_loaded_one_in_any_order_needs_a_label` and the next three in `tests/loading/test_loading_again.py`, and those in `crates/deltrie/src/files/identity/sketch.rs`.

**Cost:** Up to 16 more producers for each file, and a hash of every value, also past the first million rows. For five million rows of four columns, on a busy machine, the command took 2.2, 2.9 and 2.3 s of CPU, against 2.2, 2.2 and 1.7. A day's file needs a label if most of its rows equal an earlier day's in every column. A file that has kept under about three rows in five, and no run of 12, is new: nothing tells it from such a day's.

**Since replaced:** A load is known by [its label and its checksum](../820-how-does-a-load-know-a-file-again.md). The samples and the stops described here went, with their tests. 7f0a0307 has them.
