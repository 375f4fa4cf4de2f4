# The store's model failed once in a hundred runs

**Showed as:** `damage_and_old_disks_never_give_a_wrong_answer` draws new histories each time, and failed in one whole run. Some 500 more runs found three other failures. None was a wrong answer.

| Cause | Fix |
| --- | --- |
| A start that finds a segment's last tick torn does not mark the file as damaged. Compaction then tried to copy that tick, and failed. | It leaves alone any segment of which something is lost. |
| With an older disk copied over a newer, one snapshot can be both pending and promoted. Damage was noted only for the pending one, so the store went on claiming what it could not read. | It is noted for both. |
| The model took a scrub to find all damage, but that does not read pending snapshots. | The model knows this. |
| A pending snapshot that is damaged still replaces sound files when it is promoted. The model counted those as saved. | The model treats that as harm at the time of the promotion. |

**Not done:** The store does not verify a pending snapshot again before it promotes it. Damage in between is found by the next read or scrub, and mended from another copy.

**Test:** The same, with these four histories in `crates/store/proptest-regressions`. It then passed 986 runs of 100 histories.
