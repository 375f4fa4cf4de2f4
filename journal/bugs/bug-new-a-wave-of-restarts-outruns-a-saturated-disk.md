# A wave of restarts outruns a saturated disk

**Showed as:** The bad day on one machine, whose 20 nodes share one disk and restart 9 s apart. Every answer was right.

| Build | Parcels a node | Machine | Worst freshness, s | Short of copies, s |
| --- | --- | --- | --- | --- |
| 5789a1a | 5 million | Its disk stalled, just after large builds | 72 | 161 |
| 5789a1a | 5 million | The same, idle | 5.1 | 20 |
| e7e783b | 3 million | The same, just after the tests, beside ten simulations | 7.0, and 2.2 before any trouble | 9 |
| de32317 | 5 million | A fresh one | 2.3 | 4 |

**Cause:** A copy becomes whole only with a checkpoint. If none ends between two restarts, neighbours' shards lose their last whole copy, and ticks wait for each node to return. See [650](../650-what-do-planned-changes-cost-at-full-size.md#one-machine-is-bound-by-its-disk).

**Fix:** None. A returning node could fetch the log that it missed, and need no checkpoint.

On three nodes whose snapshots all failed, four restarts in turn held a write for at most 5.3 s, in one run, since the tables were put together from the disks that ran.

**Test:** `test_a_restarted_nodes_copies_become_whole_while_no_snapshot_can_be_finished` in `tests/known_bugs/test_promises.py` shows the cause, and is expected to fail. The stale views need a disk that is saturated for minutes.
