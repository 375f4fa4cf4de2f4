# A sink's table rounded its values

**Found by:** a model that listed unsafe defaults. Another, which tested the fix from outside, altered the table afterwards.

**Showed as:** 3.456 was stored as 3.5, and the sink said `running`.

**Cause:** Nothing compared the columns' types.

**Fix:** They are compared at `CREATE SINK`, and whenever the sink connects. An `ALTER` that rounds rewrites the table, which makes it connect.

**Test:** `test_a_column_that_would_round_or_cut_is_refused` and the test after it, in `tests/connectors/test_postgres_sink.py`.

**Cost:** Sinks that the last release created are not checked, so that an upgrade stops none.
