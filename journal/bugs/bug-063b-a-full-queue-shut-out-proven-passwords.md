# A full queue shut out passwords that had been right

**Showed as:** The administrator got 503 while a stranger was guessing.

**Cause:** A place in the queue was asked for before the proven passwords were looked at, and one connection could take 4,096
places.

**Fix:** A proven password needs no place, and a connection can take only a few (bug 62a).

**Test:** `crates/gateway/src/access.rs`, `a_password_that_has_been_right_passes_a_full_queue`, and `tests/security/test_ways_in.py`,
`test_a_stranger_cannot_start_a_crowd_of_calls_but_a_user_can`.
