# An added column hid its new domain's default

**Found by:** a model that tested transactions and changes of schema from outside.

**Showed as:** A column from `ADD COLUMN` that was then given a domain stored NULL.

**Cause:** An added column has `DEFAULT NULL`, so that producers may leave it out.

**Fix:** That default gives way to a new domain's.

**Test:** `tests/transactions/test_session_differences.py`.

**Cost:** None.
