# Millions of upserts in one batch hold up all other writes

**Showed as:** Beside a batch of 15 million rows for a table with a primary key, a write to another table waited for 3.4 to 4.4 s,
in a development build on a busy machine. A statement of as many rows held it for 2.2 s, and for 3.4 s when it replaced them.

**Cause:** Such rows are sorted and resolved within their tick, which every other write waits for. Only a write to a table with no
primary key and no hot key is [sorted beforehand](bug-new-acknowledgements-waited-beside-hostile-users.md).

**Fix:** A producer's batch is now staged in parts ([entry 501](../501-what-does-a-wide-row-cost.md)). So are a transaction's rows, at its commit. Its lock becomes a claim on
its tables, which has no time limit. If all its rows need new keys, each part is a conditional insert, so the owners still check them. A transaction that also changes the catalog is staged alike. Its new tables, and
new versions of tables, are unseen until its commit, so their parts are ordinary writes. No write is staged while the cluster lacks room for inserts. Sorting beforehand would have shortened the wait and not bounded it: 15 million new keys
held other writes for 1.2 s, and replacing them for 2.1 s, so much of it is resolving.

**Tried, and undone:** We refused a producer's batch of over 20 million values, counting four more for each row. But a producer may
count on a batch of 64 MiB being taken, and one that sends the same batch again would be stuck for good. The limit also refused batches
that did little harm: 3.5 million rows of two `BIGINT`s (53 MiB) and 1.5 million of ten `INT`s (57 MiB) had each held other writes for
0.5 s, on a node with two workers. And the bug stayed, for statements, for hot keys and for very wide tables, where the 32,768 rows
that `deltrie load` sends held other writes for 4 s with 1,600 boolean columns.

**Test:** `test_a_statements_millions_of_upserts_take_effect_at_one_time_or_never_while_other_tables_are_written`, and
`test_small_writes_go_on_throughout_a_statement_of_fifteen_million_upserts`. The second has the workload of the test that was expected to fail, but counts rows and not seconds. In the same file, `tests/writes/test_large_writes.py`, `test_a_batch_of_64_mib_of_upserts_is_taken_whole`, fails with that refusal, and
`test_millions_of_upserts_take_effect_once_in_order_and_at_one_time_while_other_tables_are_written` covers a producer's batch.
`test_small_writes_go_on_during_millions_of_upserts_with_a_change_to_the_catalog` failed at 2bf9115e.

**Cost:** Other writers of any table that such a transaction has written or locked wait for all its parts.
