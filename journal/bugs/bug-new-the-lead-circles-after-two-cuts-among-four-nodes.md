# The lead circled after two cuts among four nodes

**Showed as:** Four nodes kept two copies. We cut two links that share no node, one of them the coordinator's. be0037a went on after
56 to 58 s in every run. At 1e53fc6 the lead went round all four nodes, and writes had not resumed when we stopped, after 60 to 100 s. In the coordinator's simulation, 95 of 100 seeds had not gone on after 300 s. With five nodes all did, within 118 s.
With the default of three copies, four nodes went on in all three runs, on both builds.

Nothing was lost. In four runs under the audit's load we mended the links after 75 s. Service returned, and the audit objected only to the
outage, which lasted 80 and 82 s in the two runs that we timed.

**Cause:** Only pairs of nodes reach each other, and no pair has every shard on its disks. The [guarantees](../../docs/guarantees.md) promise no
service then. A pair can still go on, if each of its nodes loads what it lacks in a generation of three that fails, and keeps it in memory.
The logs of be0037a show that: the lead went from one node of a pair to the other and back, so neither was ever evicted.

Since e40486d, a coordinator that was cut off avoided handing the lead back. That [mended other cases](bug-new-the-lead-wanders-after-many-cuts.md).
Here it sent the lead round the ring, and each heir evicted a node, whose shards went to others. Most heirs also resigned before they tried a pair:
finding the other cut takes nearly 4 s, they then waited 5 s for whole copies, and they resign 5 s after taking over.

In the simulation we undid the changes to the search, and counted the seeds of 20 that went on within 300 s:

| Undone | Went on |
| --- | --- |
| Nothing | 0 |
| The survey by a new coordinator, seeking missed nodes at once, and resigning for a cut among the members | 0 |
| Avoiding the last leader | 7 |
| All four | 19 |

**Fix:** The heir is no longer drawn at random (`control::coordinator::turns`). Each node remembers whom it has seen lead or has offered the lead,
and picks the voter whose turn is longest ago. Among those that have had none, it picks the one that reaches most of the nodes that it seeks.
If all members are well, and the nodes within its reach had every shard, it favours a member, but never twice running while nothing commits.
So a pair keeps what it has loaded, and yet can't keep the lead from a voter that it reaches. A coordinator also no longer waits for whole copies
when it has to leave a node out for a cut.

We first tried favouring a member seven times in ten, at random. Seed 458 of `the_lead_does_not_stay_among_voters_that_each_miss_a_needed_node`
then took 176 s: the only voter that could go on was no member, and lost 13 draws in a row. Other seeds had such tails too.

| Two copies, two such cuts | 1e53fc6 | Now |
| --- | --- | --- |
| Four nodes, 200 seeds | 198 had not gone on after 200 s | median 29 s, worst 52 s |
| Five nodes, 400 seeds | median 45 s, worst 116 s | median 29 s, worst 38 s |
| Four real processes | not within 60 to 100 s | 27 s |
| Five real processes | 37 s, 82 s and over 60 s | 32 s |

Random cuts [got shorter too](bug-new-the-lead-wanders-after-many-cuts.md). Service is still not promised here: a pair has about 4 s of each
turn to load what it lacks, and the most that we tried was 600,000 rows of 100 bytes, which took 27 and 32 s. With delayed and lost messages, the worst of 50 seeds took 102 s.

**Test:** `crates/control/src/simulation/tests/cuts.rs`, `four_nodes_go_on_after_two_cuts_that_share_no_node`. The simulation shows the bug only with
`finds_whole_copies`, by which a node that enters a generation reports the copies that it already has, as `node::copies::enter` does.
`crates/control/src/coordinator/turns.rs`, `every_voter_soon_leads_whichever_links_are_left_and_whoever_is_favoured`, tries every set of links and of members among five voters.

**Cost:** No format or message has changed. A lead that goes back to a member costs a turn of about 6 s where that does not help.
Where no nodes that reach each other have every shard on their disks, going on depends on the order of the tries, and that order has changed.
Of 2,311 simulated runs in which service was not promised, 123 now go on that had not within 85 s at 1e53fc6, but 38 that went on then have not by that time.
