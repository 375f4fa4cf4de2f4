# A change to the catalog that was in doubt took effect after a read had shown that it did not

**Showed as:** Found by reading, as a relative of [102](bug-102-a-write-in-doubt-took-effect-after-a-read.md), and then shown in the simulation. A read that began while a change waited
behind a slow tick was answered from the catalog before it. So whoever got 40003 for a `DROP` could still see the table.

**Cause:** Reads waited only for ticks that were overdue, and the change had no tick yet. A node also went on asking for
a change after its caller had given up, even in a later generation, and the network could hold a request for as long.

**Fix:** The coordinator answers no read while it holds a change, and then names that change's tick. A change is
withdrawn when its caller gives up. If it gets a tick all the same, its node's vote strikes it from that tick, and no
tick commits without that vote.

**Test:** `crates/control/src/simulation/tests.rs`, `a_read_waits_for_a_change_to_the_catalog_that_is_behind_a_slow_tick`
and `a_change_that_reaches_the_coordinator_after_its_caller_has_given_up_takes_no_effect`,
and `crates/control/tests/cluster.rs`, `a_change_whose_caller_has_given_up_is_not_asked_for_again`.

**Cost:** A read that meets a `CREATE` or a `DROP` waits for its tick. Votes and commits have one more field each.
