# A CREATE moved a snapshot whose time was known

**Found by:** a model that tested transactions and SQL from outside.

**Showed as:** Under `REPEATABLE READ`, a copy had rows from after the transaction's `current_tick()`, which `SUBSCRIBE ... AFTER` then gave again.

**Cause:** After a change to the catalog, a snapshot moves to the latest time if nothing that was read has changed. The time itself did not count as read.

**Fix:** It does.

Our first try counted `now()` too. A model that attacked it found that a session's first temporary table then failed after any `DEFAULT now()`.

**Test:** `test_a_create_leaves_the_time_that_the_client_was_told` in `tests/transactions/test_isolation.py`.

**Cost:** A transaction that has used `current_tick()` or `statement_timestamp()` fails if it builds on what has been created since, its session's temporary schema included.
