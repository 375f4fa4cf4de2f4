# A node that joined with too little memory stopped the cluster

**Showed as:** all reads and writes stopped when the shards switched to a new node that could not load them, though their last
owners were up and had room.

**Cause:** shares went by workers alone, and nothing compared a newcomer's share with its memory.

**Fix:** a node says how much it can store when it first answers. The coordinator leaves it out, and tells it why, while its share
is more than that. A node with as much memory a worker as some member is always let in, since it can only help.
Members that are loading seem to store little, so a smaller one waits until they have been ready for 2 s, unless it is a member
that returns, or recovery has stopped for lack of memory.

**Test:** `crates/control/src/simulation/capacity.rs`: `a_node_that_can_not_hold_its_share_is_told_so_and_joins_once_it_can`
and `a_node_that_can_not_hold_its_share_stays_out_while_the_others_load_theirs`.

**Cost:** such a node stays out until it is restarted with more memory or fewer workers, or the data shrinks.
