# RESET dropped the isolation level

**Showed as:** A connection that had asked for a level on connecting lost it at `RESET`
([193](193-what-did-independent-searches-find.md); case 107b).

**Cause:** `RESET` went back to the server's defaults.

**Fix:** It goes back to what was asked for on connecting.

**Test:** `tests/test_commits.py`, `test_a_reset_goes_back_to_what_was_asked_for_on_connecting`.
