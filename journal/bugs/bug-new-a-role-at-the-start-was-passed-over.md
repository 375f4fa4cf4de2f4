# A connection that asked for a lesser role kept all its rights

**Showed as:** With `options='-c role=reader'`, an administrator's connection could write. `SET ROLE` was refused.

**Cause:** What a client asks for on connecting is passed over if it can't be set, since drivers send much unasked.

**Fix:** Such a connection is refused, unless the role is `none` or its own user.

**Test:** `tests/security/test_security.py`, `test_a_connection_that_asks_for_a_lesser_role_does_not_keep_its_rights`.

**Cost:** Such a client must sign in as the user that it means.
