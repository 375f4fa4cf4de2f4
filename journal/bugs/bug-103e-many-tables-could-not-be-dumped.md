# A cluster with many tables could not be dumped

**Showed as:** With 1,500 tables, the dump's time was gone before their readers had connected.

**Cause:** All tables were opened at once, and nothing held the time meanwhile.

**Fix:** One transaction holds the time throughout, and 16 tables are read at once.

**Test:** `tests/loading/test_load_and_dump.py`, `test_many_tables_are_dumped_with_few_open_files`.
