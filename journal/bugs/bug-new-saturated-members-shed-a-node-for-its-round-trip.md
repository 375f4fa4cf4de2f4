# Saturated members shed a node for its round trip

**Found by:** an independent comparison (by a model) of the simulation's tests with those that they replaced. It was in no release.

**Showed as:** With every member's cores full of the cluster's own work, a node that took 100 ms to answer was shed. An overload makes such queues by itself, and one machine fewer makes it worse.

**Cause:** A long round trip is charged for all the time that it lasts, as if the others waited for it. A node was excused only if it was busier than the rest, and the new test of overload left the rest 40% idle.

**Fix:** A round trip costs nothing while the median member's own work takes over four fifths of its cores.

**Test:** `members_that_are_all_saturated_keep_a_node_that_is_slow_to_answer_until_they_have_time_to_spare`, in `crates/control/src/simulation/stragglers.rs`.
