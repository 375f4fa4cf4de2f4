# Queries cut their batches by rows

**Found by:** a model that tested large statements from outside.

**Showed as:** On an idle node of 320 MiB with 120 MiB of rows, `GROUP BY` a text of 2 KiB got SQLSTATE 53200. So did `ORDER BY` one of 1 MiB, and a `DELETE` of 96 MiB that read a table of eight rows.

**Cause:** DataFusion's batches have 8,192 rows, so each spilled file was one batch, and their merge held them all. Each join gathered as many rows. A staged `DELETE` also stayed charged for the batches that its parts freed later, which came to 91 MiB.

**Fix:** Sorts, groupings and joins measure their first rows, and get batches of about 256 KiB of text (`sql::session::wide_rows`). A merge reads a bounded number of files. On a tight node operators spill at half the size that they did, and a scan wakes the workers if rows are due to go to disk. A deletion hands on copies.

With only the first of these, groups of 1 MiB still failed in two runs of six.

**Test:** `test_long_texts_are_grouped_on_disk` and `test_a_large_deletion_may_join_its_rows_to_a_small_table` in `tests/memory/test_large_rows.py`.

**Cost:** Rows with over 32 bytes of text come in smaller batches, and a very large sort merges in more passes. Neither was timed. Rows that are short at first and long later still get large batches.
