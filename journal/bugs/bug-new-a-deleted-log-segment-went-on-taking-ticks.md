# A deleted log segment went on taking ticks

**Showed as:** In eight simulated runs, a replica never stayed whole.

**Cause:** The segment had been deleted while it was open.

**Fix:** Once that is found, ticks go to a new segment. See [281](../281-what-did-the-long-simulation-find.md).

**Test:** `crates/store/src/tests/cases.rs`, `once_the_open_segment_is_found_deleted_ticks_go_to_a_new_one`.
