# REPEATABLE READ lost updates, and reads did not repeat

**Showed as:** Two transactions each read a row and wrote it back, and both committed. A lock or a `CREATE` moved the time between
two reads, even under `SERIALIZABLE` (cases 09a, 09b, 40f, 40g).

**Cause:** The levels were kept by a list of refusals, which had holes.

**Fix:** A transaction keeps its snapshot. Its commit locks its tables and checks what has changed since: the keys that it writes,
and under `SERIALIZABLE` its scans too. See [170](../170-how-is-an-isolation-level-kept.md).

**Test:** `tests/transactions/test_isolation.py`, `test_of_two_writes_to_a_row_the_first_to_commit_wins` and
`test_reads_repeat_whatever_comes_between_them`.

**Cost:** Such a commit takes one more tick. A conflict is SQLSTATE 40001, where there were refusals with 0A000, and comes more
often than in PostgreSQL.
