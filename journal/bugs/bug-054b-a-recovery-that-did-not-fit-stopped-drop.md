# A recovery that did not fit stopped DROP

**Showed as:** after one failure of a full cluster, the others could not load its shards, and nothing could be dropped to make room.

**Cause:** a change to the catalog commits with a tick, and no tick opens until every shard is loaded.

**Fix:** while recovery lacks memory, a change that only removes entries is logged together with a new generation
(`Command::RemoveAndBegin`), whose members then load less. The node makes it from the catalog that it has, and it commits only if that
was the latest. `deltrie status` names the ways out.

**Test:** `crates/control/src/simulation/capacity.rs`, `a_removal_takes_effect_while_shards_do_not_fit_and_no_other_change_does`;
`tests/memory/test_limits.py`, `test_drop_is_a_way_out_of_a_recovery_that_does_not_fit`.

**Cost:** the log has a new command, and one message a new field. Two equal `DROP`s that run at once across a change of generation
may both succeed.

**Ended** by [rows on disk](../380-where-do-rows-go-that-do-not-fit.md). Until then reads and writes waited for room, for these reasons.

All rows are in memory, and each of two survivors needs half as much again. Three full nodes of 1 GiB held 646 MiB of shards each, and
about 100 MiB besides. Two would need 969 MiB and that 100, so no order of loading fits.

**Tried:** An heir left the snapshots' chunks on disk, and neither reserved their memory nor loaded them ahead. The read of an empty table then
succeeded in three runs of four, so the test would mostly pass. But chunks are loaded on first use, by merges too, and never
unloaded. Ten seconds later, with no client at work, nodes of 1,024 MiB weighed up to 1,094, and nodes of 384 MiB up to 385. That table could
no longer be read. In a container, this would turn a wait into the death of the survivors.

**Also tried:** While three or more nodes were all up, each refused inserts once its share of another's shards would have taken it past 86%.
In one run at each size, reads then went on after a failure, with peaks of 345 of 384 MiB and 916 of 1,024. But the cluster took 13% and 22% fewer rows.
So an upgrade would stop the inserts of every cluster that is over about four fifths full, with no failure at all, and that is worse than the bug.
Nor is it a guarantee: new views, unequal nodes and a second failure get past it. Operators can leave that room themselves.

**Not tried:** Chunks that can be unloaded, or ticks that leave some tables out, are new designs. Without one of those, the rows either fit in the
survivors or were refused earlier, so there is no other fix.
