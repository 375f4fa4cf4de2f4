# A source retried for ever what could not pass

**Found by:** a model that tested the PostgreSQL connectors from outside. A model that used Deltrie beside PostgreSQL found the view's state.

**Showed as:** `CREATE SOURCE` and `RELOAD` never returned if two tables would get one name, or the slot was in another database. One value that was not UTF-8 held up all tables for good. Between failures the source said `running`, and a view of a stopped table was `current`.

**Cause:** Every error counted as an outage, and each attempt's first report erased the last one's error.

**Fix:** An error stays on show until an attempt gets further. A statement fails with it after 15 s of retrying. `CREATE` tries all tables in one catalog. An error in decoding the log reloads the source, and a snapshot moves the slot past that place without decoding it. A value that the server can't print stops its table.

**Test:** `test_a_snapshot_that_keeps_failing_ends_its_statement_and_shows_why` and `test_a_reload_works_in_another_database_of_the_same_server` in `tests/connectors/test_postgres_source_limits.py`. `test_text_that_is_not_utf_8_stops_only_its_own_table`, `test_two_tables_that_would_get_one_name_are_refused` and `test_a_view_of_a_stopped_table_is_called_failed` in `tests/connectors/test_postgres_source_ddl.py`.

**Cost:** An outage of over 15 s during a snapshot now fails the statement, though the source stays and goes on.
