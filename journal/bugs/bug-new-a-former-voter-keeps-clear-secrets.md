# A former voter keeps secrets in the clear

**Showed as:** After secrets were sealed, a search of the nodes' folders still found one on a node that had lost its vote before.

**Cause:** Only voters write their logs again. A node that has lost its seat must keep its log as it is.

**Fix:** None yet. It would have to install the leader's snapshot. See [852](../852-how-are-secrets-sealed.md).

**Test:** `tests/known_bugs/test_secrets_of_former_voters.py`, which is expected to fail.

**Cost:** Change the passwords that were ever kept in the clear.
