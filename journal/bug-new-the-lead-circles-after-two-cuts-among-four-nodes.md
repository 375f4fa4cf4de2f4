# The lead circles after two cuts among four nodes

**Showed as:** Four nodes kept two copies. We cut two links that share no node, one of them the coordinator's. be0037a went on after
56 to 58 s in every run. Now the lead goes round all four nodes, and writes had not resumed when we stopped, after 60 to 100 s. So this is
**worse than at be0037a**. In the coordinator's simulation, 95 of 100 seeds had not gone on after 300 s. With five nodes all did, within 118 s.
With the default of three copies, four nodes went on in all three runs, on both builds.

Nothing is lost. In four runs under the audit's load we mended the links after 75 s. Service returned, and the audit objected only to the
outage, which lasted 80 and 82 s in the two runs that we timed.

**Cause:** Only pairs of nodes reach each other, and no pair has every shard on its disks. The [guarantees](../docs/guarantees.md) promise no
service then. A pair can still go on, if each of its nodes loads what it lacks in a generation of three that fails, and keeps it in memory.
The logs of be0037a show that: the lead went from one node of a pair to the other and back, so neither was ever evicted.

Since e40486d, a coordinator that is cut off avoids handing the lead back. That [mended other cases](bug-new-the-lead-wanders-after-many-cuts.md).
Here it sends the lead round the ring, and each heir evicts a node, whose shards go to others. Most heirs also resign before they try a pair:
finding the other cut takes nearly 4 s, they then wait 5 s for whole copies, and they resign 5 s after taking over.

In the simulation we undid the changes to the search, and counted the seeds of 20 that went on within 300 s:

| Undone | Went on |
| --- | --- |
| Nothing | 0 |
| The survey by a new coordinator, seeking missed nodes at once, and resigning for a cut among the members | 0 |
| Avoiding the last leader | 7 |
| All four | 19 |

**Fix:** None yet. We tried these, each on top of the one before:

| Tried | Simulation | Real processes | The other tests of the simulation |
| --- | --- | --- | --- |
| Don't wait for the copies of a node that is left out for a cut, and give a pair 2 s before resigning | 2 of 20 went on | 36 to 37 s, in three runs | passed |
| Hand the lead to a member, if one is fit | all 20, within 36 s | not run | one failed |
| Do that only seven times in ten | all 100, within 74 s | 29, 42 and 53 s | one failed |

The failure was seed 458 of `the_lead_does_not_stay_among_voters_that_each_miss_a_needed_node`, which did not go on within 120 s. We did not find
out why. It is a case in which service is promised, so neither of the last two can be kept as it is. The first was not tested enough to change recovery for it.

**Test:** `crates/control/src/simulation/tests.rs`, `four_nodes_go_on_after_two_cuts_that_share_no_node`, which is expected to fail. It must
still go on within 15 s of the mending, and end with every copy whole. The simulation shows the bug only with `finds_whole_copies`, by which a node
that enters a generation reports the copies that it already has, as real ones do. Its other tests run without that.
