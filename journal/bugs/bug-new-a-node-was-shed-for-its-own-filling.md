# A node was shed for the queue that its own filling made

**Showed as:** On links of 10 Mbit/s, a node whose replicas were being copied was shed "because a round trip to it takes 46 ms", twice in a row.

**Cause:** The copying filled its link, so its pings waited in a queue. That looked like distance.

**Fix:** A node is kept, whatever its round trips, while a shard that it has a copy of is being filled.

**Test:** `a_node_whose_link_is_queued_by_its_own_filling_stays_and_goes_if_it_is_still_slow_afterwards`, in the coordinator's simulation.

**Cost:** A node that really is distant stays until that repair or move has ended.
