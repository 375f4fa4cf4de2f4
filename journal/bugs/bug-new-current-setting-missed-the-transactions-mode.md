# `current_setting` missed the transaction's mode

**Showed as:** `current_setting('transaction_isolation')` was NULL in a serializable transaction, though `SHOW` knew it.

**Cause:** The transaction keeps this setting and `transaction_read_only`, and queries saw only the connection's.

**Fix:** Queries get both too, from where `SHOW` does.

**Test:** `tests/clients/test_postgres.py`, `test_a_query_can_ask_for_the_mode_of_its_transaction`.

**Cost:** None.
