# A timeout did not stop setval for each row

**Found by:** a model that tested the limits and guards from outside.

**Showed as:** `SELECT setval('q', id) FROM t`, with `max` forgotten, went on long after its timeout of 1 s. On a quiet machine a batch ended soon enough to hide that.

**Cause:** Each call waits for a tick, and none asked whether the statement was still wanted.

**Fix:** Each asks before it begins.

**Test:** `test_a_timeout_stops_a_statement_that_sets_a_sequence_for_each_row` in `tests/schemas/test_sequence_calls.py`.

**Cost:** None.
