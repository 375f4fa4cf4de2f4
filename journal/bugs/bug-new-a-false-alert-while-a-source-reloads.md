# A false alert while a source reloaded

**Showed as:** After a new partition upstream, a view of overdue trips listed one that had arrived in time.

**Cause:** The source's tables stood still during its snapshot, while `now()` and other tables moved on.

**Fix:** Those times are refused to whatever reads both, and a partition that is created as one costs no snapshot. See [840](../840-what-is-read-while-a-source-stands-still.md).

**Test:** `tests/connectors/test_postgres_source_standstills.py`, and `test_a_new_partition_costs_no_snapshot_if_the_log_has_all_its_rows`.

**Cost:** Such reads fail during a reload.
