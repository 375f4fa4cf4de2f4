# A sink missed the emptying of one partition

**Found by:** two models that tested sinks from outside.

**Showed as:** After `TRUNCATE` or `DROP` of one partition, the table lacked those rows for good, and the sink said `running`.

**Cause:** The writer noticed the new file, and connected again. Its successor knew nothing of that, and asked only whether the whole table was empty.

**Fix:** Each commit records a digest of the files, and the number of rows. A writer that finds other files counts the rows, and fills the table again if some are missing.
Filling it after any new file would have reset its other columns at each new partition or `VACUUM FULL`. Counting at every start would scan a large table every 5 s while the sink retries.

**Test:** `test_it_is_filled_again_if_one_partition_is_emptied_but_not_if_one_is_added_or_rewritten` in `tests/connectors/test_postgres_sink.py`.

**Cost:** One count after each change of files, and at the upgrade. A partition that is dropped on purpose is filled again, or the sink shows an error. During an upgrade, a node of the last release can't end a newer writer that hangs, and waits up to two minutes for the server to.
