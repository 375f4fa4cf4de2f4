# A commit dropped a table before the rows of its successor were saved

**Showed as:** A transaction copied a table aside, dropped it, made it again and copied the rows back. Its node was killed
during `COMMIT`, and all the rows were gone. A full disk did the same with no fault at all. In 40 such commits, a tenth
of others' reads found the table empty. An ingest whose write was refused left an empty table.

**Cause:** The commit changed the catalog first, and filled the new tables a tick later. Among statements sent together,
a `CREATE INDEX` or `CREATE MATERIALIZED VIEW` also committed the `DROP` before it, though a later statement might fail.

**Fix:** The commit creates each new table that has rows under another name, saves all its writes at one time, and then
gives the tables their names in the step that drops the old ones. A cancellation no longer stops the planning of that
step. Flight SQL's ingest commits in the same way, even if its client leaves.
After a `DROP`, only a read of a new materialized view commits early.

**Test:** `tests/schemas/test_drops.py`, `test_a_commit_whose_rows_do_not_fit_drops_nothing_and_creates_nothing`, the test before
it, and `test_a_dropped_table_is_back_after_a_rollback`.

**Cost:** The old table and the new must fit at once. An ingest that creates its table takes a tick more. The writes have
since been [put into the tick of that step](bug-new-a-crash-left-a-staged-table.md).
