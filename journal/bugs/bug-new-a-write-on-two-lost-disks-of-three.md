# A write that was only on two lost disks of three was given up in silence

**Showed as:** Of three machines, C goes down. A and B acknowledge a write, and both their disks are lost. When all
three start, the cluster goes on from C's disk, without the write and without a word.

**Cause:** A quorum of all the voters was always enough, even if a majority of them had no log. The write was never on C,
and C's disk is just as if all three had stopped together, in which case nothing is lost.

**Fix:** The nodes can't tell the two histories apart, but an operator can, so the cluster waits in both. Voters whose logs
were found empty or damaged, and have not been refilled, may not be a majority. The status names them. They go on
once they are started with `--expect`, which already means that a majority of empty folders is intended. The write itself
could be saved only by refusing writes whenever one of three machines is down.

**Test:** `tests/operations/test_membership.py`, `test_a_write_that_was_only_on_two_lost_disks_of_three_is_not_given_up_in_silence`;
`crates/consensus/tests/cluster/disks.rs`, `a_leader_that_was_paused_does_not_go_on_with_two_empty_disks`

**Cost:** Losing two disks of three at once needs an operator, even if no write was lost. So does damage to the consensus
log of a lone node, if it is found at a start. A voter's answers have one more field.

**Still open, and no fix is possible.** Take two histories, in each of which all three disks are as they were at the moment t.

1. All three lose power at t. The cluster must start again, since that is no more than a crash.
2. C stops at t. A and B acknowledge a write, since service must go on without one machine. Their disks are then rolled back to t.

The nodes start with the same bytes, flags and clocks in both, so they do the same, and the write is on no disk. To close it, writes would have
to stop whenever one of three machines is down, or every cold start would have to wait for an operator.

Nor can a client show them the difference. A producer that goes on is told of the gap in its numbers. But a reader can only name the lost
write's time, and in the first history that is a time between two ticks, which must be read as the earlier one. A subscriber was only
ever given ticks, so one that resumes from that time is [refused](../330-how-does-a-subscriber-hear-every-time.md).

**A part could be told, and we chose not to.** If the two copies are from before t, C holds a confirmed entry that both others lack, so the cluster could wait
for an operator. But the disks are the same, with nothing lost, if all three stop at t and two are rolled back, or if B had stopped earlier and only A is.
Those are within the budget, and `test_disks_that_go_back_to_one_snapshot_wait_for_the_nodes_that_went_on` requires them to mend unasked. This was argued, and not built.

The test is `test_a_write_that_was_only_on_two_disks_that_went_back_is_not_given_up_in_silence`, which is expected to fail. It excuses the loss of just that write, and no crash or other wait. Nodes that keep
`--expect` have [the same limit for two empty disks](bug-new-empty-seeds-with-expect-found-a-new-cluster.md).

**The audit very probably met it once,** with seed 6402. It killed three nodes in turn, about 165 ms apart, and then rolled back the disks of the last two. A tick that had begun just before the first
kill was acknowledged after it, and was lost with its batches and a transaction. The first node came back one tick behind. The logs don't show the moment of the commit, so it is not proved that
this node was already dead then. That order of kills passed the budget that the audit means to keep, so it now kills the nodes whose disks will go bad first. A model that did not write the change
read the logs, and found the test as strict.
