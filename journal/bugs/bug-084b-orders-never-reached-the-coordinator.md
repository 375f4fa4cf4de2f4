# A node that heard ticks but could not reach the coordinator waited for ever

**Showed as:** Among 20 nodes, one got its ticks through a relay, and its link to the coordinator was cut. Its locks and
its producers' claims waited with no end.

**Cause:** Orders and complaints go straight to the coordinator, and nothing noticed that they were lost.

**Fix:** A member whose orders have been passed over by eight ticks, and for 5 s, stops speaking to its parent. The parent
reports that, the coordinator's probes go unanswered, and the member is evicted like any silent node.

**Test:** `crates/control/src/simulation/tests.rs`,
`a_member_whose_order_is_passed_over_by_tick_after_tick_falls_silent_so_that_it_is_probed`

**Cost:** Ticks pause for that eviction.
