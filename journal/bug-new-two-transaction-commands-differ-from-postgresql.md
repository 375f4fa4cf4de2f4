# Two transaction commands differ from PostgreSQL's

**Shows as:** Outside a transaction, `RELEASE s` and `ROLLBACK TO s` fail with SQLSTATE 3B001, where PostgreSQL gives 25P01. And a new
default mode, as in `SET default_transaction_isolation = serializable; BEGIN`, applies to a `BEGIN` in the same message. In PostgreSQL it
waits for the next transaction. Random scripts that were compared with PostgreSQL 15 showed both.

**Cause:** `find_savepoint` in `crates/gateway/src/transaction.rs` does not ask whether there is a transaction. The second is what
`tests/test_isolation.py` demands, so to mend it that test must change too.

**Left open:** No fix has been tried. Take either code for "no such savepoint", and send a new default in a message of its own.

**Test:** `tests/known_bugs/test_promises.py`, `test_a_savepoint_named_outside_a_transaction_has_postgresqls_error`, which is expected to
fail. `test_serializable_allows_no_write_skew_however_it_is_set` shows the second difference, and passes.
