# A hung writer kept its lock if its user took another role

**Found by:** a model that tested the PostgreSQL connectors from outside.

**Showed as:** After its node froze, the next writer waited until PostgreSQL found the connection dead.

**Cause:** Backends were ended only if they belonged to `current_user`, and they belong to the session's user.

**Fix:** They are ended as the session's user. The server also ends a writer that idles in a transaction for two minutes.

**Test:** `test_a_new_writer_ends_a_hung_one_whose_user_takes_another_role` in `tests/connectors/test_postgres_sink.py`.

**Cost:** None.
