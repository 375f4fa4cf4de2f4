# Altering a table under many views stops all writes

**Found by:** a model that tested the limits and guards from outside.

**Showed as:** `ADD COLUMN` under 250 large views stopped all writes for over 10 s.

**Cause:** `Catalog::succeed` puts every dependent view into one change, which each node plans within a tick.

**Fix:** Successors are staged in parts, each of about a quarter of a second of planning (`StagedPart`). At the switch they keep the ids under which they were staged. A node keeps the plan of a view whose entry
changes only in being shown or retired, so the switch's tick plans none of them. It had planned each twice. To refuse such a statement, as a transaction's is, would have left no way to alter a table under a few hundred views.

`ALTER TYPE ... ADD VALUE` also plans all that depends on the enum in one tick. It has no successors to stage, and is now held to a transaction's limit.

**Test:** `test_adding_a_column_under_many_views_stops_no_other_writes` in `tests/writes/test_long_work.py`. Beside an `ALTER` of 34 s, the slowest write took 0.4 s, in a development build on a busy machine.

**Cost:** A tick for each part. The statement itself still plans each view four times, and the altered table's own writers wait for the last of those. A label can't be added under about a second's planning of views.
