# The lead does not cross a slow bridge

**Showed as:** In the coordinator's simulation, two of five voters reached the others only through a node whose syncs took 1 s. That node and the
two beyond it had every shard, and were a majority. Once one of the first two was elected, no tick committed for 600 s. Ticks went on when the disk was mended.
Nothing was lost. It breaks P49 of [the promises](../641-which-of-the-first-promises-were-kept.md).

**Cause:** A coordinator hands over only to a voter that it reaches, and whose syncs take at most 750 ms. The bridge is the only way to the other side,
and is never offered the lead, so the lead circles on the side that lacks data.

**Fix:** A slow voter takes its turn if it reaches a node that is sought. See [journal 342](../342-what-should-a-coordinator-inherit.md).

**Test:** `crates/control/src/simulation/tests/cuts.rs`, `the_lead_crosses_a_bridge_whose_disk_is_slow`.
