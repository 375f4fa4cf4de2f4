# A write was charged for one batch for each row

**Found by:** a model that tested the clients from outside.

**Showed as:** `INSERT INTO t SELECT generate_series(1, 3000000), 'a'` ran for most of a minute, and was then refused as larger than 1 GiB.

**Cause:** The series was joined with one empty row, and such a join gives a batch for each value. A transaction kept them all, at 256 bytes a column.

**Fix:** A write gathers small batches before it keeps them, whatever made them (`sql::session::gather`). A series with no `FROM` is joined with nothing.

**Test:** `test_rows_that_come_one_by_one_are_charged_for_their_size` in `tests/schemas/test_sequences.py`.

**Cost:** Small batches are copied once.
