# Lookups waited for an index that was not built

**Showed as:** While an index was being built, lookups in its table waited. An `UPDATE` did so under its lock, and held
up every `INSERT`.

**Cause:** A scan is planned onto an index as soon as the catalog has it, and owners answer only once it is complete.

**Fix:** A read that has no row after 50 ms asks a worker of its own node. It reads the relation itself if the index is
not built, has trailed for 3 s, or has failed for lack of memory.

**Test:** `tests/subscriptions/test_readers.py`, `test_a_lookup_does_not_wait_for_an_index_that_is_not_built`

**Cost:** Such a lookup scans its relation, as it would without the index.
