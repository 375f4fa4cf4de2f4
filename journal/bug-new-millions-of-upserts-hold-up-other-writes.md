# Millions of upserts in one write hold up all other writes

**Showed as:** Beside a batch of 15 million rows for a table with a primary key, a write to another table waited for 3.4 to 4.4 s,
in a development build on a busy machine.

**Cause:** Such rows are sorted and resolved within their tick, which every other write waits for. Only a write to a table with no
primary key and no hot key is [sorted beforehand](bug-new-acknowledgements-waited-beside-hostile-users.md).

**Fix:** A producer's batch for a table with a primary key is refused if it has over 4 million rows, or fewer for a wider table. Nothing
is applied, and its number stays free. Other writes waited up to 1.1 s beside 4 million rows of one column, and 0.6 s beside a million
of ten. A larger batch that an earlier release saved is still answered as a duplicate.

**Still open:** A statement or a transaction can't be split without losing its atomicity, so it is not refused. One of 15 million
rows held other writes for 2.2 s, and for 3.4 s when it replaced them. A batch may always have the 32,768 rows that `deltrie load` sends, which
with 1,600 boolean columns held them for 4 s. A table with a hot key has no limit. We weighed two ways to cut the work, and built neither:

- Sorting beforehand shortens the wait and does not bound it. 15 million new keys held other writes for 1.2 s, and replacing them for
  2.1 s, so much of it is resolving, which needs the table as of the tick.
- Resolving beforehand needs a lock on the table. A lock ends after 20 s or at any failure, so large loads that now succeed would fail. The
  writer's node would also have to hold all the rows that are replaced.

**Test:** `tests/test_large_writes.py`, `test_a_batch_of_too_many_upserts_is_refused_whole_and_can_be_sent_in_parts` and the next.
`tests/known_bugs/test_memory.py`, `test_millions_of_upserts_in_one_statement_hold_up_no_other_write_for_two_seconds`, is expected to fail.

**Cost:** A producer that sent such batches must split them, and the parts take effect separately.
