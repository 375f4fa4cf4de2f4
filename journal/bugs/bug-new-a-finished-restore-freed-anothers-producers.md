# A finished restore freed the producers that a later one held back

**Showed as:** A dump was restored. Later its table was emptied, and a second restore failed half way. Running the first again was refused,
but it let the producers go on. They would then have skipped the batches whose rows were missing.

**Cause:** The [record of a finished restore](bug-new-an-interrupted-restore-held-producers-for-good.md) stopped counting only while a
table was empty, or once the same dump had sent new rows. It knew nothing of another dump, or of a try that had sent none.

**Fix:** A restore that finds a table empty records that, before it holds any producer back (`files::refills`). The record of a finished
restore counts only if no other load has set out to fill one of its tables since.

**Test:** `tests/loading/test_restoring.py`, `test_a_finished_restore_lets_no_producer_go_that_a_later_one_holds_back`.

**Cost:** One more small write for each table that a restore finds empty, whose row stays.
