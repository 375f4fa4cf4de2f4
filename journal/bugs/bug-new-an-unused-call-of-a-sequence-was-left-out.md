# An unused call of a sequence was left out

**Found by:** a model that tested transactions and SQL from outside.

**Showed as:** `SELECT count(*) FROM (SELECT setval('s', 100)) x` succeeded, and the sequence went on from 1.

**Cause:** Columns that nobody reads are not computed.

**Fix:** One with an effect is, in a stage of its own, since DataFusion would prune it again.

**Test:** `test_a_call_whose_value_is_not_used_has_its_effect` in `tests/schemas/test_sequence_calls.py`.

**Cost:** None.
