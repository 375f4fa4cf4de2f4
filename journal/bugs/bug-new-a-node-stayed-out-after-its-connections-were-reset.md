# A node stayed out for a minute after its connections had stopped being reset

**Found by:** A model that recorded clients under random faults.

**Showed as:** While a firewall reset some of a node's connections, it was left out again and again. When that ended, it stayed out for up to 60 s more.

**Cause:** Each time that a node was left out for a link, its ban doubled, up to 64 s. That length is for a link that swallows data, where each try stops writes for seconds. A reset shows at once, and a try costs little.

**Fix:** If ticks had stood still for under 3 s when the node was left out, its ban is at most 16 s (`control::coordinator::health::roster`). In the simulation it returns after 0 to 15 s, where it took 5 to 63.

**Test:** `crates/control/src/simulation/tests/cuts.rs`, `a_node_returns_within_twenty_seconds_once_its_connections_are_no_longer_reset`. It was not tried with a real firewall.

**Cost:** About half as many generations again while the resets last.
