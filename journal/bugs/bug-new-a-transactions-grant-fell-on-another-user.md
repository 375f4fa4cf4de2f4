# A transaction's grant fell on another user

**Found by:** a model that tested the core from outside.

**Showed as:** While a transaction with a `GRANT` was open, its user was dropped, and another created under that name. The commit gave the new one the right.

**Cause:** Changes are run again by their names at the commit. [The tables were pinned](bug-new-a-transactions-grant-fell-on-another-table.md), and the user was not.

**Fix:** A grant or a new password fails with SQLSTATE 40001 if the user's salted verifier has changed meanwhile. A revocation or a drop goes by the name, so that no user can hold it up. Our first try also compared with the snapshot's older catalog, and refused needlessly.

**Test:** `test_a_grant_does_not_fall_on_a_new_user_of_the_same_name` in `tests/security/test_deferred_grants.py`.

**Cost:** Such a transaction also fails if that user has only changed their password.
