# A sink can't group a key that is a box

**Found by:** a model that attacked the fixes of sinks.

**Showed as:** A PostgreSQL sink whose key column is a `box` there retried for good, with an error, once two rows were updated at one time. a4d8d79 delivered them.

**Cause:** [The search for equal keys](bug-new-a-sink-overwrote-a-row-with-an-equal-key.md) uses `GROUP BY`. A `box` has `=`, but can't be grouped.

**Fix:** For the five geometric types that have only `=`, the search joins the changes with themselves, on `=` or on equal texts. The second is how keys with NULLs are matched.
Other keys are still grouped, since a temporary table has no statistics, and the join could try all pairs.

**Test:** `tests/connectors/test_postgres_sink.py`.

**Cost:** A second form of one query. It tries all pairs of a time's updates, as the updates of such a key already did.
