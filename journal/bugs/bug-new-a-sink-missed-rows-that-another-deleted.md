# A sink missed rows that another deleted

**Found by:** a model that read the manual's limits for lost data.

**Showed as:** After a `DELETE` or an `UPDATE` by someone else, a PostgreSQL sink's table stayed wrong while it said `running`, until one of its own changes missed its row.

**Cause:** The table was compared with [the sums of the last commit](bug-new-a-sink-only-counted-the-rows-of-a-rewritten-table.md) only when the catalog showed a change.

**Fix:** It is also compared every minute, on another connection, and less often if that would take over a hundredth of the time. If it differs, the sink goes on as after a rewrite.

A trigger would notice at once, but needs a right that sinks lack. PostgreSQL's counts of changed rows come late, include what was rolled back, and can be reset or turned off. Neither was built.

**Test:** `test_rows_that_another_has_changed_are_noticed` in `tests/connectors/test_sinks_go_on.py`.

**Cost:** Up to a hundredth of a core at the destination, and a scan that DDL there waits for. The table is wrong until the next comparison.
