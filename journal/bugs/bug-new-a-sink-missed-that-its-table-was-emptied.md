# A sink missed that its table had been emptied

**Found by:** a model that tested the PostgreSQL connectors from outside.

**Showed as:** After a crash emptied an `UNLOGGED` table, or after a `TRUNCATE`, the sink went on from its time.

**Cause:** Only a change that found no old row could show a loss.

**Fix:** At each start, a table that is empty, or has an empty unlogged partition, gets a snapshot. Each transaction checks that the table still has the same files. The first try looked only at its own, and a model that tested this fix from outside showed that a partitioned table has none.

**Test:** `test_a_table_that_has_been_emptied_is_filled_again` in `tests/connectors/test_postgres_sink.py`.

**Cost:** `VACUUM FULL` makes the sink connect again. To truncate one logged partition is still noticed only by a change that misses its row.
