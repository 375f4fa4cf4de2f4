# A chain of snapshots was fetched again and again

**Showed as:** A replica kept asking its owner for the same files ([193](../193-what-did-independent-searches-find.md)).

**Cause:** The replica had a newer base than the owner's chain, and its store kept that in place of what it had fetched.

**Fix:** The owner notices, and saves a new base.

**Test:** None of its own.
