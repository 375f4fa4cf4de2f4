# A load could not be run again after a week

**Showed as:** With `--producer-idle-seconds 1`, a restore that had been interrupted could never be finished: "number 1 is too old to
check". By default the same befell any load of several batches after a week. Its error said that the file had changed, and advised a
`--label`, which would have doubled the rows that were in.

**Cause:** A load that is run again sends all its batches again, but the record of an idle producer kept only its last.

**Fix:** The records of loads are not trimmed.

**Test:** `tests/writes/test_producers.py`, `test_a_load_can_be_run_again_however_long_it_has_been_idle`.

**Cost:** A load keeps about 12 bytes for each of its batches, which hold up to 32,768 rows, also after its table is dropped.
