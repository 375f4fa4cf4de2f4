# JSON lines resembled no other file

**Found by:** a model that tested the operator's tools.

**Showed as:** The rows of a CSV or Parquet file were loaded again whole once they had been saved as JSON lines, and the other way round.

**Cause:** The reader of JSON lines makes up a `_diff` of 1, which was hashed as one of the file's values.

**Fix:** A count of 1 has no part in any likeness.

**Test:** `test_the_same_rows_in_another_format_are_not_doubled` in `tests/loading/test_loading_again.py`.

**Cost:** None. No release has kept likenesses.

**Since replaced:** A load is known by [its label and its checksum](../820-how-does-a-load-know-a-file-again.md). The samples and the stops described here went, with their tests. 7f0a0307 has them.
