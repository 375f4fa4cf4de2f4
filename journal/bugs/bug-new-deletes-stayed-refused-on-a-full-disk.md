# Deletes stayed refused on a full disk that snapshots could have freed

**Found by:** a test of a full cluster that had lost a node, [in one run of ten](../731-how-do-deletes-free-a-disk-while-a-repair-does-not-fit.md). That test had been deleted. Put back, it stuck in both of its first two runs.

**Showed as:** A delete of 2.4 MB was refused however often it was sent. In one run that was batch 30 of 137, for two minutes.

**Cause:** Logging each node's disk and chains showed three.

1. Any waste called for a base only while deletes had *no* room. Here they had 228 KB, which admitted no batch and so was never used up. The chains held about a fifth of waste, just under what calls for a checkpoint otherwise.
2. A new copy whose filling had stopped half way had a base. So room was kept for turning its log into snapshots, which never come: 5 to 10 MB a node.
3. On a lone node under a quota, 29 MB were free, and five shards each had a chain of 11 MB and about 14 MB of log. A base of 15 MB was taken to free nothing, since it was larger than the chain, and so needed room for itself twice.

**Fix:** A disk counts as full once deletes have 4 MiB or less. Room is kept only for a log that a whole chain leads up to. A base is weighed against its chain and its share of the log, and on a disk with no room for deletes, a segment is rewritten for a 256th of its size.

| Runs in which deletes that were sent again all went through | Before | Rules 1 and 2 | All three |
| --- | --- | --- | --- |
| A full cluster has lost a node | 0 of 2 | 3 of 3 | 2 of 2 |
| Another program has filled a lone node's disk | not run | 0 of 1 | 2 of 2 |
| Its quota has run out | not run | 0 of 1 | 1 of 2 |

Rules 1 and 2 were not measured apart. The last two rows [stay open](bug-new-deletes-are-refused-after-another-program-fills-the-disk.md), since a large shard's base need not fit at all.

**Test:** `tests/disks/test_full_repair.py`, with its first assertions and waits, and 900 s for the whole. `a_disk_on_which_only_tiny_deletes_fit_is_full` in `crates/node/src/replicas/schedule/tests.rs`, and two tests in `crates/store/src/tests/cases.rs`, have the three rules.

**Cost:** A disk in that state rewrites its chains and its log more often. That was not measured. Some deletes still [had to be sent again](bug-new-deletes-are-refused-while-a-repair-does-not-fit.md).

**Partly undone:** At first a base could also take the ballast's room on the strength of the log that it replaces. `test_snapshots_leave_deletes_their_part_of_a_disk_that_another_program_filled`
then failed in two runs of six. That guard counts only the chain again, and the test passed 18 runs of 18.
