# A copy doubled the rows whose commits were not yet flushed

**Found by:** a model that tested migrations upstream from outside.

**Showed as:** With `synchronous_commit = off` and a log that stalled for two seconds, a table without a key that was being copied got rows twice, for good.

**Cause:** A copy needs a place in the log after all commits that its snapshot sees. The source waited three times `wal_writer_delay` for the log to be flushed that far, and then took a place before them. It gave up because the log may end in an open transaction's records, which nothing flushes.

**Fix:** It makes an empty commit after those records, which the server must flush, and waits without a limit. A logical message would be flushed at once, but other consumers of the log would get it, so that was not built.

**Test:** `test_a_copy_gets_no_row_twice_while_the_log_is_slow_to_be_flushed` in `tests/connectors/test_postgres_source_outages.py`.

**Cost:** A migration or a check on a busy upstream uses one transaction id there.
