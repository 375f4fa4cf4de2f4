# A restore that was given up let producers skip batches

**Showed as:** After a restore had stopped half way, a producer was told the dump's number and went on from there, though the rows of
its earlier batches were missing.

**Cause:** The numbers go in before the rows, so that no producer doubles any, and nothing said that the rows had yet to come.

**Fix:** The numbers first go in with a mark, which the restore takes off once every table has been read back. A producer with that
mark can neither ask for its number nor send, and no dump passes the number on. Running the restore again frees it, and so does `DROP PRODUCER`.

**Test:** `tests/loading/test_restoring.py`, `test_a_producer_cannot_skip_the_batches_that_a_restore_has_not_brought`.

**Cost:** A producer that starts during a restore is refused, and so is a dump. A restore writes each number twice.
