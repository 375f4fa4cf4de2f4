# A former voter keeps secrets in the clear

**Showed as:** After secrets were sealed, a search of the nodes' folders still found one on a node that had lost its vote before.

**Cause:** Only voters write their logs again. A node that has lost its seat must keep its log as it is.

**Fix:** It asks the leader for a snapshot from after the erasure, and installs that. See [986](../986-how-is-a-former-voters-log-erased.md).

**Test:** `tests/security/test_secrets_of_former_voters.py`, and `crates/consensus/tests/cluster/erasure.rs`.

**Cost:** One small request every 5 s from each node that has lost its seat.
