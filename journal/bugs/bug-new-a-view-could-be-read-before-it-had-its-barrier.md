# A materialized view could be read before it had its barrier

**Found by:** the manual, which admitted it. A model showed it from outside.

**Showed as:** After `REVOKE READ` had returned, the user's own materialized view still failed for a new row that a granted view hides, until it had been rebuilt.

**Cause:** The barrier comes with a successor, and the old version was served meanwhile.

**Fix:** A user without `READ` can't read a version that lacks its barriers, or anything made from it. That is judged with the other rights, so it also ends a subscription.
A plain view that is reached through a function now counts too.

**Test:** `tests/security/test_view_barriers.py`, `test_a_view_tells_nothing_of_hidden_rows_once_read_is_revoked`.

**Cost:** after a restore or `REVOKE READ`, such a user gets 55000 from that view for as long as its build takes.
