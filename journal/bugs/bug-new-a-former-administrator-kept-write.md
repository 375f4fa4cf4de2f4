# A former administrator could write, though that was never granted

**Showed as:** After `GRANT ADMINISTER` and `REVOKE ADMINISTER`, a user who could only read before had `WRITE` on every table.

**Cause:** Only a user's highest right was kept, and `REVOKE` went one step down from it.

**Fix:** The catalog notes that an administrator was a reader, until `WRITE` is granted too.

**Test:** `tests/security/test_security.py`, `test_a_former_administrator_may_write_only_if_that_was_granted`.

**Cost:** One optional field in a user's entry. Earlier builds kept no such note, so those whom they made administrators still keep `WRITE`.
