# The large rows of one key were read many times

**Found by:** a model that attacked the fix for large rows from outside.

**Showed as:** A lookup of one key with 120 rows of 3 MB had read 14.8 GB after 25 s, and was unfinished. A scan of them takes 2 s. A view that joins on the key stalls too. Rows of 1 MB, which went to disk before too, were read 36 times each, against 5.

**Cause:** It came with [the fix that lets such rows go to disk](bug-new-rows-of-megabytes-never-went-to-disk.md). A summary can't order rows within a key. So for each row a sweep compares the next rows of all runs, and keeps only `MAX_LONE_ROWS_BYTES` of them. It also read every chunk of the key just to count its updates.

**Fix:** A huge row on disk keeps an outline from its first read: its words, and the start, the hash and the SHA-256 of each long string (`trace::chunk::outline`). Rows are ordered by those. A chunk that is wholly within a key is counted by its summary. A search no longer loads the key's last huge row of every run, which the sweep then read again. The lookup now reads 1.2 times the rows' size.

We first took out `MAX_LONE_ROWS_BYTES`, but a scan then read each row twice.

**Test:** `the_huge_rows_of_one_key_are_read_a_few_times_however_many_runs_have_them` in `crates/trace/tests/model/huge_rows.rs`, and `test_the_large_rows_of_one_key_are_read_only_a_few_times` in `tests/memory/test_large_rows.py`.

**Cost:** About 2 KiB of memory for each such row, and one SHA-256 of it. Rows that are kept in SQL's order, as for `max`, are still read again if they differ only after the first 2 KiB of a string.
