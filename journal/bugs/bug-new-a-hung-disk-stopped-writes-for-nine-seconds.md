# A hung disk stopped writes for nine seconds, and not six

**Showed as:** At be0037a the disk of one node of three hung, and a producer on another waited 9.0 to 9.5 s, in four runs. Such a node is to be evicted after 6 s.

**Cause:** The 6 s were of blame. A sync that is under way earns none for its first 1.5 s, and blame fades while it is earned, so 6 s of it take 6.7.

**Fix:** A node that reports that one sync has taken 6 s has all that blame at once. That [already held](bug-077c-a-coordinators-hung-disk-stopped-writes-for-20-s.md) for a
sync that began before the generation. The producer then waited 7.3 s in each of two runs, which includes the wait for the next test of the disk, its report, and the takeover.

**Test:** `crates/control/src/simulation/tests.rs`, `a_node_is_evicted_as_soon_as_it_reports_that_a_sync_has_taken_six_seconds`.

**Cost:** A disk that stalls once for 6 to 8 s now costs an eviction.
