# A transaction went on with a table that another had replaced

**Showed as:** A transaction wrote to a table, and another session dropped it and created it again. The first then read the new
table without its own writes, and its commit said that the table was missing. One that had read the old table could write to the
new one, or drop it unseen. Under `REPEATABLE READ`, a view that was replaced could give a second answer.

**Cause:** A drop waits for nobody, and each statement looked its names up afresh.

**Fix:** A transaction remembers which relation each name stood for when it wrote it, or read it at a shared time
(`gateway::replaced::Used`). If the name then stands for another, a statement that uses it fails with 40001. So does any `CREATE` or
`DROP`, and a commit that has lost its table in that way. `ROLLBACK TO` forgets what was first used after the savepoint.

**Test:** `tests/schemas/test_drops.py`: `test_a_transaction_never_goes_on_with_the_successor_of_a_table_that_it_has_used`,
`test_a_repeated_read_never_sees_the_successor_of_a_view` and `test_a_commit_fails_whole_if_another_has_dropped_a_table_that_it_writes`.

**Cost:** Such transactions must be run again, where PostgreSQL would make the drop wait. Their commit gets 40001 instead of 42P01.
