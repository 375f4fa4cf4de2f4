# A password of invisible characters was an empty one

**Showed as:** `PASSWORD` with only a soft hyphen was accepted, and then libpq could not sign in with it.

**Cause:** Normalising drops such characters. If none is left, libpq hashes the password as it was typed, but the node hashed the empty text.

**Fix:** Such a password is refused, as an empty one is.

**Test:** `tests/test_security.py`, `test_a_password_of_invisible_characters_is_refused`.

**Cost:** None. One that was set before still counts as empty, until it is changed.
