# Leaders resigned after their own stalls

**Showed as:** When all nodes kept standing still for 1.7 s, the leader changed every 8 s.

**Cause:** A leader resigned when it had heard from no quorum for 1.5 s, even if it had not been running itself.

**Fix:** The check allows for the node's recent lateness. See [285](../285-why-did-leaders-resign-on-an-overloaded-machine.md).

**Test:** `crates/consensus/src/succession.rs`, `a_node_that_is_elected_remembers_its_own_stalls`. It covers the bookkeeping only.

**Cost:** A leader that is deaf may take 3.5 s to resign.
