# A wave of restarts outruns a saturated disk

**Found by:** a model that ran a day of faults on one machine.

**Showed as:** The bad day on one machine, whose 20 nodes share one disk and restart 9 s apart. Every answer was right.

| Build | Parcels a node | Machine | Worst freshness, s | Short of copies, s |
| --- | --- | --- | --- | --- |
| 5789a1a | 5 million | Its disk stalled, just after large builds | 72 | 161 |
| 5789a1a | 5 million | The same, idle | 5.1 | 20 |
| e7e783b | 3 million | The same, just after the tests, beside ten simulations | 7.0, and 2.2 before any trouble | 9 |
| de32317 | 5 million | A fresh one | 2.3 | 4 |

**Cause:** A copy becomes whole only with a checkpoint. If none ends between two restarts, neighbours' shards lose their last whole copy, and ticks wait for each node to return. See [650](../650-what-do-planned-changes-cost-at-full-size.md#one-machine-is-bound-by-its-disk).

**Fix:** A copy of a shard that is short of copies, and that no checkpoint has made whole within a second, fetches the ticks that it missed from another copy's log (`replicas::missed`).
They become an ordinary segment of the generation that committed them, so the format is the same. It is synced before it gets its name. A start trusts no tick that two segments hold, so the store refuses
ticks that it may ever have logged, as after damage. Those still wait for a checkpoint, and so does a disk that is nearly full, or a cluster at its first version.
That checkpoint no longer begins its snapshots again at each restart ([875](../875-what-may-a-returning-node-cost-the-others.md)), so it ends unless their owners keep changing.
A copy also needed snapshots up to the last checkpoint, even if its owner had none. It now needs only those that the owner has.

One record for a whole gap would have been simpler, and so would an increment. But a checkpoint that is under way often falls inside the gap, and neither can be cut there.

**Test:** `tests/failures/test_missed_ticks.py`. The store's model, `crates/store/src/tests/model.rs`, fetches missed ticks among failed calls, crashes and damage.
The bad day itself was not run again: it needs 28 idle cores.

**Cost:** When a checkpoint is slow, the log since the last is copied once more for each new copy, with two syncs for each shard and generation.
