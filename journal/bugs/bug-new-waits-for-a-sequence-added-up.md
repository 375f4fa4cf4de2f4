# Waits for a sequence added up

**Found by:** a model that tested transactions from outside.

**Showed as:** Without a quorum, inserts that needed one sequence got 57P03 after 13, 26 and 39 s. `statement_timeout` ended none of them.

**Cause:** Each waited for the block's mutex without a bound, and then asked the cluster itself.

**Fix:** Those who wait share the error of the one that asks. Both waits end when the statement is cancelled.

**Test:** `test_statements_that_need_one_sequence_wait_for_a_failure_together` in `tests/schemas/test_sequences.py`.

**Cost:** A cancelled draw may skip values.
