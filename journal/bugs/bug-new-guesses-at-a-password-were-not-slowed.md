# Guesses at a password were not slowed

**Showed as:** A node answered wrong SCRAM proofs as fast as they came.

**Cause:** Only the slow hash was rationed, and over SCRAM the client computes it. On the other ports a right password skipped that queue, so a guesser need not wait in it.

**Fix:** [All ports take turns by address and name](../851-how-are-guesses-at-a-password-slowed.md).

**Test:** `tests/security/test_guessing.py`.
