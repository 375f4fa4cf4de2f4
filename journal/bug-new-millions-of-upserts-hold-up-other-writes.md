# Millions of upserts in one batch hold up all other writes

**Showed as:** Beside a batch of 15 million rows for a table with a primary key, a write to another table waited for 3.4 to 4.4 s,
in a development build on a busy machine.

**Cause:** Such rows are sorted and resolved within their tick, which every other write waits for. Only a write to a table with no
primary key and no hot key is [sorted beforehand](bug-new-acknowledgements-waited-beside-hostile-users.md).

**Fix:** None yet. Smaller batches avoid it. Sorting them beforehand would shorten the wait and not bound it: 15 million new keys
held other writes for 1.2 s, and replacing them for 2.1 s, so much of it is resolving. That needs the table as of the tick, and
could be cut only by staging a write over several ticks. Neither has been built.

**Test:** `tests/known_bugs/test_memory.py`, `test_millions_of_upserts_in_one_batch_hold_up_no_other_write_for_two_seconds`, which is
expected to fail.
