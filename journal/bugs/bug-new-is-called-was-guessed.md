# A sequence's `is_called` was guessed

**Found by:** a model that tested transactions and changes of schema from outside.

**Showed as:** After `setval(s, 500, false)` it showed 499 and true.

**Cause:** The guess is older than the flag.

**Fix:** It is guessed only for a sequence that nobody has set.

**Test:** `tests/transactions/test_session_differences.py`.

**Cost:** One that was set under a4d8d79 shows its next value and false, until it is used.
