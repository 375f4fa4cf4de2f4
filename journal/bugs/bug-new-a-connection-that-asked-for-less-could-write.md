# A connection that asked only to read, or to be another user, could write

**Showed as:** With `options='-c transaction_read_only=on'` or `'-c session_authorization=reader'`, an administrator's connection could write.

**Cause:** Neither is among the settings, and what can't be set is passed over on connecting.

**Fix:** The first sets `default_transaction_read_only`. The second is refused, unless it names the connection's own user.

**Test:** `tests/security/test_security.py`, `test_a_connection_that_asks_only_to_read_cannot_write` and
`test_a_connection_that_asks_to_be_another_user_does_not_keep_its_rights`.

**Cost:** A client that sent either, and wrote all the same, must stop sending it.
