# A node that was both shed and cut off never returned

**Showed as:** Seed 500460 of the coordinator's simulation. A node with a slow disk also lost a link. After both were mended it
stayed out for good, and went on blaming its disk.

**Cause:** A node that was cut off is let in once it has reached those peers. It was told to try them only if the link was the
reason that it was given, and being shed came first.

**Fix:** Every node that is left out is told whom it must reach, whatever reason it is given.

**Test:** `crates/control/src/simulation/tests/cuts.rs`,
`a_node_that_is_left_out_for_both_a_link_and_its_disk_returns_once_both_are_mended`
