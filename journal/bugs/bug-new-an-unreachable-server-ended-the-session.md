# A server that could not be reached ended the creator's session

**Found by:** a model that tested the guards from outside, as a user with few rights.

**Showed as:** A wrong port in `CREATE SOURCE` was answered with `FATAL`, and the client's own connection was closed.

**Cause:** Any error with SQLSTATE 08006 was taken for the loss of the client.

**Fix:** The connection says whether it is the one that has ended.

**Test:** `tests/connectors/test_unreachable_servers.py`.

**Cost:** none.
