# A damaged chunk broke the status, and was reported as a panic

**Showed as:** A node with damaged snapshots was evicted because "task 93 panicked". With a hot key among the damaged rows,
`/status` closed the connection without an answer.

**Cause:** A thread that needs a chunk that is lost unwinds (`trace::Unreadable`), and two readers did not expect that. One writes
checkpoints. The other names hot keys, for `/status`, `EXPLAIN` and the console's survey, which would never have been taken again.
Neither gave a wrong answer or saved anything: an unfinished snapshot is deleted.

**Fix:** The hot keys go unnamed, and the eviction is put down to the damage.

**Test:** `tests/failures/test_takeover.py`, `test_the_status_is_given_while_the_rows_of_a_hot_key_are_damaged`, and
`a_task_that_met_a_damaged_chunk_is_not_said_to_have_panicked` in `crates/node/src/tick/shell.rs`.

**Cost:** None.
