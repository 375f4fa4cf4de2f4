# A waiting reader holds up another table's writers

**Found by:** a model that attacked the fixes of transactions and SQL.

**Showed as:** A write read two tables that its user may only read. While it waited for a lock on one, transactions on the other waited too.

**Cause:** One request asks for both, and keeps its place in the queue of each. A `SERIALIZABLE` commit did the same.

**Fix:** Such a request keeps its places for half a second. It then gives them up, waits for a busy table alone, and takes the others only if they are free (`session::transaction::waits`).
If they are not, it tries so again, for one second and then for two. After that it keeps all its places, since it would starve between two tables that are never free.

We first had it keep the busy table while it waited for the rest. A writer of both could then have been told of a deadlock, by a user who may only read them.

**Test:** `tests/security/test_read_only_tables.py`, `test_a_reader_that_waits_for_one_table_keeps_no_writer_out_of_another`, which failed at 2bf9115e.

**Cost:** A write that finds one of several such tables locked takes a tick more, and up to one for each table if the wait is long. Writers of a quiet table can still wait behind a reader
that has found another of its tables busy three times in a row.
