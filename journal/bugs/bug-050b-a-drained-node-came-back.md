# A node that was paused during its drain came back and took data

**Showed as:** `deltrie drain` said that the node could be stopped. The node then joined again by itself and was given
shards, so destroying two such nodes lost data.

**Cause:** Draining an absent node only forgot it. Only a member that finished its drain was remembered as drained.

**Fix:** The last process that was heard at a forgotten address is remembered as drained too. Only a restart joins
again.

**Test:** `crates/control/src/simulation/tests.rs`,
`a_node_that_is_drained_while_it_is_paused_stays_out_until_it_is_restarted`
