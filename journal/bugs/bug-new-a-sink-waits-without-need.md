# A sink waited without need

**Found by:** a model that attacked the fixes of the connectors.

**Showed as:** It waited for good at an update, though its table's key to itself cascades only on deletes, or the reverse. And `replace = true` did not clear "rows that the sink has not written".

**Cause:** One flag stood for both kinds of change. `ALTER SINK` passed over `replace` if the table was already the sink's.

**Fix:** A key has two flags. One within the table also no longer keeps the sink from emptying that.
A model that attacked this lost a row on PostgreSQL 14, where an update that moves a row to another partition acts as its deletion. There a partitioned table's `ON DELETE` still counts for both. `test_a_row_that_moves_to_another_partition_takes_no_other_away` shows it only if `DELTRIE_TEST_POSTGRES_15` names the programs of 14.

The leave to replace is now always noted, and restarts the sink. Otherwise a running one would keep it until it next connects, and might then delete rows that nobody had meant. The sink compares the table's checksum, and if that differs it forgets its time there. So a snapshot that fails can be tried again, though the leave is used up.

**Test:** `test_a_key_that_acts_on_one_kind_of_change_does_not_hold_up_the_other`, `test_leave_to_replace_holds_for_the_sinks_own_table` and the next, in `tests/connectors/test_postgres_sink.py`.

**Cost:** `replace = true` scans the sink's table.
