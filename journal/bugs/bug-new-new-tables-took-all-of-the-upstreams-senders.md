# New tables took all of the upstream's senders

**Found by:** a model that tested migrations upstream from outside.

**Showed as:** Ten tables were created beside one open transaction. The source could then not open its own log, and no table got a change until that transaction ended.

**Cause:** Each copy opened senders with no limit. One that waits for open transactions outlives its connection, and nothing ended it.

**Fix:** A copy first waits for one of two lanes, or of two others if it waits for no transaction. Each lane's temporary slot has a fixed name, by which a copy ends what the last has left.

**Test:** `test_new_tables_beside_an_open_transaction_do_not_lock_the_source_out` in `tests/connectors/test_postgres_source_outages.py`.

**Cost:** A third copy of a kind waits for one of the first two, and its table stands still for that much longer.
