# A crash left a staged table

**Showed as:** A node died while a commit or an ingest created and filled table `t`. A table `uncommitted_N_t` stayed for
good, with whatever rows it had been given. A user's own table of that name would have made the commit fail.

**Cause:** Only the commit itself knew that the table was its own.

**Fix:** The table's entry in the catalog names the process and the commit. Once that commit has ended, or the process is
no longer a member, the table is dropped (`gateway::staged`). A name that is taken is made longer.

**Test:** `tests/test_drops.py`, `test_a_table_that_a_crash_left_staged_is_dropped_and_a_users_own_of_such_a_name_is_not`

**Cost:** The entry has one more field while the table is staged. A commit whose node is evicted meanwhile can fail with
57P03 or 40001, with nothing done, where it would have gone on after the node's return.

**Left open:** A commit that also writes to tables that stay can stop after its writes. Its staged table is then kept,
since the rows may be nowhere else. To close this, the writes would have to go into the very tick that changes the
catalog. The test is `test_a_commit_that_cannot_drop_after_it_has_written_loses_no_rows[True]`.
