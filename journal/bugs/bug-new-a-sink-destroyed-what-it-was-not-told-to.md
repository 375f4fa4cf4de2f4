# A sink destroyed what it had not been told to

**Found by:** models that tested the connectors from outside, and one that listed unsafe defaults.

**Showed as:** A sink emptied any table that it was pointed at. Out of a backup, it wrote old rows over a newer sink's topic, or fought another for a table for ever.

**Cause:** The sink that was created later always won, and a restore gave every sink a new time of creation.

**Fix:** A sink takes only a destination that is its own, or empty and nobody's. `replace = true` notes the one destination that it may overwrite. A backup leaves that note out.

**Test:** `test_it_deletes_rows_or_takes_anothers_table_only_if_it_is_told_to` in `tests/connectors/test_postgres_sink.py`. `test_out_of_a_backup_one_that_was_replaced_does_not_take_its_table_back`, and `test_it_takes_anothers_topic_only_if_it_is_told_to_and_never_out_of_a_backup` in `tests/connectors/test_kafka_sink.py`.

**Cost:** A script that drops a sink and creates it again needs the option.
