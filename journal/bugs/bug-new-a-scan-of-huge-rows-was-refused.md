# A scan of huge rows was refused

**Found by:** two models that tested backups and large statements from outside.

**Showed as:** `SELECT *`, `DELETE` and `ALTER TABLE` got SQLSTATE 53200 for rows of 6 or 8 MiB on an idle node of 320 MiB. So did reading rows of 60 MB at 1 GiB.

**Cause:** A row is held about ten times on its way to a client. Statements stop at 70% of `--memory`, and the tables had 55%. Rows on their way also counted as kept memory, which has only a third. A rewrite had 16 parts under way, however large their rows.

**Fix:** Before a scan of rows of over 1 MiB, the owner has rows go to disk until there is room for 16 such (`Spill::lend`). Rows on their way count as running work. A rewrite bounds its parts by their bytes. The deletion still failed once, probably since its own parts had filled the node. Its scan is now begun again if it is refused after it has found some rows.

**Test:** `test_a_table_of_huge_rows_that_fills_memory_is_read_altered_and_deleted` in `tests/memory/test_large_rows.py`. Rows of 16 MB at 320 MiB, and of 60 MB at 1 GiB, were also read once.

**Cost:** Such a scan can wait for 3 s, and pushes other rows out of memory. A row of over a twentieth of `--memory` may be accepted, and still be too large to read.
