# An attached partition passed for new after a crash

**Found by:** a model that checked another fix.

**Showed as:** A source said `running`, and lacked the rows of a table that one transaction had made, filled and attached.

**Cause:** Its birth was proved by `cmin`, which is 0 in all that PostgreSQL replays.

**Fix:** The proof counts only if the server has replayed nothing since the last look. See [905](../905-when-does-the-catalog-prove-a-partitions-birth.md).

**Test:** `test_a_partition_that_was_filled_and_attached_does_not_pass_for_new_after_a_crash` in `tests/connectors/test_postgres_source_traces.py`
