# A full node refused an ordinary step of a view

**Showed as:** `test_a_cluster_whose_memory_is_full_outlives_failures_and_can_be_emptied` failed in 3 runs of 48. After a cold start
a view was emptied because it "needed 8 MiB for one step" on a node of 384 MiB. Its subscriber could not resume. No answer was wrong.

**Cause:** The node really was full, of shards. The test kills its nodes one after another. If a generation starts in between, one node can
inherit every shard, since the one that has just returned has no whole copies. A pause of 0.4 s after the first kill made steps be refused in four runs of four.
That node loads up to 88% of its limit, and then takes about 90 MiB more as it begins to serve. With its unread chunks it counted up to 387 of 384 MiB,
so no higher mark could help. The heirs of one failure reached 89 to 94% too. [The bound on steps](bug-new-a-view-of-huge-texts-passes-the-memory-limit.md)
took any step of over 3 MiB for a large one, and ordinary ones took up to 12.

**Fix:** A step of up to 16 MiB is granted while what is resident stays below 98%. It is soon over, so room that is only reserved will do.
That ends while the node is shedding views, which keeps the bound on a write that hundreds of indexes copy. Without that exception such steps took a node to 98%.
A step or a statement is also no longer charged for the unread chunks that it loads, which were reserved already.

We did not make steps wait, since shards don't go away. Other shedding is unchanged: past 90%, whatever has filled the node, a view is emptied
if it has much under way, or if views have gained 4% of the limit since inserts stopped. That emptied no view in these runs.

**Test:** `crates/node/src/memory.rs`, `a_node_that_is_full_of_shards_grants_ordinary_steps_unless_it_is_shedding_views`;
`crates/heap/src/limit.rs`, `what_uncounted_work_keeps_leaves_the_rest_its_whole_allowance`; and the fault test, which excuses nothing now.

**Cost:** A full node can come closer to its limit. Views are still emptied on [one that reaches it](bug-new-a-node-with-every-shard-can-pass-its-memory-limit.md).
