# A dump of one table left out negative counts

**Showed as:** While a writer added and removed a row with the count -1, 26 of 60 runs of `deltrie dump --table` succeeded with a file that
lacked that row, but had the rest of its batch.

**Cause:** One query asked whether plain rows would do, and another, at a later time, read them. Plain rows pass over negative counts.

**Fix:** Both read one time, which a transaction holds, as for a dump of all tables.

**Test:** `tests/loading/test_load_and_dump.py`, `test_a_dump_of_one_table_leaves_out_no_count_that_has_just_become_negative`.

**Cost:** Both queries together must fit in the 10 minutes for which a time can be held. If the table is replaced between them, the dump
now fails, where it wrote the new one.
