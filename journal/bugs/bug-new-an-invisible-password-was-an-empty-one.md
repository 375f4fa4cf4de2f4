# A password of invisible characters was an empty one

**Showed as:** `PASSWORD` with only a soft hyphen was accepted, and then libpq could not sign in with it. So was one with U+1D2C.

**Cause:** Normalising drops such characters. If none is left, libpq hashes the password as it was typed, but the node hashed the empty text.
libpq does the same if a character is newer than Unicode 3.2, or deprecated, though normalising would replace it.

**Fix:** Such a password is refused, as an empty one is.

**Test:** `tests/security/test_security.py`, `test_a_password_that_could_not_sign_in_is_refused`.

**Cost:** None. One that was set before still counts as empty, until it is changed.
