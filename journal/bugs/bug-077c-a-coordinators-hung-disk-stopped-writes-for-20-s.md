# A coordinator's hung disk stopped writes for over 20 s

**Showed as:** a node whose disk hangs is evicted after about 6 s. If it was the coordinator, no write was taken for 24 s.

**Cause:** it resigned first, and its successor began a generation with it. That generation's recovery waited for the disk, and
a disk is given three times as long in a recovery, which loads it.

**Fix:** a sync that began before the generation did is not slow because of that load. Once it has taken 6 s, its node is evicted.

**Test:** `crates/control/src/simulation/tests.rs`, `a_coordinator_whose_disk_hangs_is_evicted_as_soon_as_any_other_node`.
