# Upserts of rows on a slow disk stop the ticks

**Found by:** a model that looked into why `tests/test_spilling.py` sometimes failed on a busy machine.

**Showed as:** A batch of 50,000 upserts into a table larger than memory got `UNAVAILABLE`.

**Cause:** A batch takes effect in one tick, and each upsert reads the chunk that has its old row. One such batch made 10,689 reads, of 355 MiB, which was nearly the whole table. Another read 673 MiB and took 12.1 s, on a disk that other programs were saturating. Ticks are sized by bytes and computing, and a request does not wait for one that is slow but moving.

**Fix:** None yet, and none was tried. A request could wait for as long as its tick makes progress, and intake could count reads.

**Test:** `test_upserts_of_rows_on_a_slow_disk_do_not_stop_the_ticks` in `tests/known_bugs/test_cold_upserts.py`, which is expected to fail.

**Cost:** None yet.
