# A drain that did not fit was started

**Showed as:** with every node up, reads and writes stopped for good after a drain of a cluster whose memory held retained
history (54a), or after several drains at once (89a). A drain that the other disks could not hold never ended, and stopped writes (53c).

**Cause:** only the command checked, before it asked. It counted live bytes, no disk, and no drain that began at the same moment.

**Fix:** the coordinator plans the moves of each drain along with those under way, and refuses it if a node would gain shards
beyond its room in memory or on disk (`control::coordinator::capacity`). Nodes report the bytes that their workers store.

**Test:** `crates/control/src/simulation/capacity.rs`: `of_drains_that_start_together_as_many_are_done_as_fit_in_memory` and
`a_drain_that_does_not_fit_on_the_disks_is_refused_unless_it_is_forced`.

**Cost:** such drains are refused, unless `--force` is given, and `POST /drain` now takes `force` too. Three messages changed
and one is new. Each worker adds up its arrangements' sizes twice a second. What is written during a drain is not foreseen.
