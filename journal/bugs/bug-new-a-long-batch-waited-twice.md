# A long batch of upserts waited twice for a quorum

**Found by:** a model that checked clients' records from outside.

**Showed as:** It got its `UNAVAILABLE` after 26 s, where 15 are promised.

**Cause:** The error of its claim was dropped, and the batch then waited again as an ordinary write.

**Fix:** A claim that fails for an outage ends the write.

**Test:** `test_a_long_batch_of_upserts_waits_only_once_for_a_quorum` in `tests/memory/test_costly_rows.py`.

**Cost:** None.
