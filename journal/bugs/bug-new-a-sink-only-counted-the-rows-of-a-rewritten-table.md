# A sink only counted the rows of a rewritten table

**Found by:** a model that tested clients and connectors from outside.

**Showed as:** After its table was truncated and loaded with as many older rows, or an `ALTER` rounded a column, a sink went on and said `running`.

**Cause:** [With new files](bug-new-a-sink-missed-the-emptying-of-one-partition.md), it asked only whether there were enough rows.

**Fix:** Each commit also records the sum of the rows' hashes, which PostgreSQL computes. Numbers and timestamps are hashed so that a wider type changes nothing. If the table has more rows than were written, the sink waits, since they may be someone's only copy.

**Test:** `test_it_is_filled_again_if_a_rewrite_has_changed_its_values_and_only_then` in `tests/connectors/test_postgres_sink.py`.

**Cost:** PostgreSQL hashes each change, and reads a snapshot once more. That was not timed. Another change of type that alters how values are printed has the table filled again.
