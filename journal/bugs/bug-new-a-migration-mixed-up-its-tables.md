# A migration mixed up its tables

**Found by:** two models that tested from outside, one of them by random runs. A model that reviewed the first fix found the cases of sequences, views and types.

**Showed as:** Another session dropped a view or an index during a migration, whose commit then left a table empty or with another's rows. A commit renamed or dropped a relation that another had made since, or stored labels that its column's enum lacked.

**Cause:** A transaction's statements are run again on each new catalog. Provisional ids were counted anew each time, while the rows kept the first ones. Names could come to stand for other things.

**Fix:** Each statement has its own range of provisional ids, and a footprint: what it touched, and the types of the table that it made. To run it again fails with 40001 unless the footprint covers the new run (`sql::catalog::deferred`).

**Test:** `test_each_table_of_a_migration_keeps_its_rows_while_others_add_and_drop_views` in `tests/schemas/test_concurrent_migrations.py`, the test after it, and those from `test_a_commit_never_renames_a_table_that_another_has_made_since` on.

**Cost:** A migration gets 40001 if others create more than 64 views and indexes on a table that it has rewritten.
