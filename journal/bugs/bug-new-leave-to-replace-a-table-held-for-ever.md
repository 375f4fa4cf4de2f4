# Leave to replace a table held for ever, and on other servers

**Found by:** a model that tested clients and connectors from outside.

**Showed as:** A sink was created with `replace = true` on a trial server. `ALTER SECRET` pointed it at the real one, whose table it emptied.

**Cause:** The leave was kept for good, and named the table by its database and its id. Servers that ran the same migrations share both.

**Fix:** It is used up once the sink has the table. Until then it names the server's address and port too. The system's identifier would not do, since clones share it.

**Test:** `test_leave_to_replace_a_table_holds_once_and_on_one_server` in `tests/connectors/test_postgres_sink.py`.

**Cost:** After a failover between the statement and the sink's start, or the loss of its row in `deltrie_sinks`, the option must be given again.
