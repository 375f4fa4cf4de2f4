# A load that another user ran again doubled its rows

**Showed as:** The table held the file twice.

**Cause:** A load is a producer, and each user has producers of its own.

**Fix:** Producers whose names start with `deltrie load: ` are the same for all users.

**Test:** `tests/security/test_security.py`, `test_a_load_that_another_user_runs_again_doubles_nothing`.

**Cost:** Any writer can end or drop a load's producers. It could already delete the rows.
