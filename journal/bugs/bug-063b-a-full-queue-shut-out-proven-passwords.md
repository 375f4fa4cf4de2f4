# A full queue shut out passwords that had been right

**Showed as:** The administrator got 503 while a stranger was guessing.

**Cause:** A place in the queue was asked for before the proven passwords were looked at, and one connection could take 4,096
places.

**Fix:** A connection can start only a few calls (bug 62a), and there is no queue of places to fill: [attempts wait by address and name](../851-how-are-guesses-at-a-password-slowed.md).

**Test:** `tests/security/test_guessing.py`, and `tests/security/test_ways_in.py`,
`test_a_stranger_cannot_start_a_crowd_of_calls_but_a_user_can`.
