# A retraction got a default that had changed

**Found by:** a model that tested SQL.

**Showed as:** After `ADD c INT DEFAULT 5` and `DROP DEFAULT`, an older producer's retraction was acknowledged, and its row stayed.

**Cause:** It got the present default. Only those that vary by themselves were refused.

**Fix:** A column remembers that its default has been altered, which dumps and backups write as `HAD OTHER DEFAULT`. It then counts as one that varies. No value can be filled in instead, since rows may have been written under either default.

That fix left out `INSERT` with `_diff`, which now passes the same check as `COPY`. A model that tested the core then found two more ways to part a default from its rows: a first `SET DEFAULT` on a column that writers could leave NULL, and a new type. So the rule no longer looks at the kind of statement. It converts the old default as the rows are converted, and compares that with the new one (`sql::catalog::alter::other_default`).

The first version kept no such record, and the second none of which tables came from the first. So the rows of their tables are looked at once: at the upgrade of a folder, and before the restore of a dump or a backup. A default that every row holds has not been altered in any way that matters. Any other is marked. [830](../830-how-does-a-retraction-keep-up-with-a-default.md) and [900](../900-which-stored-defaults-can-be-trusted.md) have the choices.

A table's new time zone was a third way to part a default from its rows, and defaults were compared in UTC instead of the table's zone. Both are mended.

**Test:** `tests/schemas/test_changed_defaults.py` and `tests/upgrades/test_defaults_before_the_upgrade.py`.

**Cost:** A writer must give such a column to retract, even if no row has the old default. So must an `INSERT` that left out one with `DEFAULT current_date` to retract today's row, though it can say `DEFAULT`. A `USING` that names another column always counts as a change. Each statement that retracts a row of its own transaction in this way reads all that this has written to the table.
