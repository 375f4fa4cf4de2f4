# A retried write forgot its script's draws

**Found by:** a model that tested the core from outside.

**Showed as:** `SELECT nextval('s'); INSERT ... currval('s')` committed after another session's `TRUNCATE ... RESTART IDENTITY`, so its id was given again.

**Cause:** A transaction that had only drawn values counted as blank. Its write was taken for a lone one, and was run again after SQLSTATE 40001, with no draws to check.

**Fix:** A write that follows a draw is not run again.

**Test:** `test_a_scripts_last_write_is_not_run_again_with_a_value_from_before_a_restart` in `tests/schemas/test_sequences.py`.

**Cost:** Its client gets the 40001.
