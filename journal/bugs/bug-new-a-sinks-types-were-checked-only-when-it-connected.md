# A sink's types were checked only when it connected, and an old sink's never

**Found by:** a model that tested clients and connectors from outside. The old sinks were a known issue.

**Showed as:** After `ALTER COLUMN ... TYPE TIMESTAMP(6)` here, a `timestamp(0)` there rounded the new values. So did any narrow column of a sink that the last release had created.

**Cause:** A new precision does not restart a sink. Old sinks were exempt from the [check of types](bug-new-a-sinks-table-rounded-its-values.md), since it would have stopped many whose values all fit.

**Fix:** A running sink checks values, and not types. Where a column could round, PostgreSQL casts each value there and back, and the sink waits with an error at the first that differs. That needs no exemption. `CREATE SINK` still goes by types.

**Test:** `test_a_value_that_has_gained_precision_here_is_not_rounded_there` in `tests/connectors/test_postgres_sink.py`, and the test before it.

**Cost:** The values of such a column are sent twice, with one more round trip for each batch. That was not timed.
