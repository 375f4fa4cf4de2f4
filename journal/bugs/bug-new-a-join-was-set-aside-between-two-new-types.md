# A join was set aside for good between the new types of its two sides

**Found by:** a model that tested migrations upstream from outside.

**Showed as:** A key and its foreign key became `uuid` in one transaction. A view that joined on them failed with "operator does not exist: UUID = INTEGER".

**Cause:** The tables are altered one after the other, and a view that had once not fitted was never tried again.

**Fix:** It is tried again whenever an input gets a successor, unless it needs a column or a label that has gone.

**Test:** `test_a_join_outlasts_a_migration_that_gives_both_its_sides_a_new_type` in `tests/connectors/test_postgres_source_meanings.py`.

**Cost:** None.
