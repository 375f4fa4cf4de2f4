# A retraction got a default that had changed

**Found by:** a model that tested SQL.

**Showed as:** After `ADD c INT DEFAULT 5` and `DROP DEFAULT`, an older producer's retraction was acknowledged, and its row stayed.

**Cause:** It got the present default. Only those that vary by themselves were refused.

**Fix:** A column remembers that its default has been altered, which dumps and backups write as `HAD OTHER DEFAULT`. It then counts as one that varies. No value can be filled in instead, since rows may have been written under either default.

That fix left out `INSERT` with `_diff`, which now passes the same check as `COPY`. A model that tested the core then found two more ways to part a default from its rows: a first `SET DEFAULT` on a column that writers could leave NULL, and a new type. So the rule no longer looks at the kind of statement. It converts the old default as the rows are converted, and compares that with the new one (`sql::catalog::alter::other_default`).

**Still open** for a default that was altered at the cluster's first version, and no fix is possible. That version keeps only the present default. We gave its release two histories: a row that got `DEFAULT 5` before `SET DEFAULT 6`, and a row that was written with a 5 under `DEFAULT 6`. The dump has the same statement and the same bytes for both. In the second, a retraction that leaves the column out must be taken, since it may come before its insertion. To mark every default at the upgrade would stop all released producers that retract without a column, and to mark those with other values in the table would stop the second. An operator who knows of such a change can set another default and then the present one again.

**Test:** `tests/schemas/test_changed_defaults.py`. `tests/known_bugs/test_defaults_before_the_upgrade.py` has the rest.

**Cost:** A writer must give such a column to retract, even if no row has the old default. So must an `INSERT` that left out one with `DEFAULT current_date` to retract today's row, though it can say `DEFAULT`. A `USING` that names another column always counts as a change. Each statement that retracts a row of its own transaction in this way reads all that this has written to the table.
