# A join stops writes while all disks are very slow

**Found by:** A model that tested the core from outside.

**Showed as:** Each of three nodes took 1 s for each sync, one at a time, and writes went on. A fourth with a quick disk joined. No write then succeeded in the 130 s that we waited.

**Cause:** A join changes the generation and the seats, and their syncs queue with the log's. The leader resigns if a change of seats, or a quorum's answer, takes over 1.5 s
(`CUT_OFF` in `consensus::leader`). The new node then wins election after election, and gives up each term before its first entry is confirmed.

**Fix:** While most members' disks are failing, the coordinator gives no node a seat. The newcomer joins as a member, and becomes a voter once they are mended. Disks are also
[no longer tested](../861-when-is-a-slow-node-as-bad-as-a-dead-one.md) while ticks sync. The two were not tried apart.

**Cost:** A voter that is lost meanwhile is not replaced until then.

**Tried, and undone:**

- The leader waited longer by four of its own disk's syncs, or 5.5 s in all. Two changes of seats then passed, but it lost its term 6 s after the second, and writes stopped as before.
- Besides that, the files of new copies took turns to sync, as a checkpoint's do. Two runs went just the same.

The leader's own disk says nothing once the quick node leads. And an answer that takes over 2 s never counts, however long the leader waits. That limit
[keeps quorums safe against old disks](bug-new-no-write-succeeds-while-all-disks-are-very-slow.md).

**Since then,** that fix proved to hold in only three runs of four, and [both limits have been mended](../1130-why-did-slow-disks-end-terms.md).

**Test:** `tests/failures/test_slow_disks.py`, `test_writes_go_on_as_a_node_joins_while_every_sync_takes_a_second`.
