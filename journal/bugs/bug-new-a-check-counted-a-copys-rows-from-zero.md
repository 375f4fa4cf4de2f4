# A check counted a COPY's rows from zero

**Found by:** a model that tested loads.

**Showed as:** `COPY` named the row before the one that broke a `CHECK`, and after its first batch none. `deltrie load` named none.

**Cause:** Rows were renumbered only in an error's message, and a check has its row in the detail.

**Fix:** `Relation::counting_from` renumbers both, and a load prints the detail.

**Test:** `test_a_check_counts_a_files_rows_from_one` in `tests/writes/test_load_times.py`.

**Cost:** None.
