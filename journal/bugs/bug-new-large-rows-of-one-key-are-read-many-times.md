# The large rows of one key are read many times

**Found by:** a model that attacked the fix for large rows from outside.

**Showed as:** A lookup of one key with 120 rows of 3 MB had read 14.8 GB after 25 s, and was unfinished. A scan of them takes 2 s. A view that joins on the key stalls too. Rows of 1 MB, which went to disk before too, are now read 36 times each, against 5.

**Cause:** It came with [the fix that lets such rows go to disk](bug-new-rows-of-megabytes-never-went-to-disk.md). A summary can't order rows within a key. So for each row a sweep compares the next rows of all runs, and keeps only `MAX_LONE_ROWS_BYTES` of them. That was read from the code.

**Fix:** None yet. There was no time to try one, such as keeping the hash of a lone row with its summary. The other fix stays, since the bug that it mends stopped the whole cluster.

**Test:** `test_the_large_rows_of_one_key_are_read_only_a_few_times` in `tests/known_bugs/test_large_rows.py`, which is expected to fail.

**Cost:** None yet.
