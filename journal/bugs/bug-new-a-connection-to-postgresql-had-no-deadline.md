# A connection to PostgreSQL had no deadline, or the server's

**Found by:** a model that tested the PostgreSQL connectors from outside.

**Showed as:** After a host vanished, a snapshot said for ever that it waited for transactions, and a sink stalled for minutes. Under `transaction_timeout`, a large transaction never arrived.

**Cause:** The replication library opened its own socket, with no keepalive. Ours had one, but keepalives are not sent while data is unacknowledged. Each kind of connection had its own list of settings.

**Fix:** Every socket comes from `Server::connect_with`, with keepalives and `TCP_USER_TIMEOUT`. The library takes no socket from its caller, so `source/replication.rs` now holds the conversation, with the library's framing and `postgres-protocol`'s passwords. A snapshot also probes the server every 2 s, which notices one that is frozen. We set no limit on a silent stream of the log: a sender that passes over a large transaction answers only at half of `wal_sender_timeout`.

**Test:** `test_a_snapshot_gives_up_a_connection_that_has_gone_silent` and `test_the_servers_transaction_timeout_ends_neither_a_snapshot_nor_the_log` in `tests/connectors/test_postgres_connections.py`. `test_a_snapshot_starts_again_if_the_servers_processes_freeze` in `tests/connectors/test_postgres_source_limits.py`.

**Cost:** About 160 lines of protocol are ours. A snapshot has one more connection. Linux also counts a peer that reads nothing as silent, so a sink whose `COPY` is blocked for 30 s starts its transaction again.
