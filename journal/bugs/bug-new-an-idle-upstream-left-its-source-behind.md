# An idle upstream left its source behind for 15 s

**Found by:** a model that asked why one of its tests took 16 s.

**Showed as:** `RELOAD` of one row took 15.0 s, and the source's lag grew meanwhile, though nothing was to be delivered.

**Cause:** A source has caught up once it has received the log as far as that is flushed. PostgreSQL flushes whole pages, and so may stop in the middle of a record. The rest follows only with a commit,
or with the record that its background writer adds every 15 s. With the standstill of a source that gets nowhere, this would have failed reads too.

**Fix:** If an end of the log has been out of reach for a second, and the log has not grown, the source makes an empty commit.

**Test:** `test_an_idle_log_that_is_flushed_up_to_the_middle_of_a_record_does_not_leave_the_source_behind` in `tests/connectors/test_postgres_source_outages.py`.

**Cost:** One transaction id upstream each time.
