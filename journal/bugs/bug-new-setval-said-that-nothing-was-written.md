# `setval` said that nothing was written

**Found by:** a model that tested the core from outside.

**Showed as:** During a stall of the disk it failed with SQLSTATE 57P03, and then took effect.

**Cause:** An unknown outcome was made into that error for all changes to a sequence. That is right only for `nextval`, which at worst skips values.

**Fix:** Only `nextval` does so. `setval` gives 40003.

**Test:** `tests/schemas/test_sequence_faults.py`.

**Cost:** None.
