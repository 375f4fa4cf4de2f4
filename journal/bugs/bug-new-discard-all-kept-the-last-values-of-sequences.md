# DISCARD ALL kept the last values of sequences

**Found by:** a model that tested drivers and dumps from outside.

**Showed as:** A pool's next client got the last one's id from `lastval()`.

**Cause:** It was left out of the reset.

**Fix:** It is reset.

**Test:** `test_discard_all_forgets_the_last_values` in `tests/schemas/test_sequence_calls.py`.

**Cost:** None.
