# The store's model failed once in a hundred runs

**Showed as:** `damage_and_old_disks_never_give_a_wrong_answer` draws new histories each time, and failed in one whole run. Some 500 more runs found three other failures. None was a wrong answer.

| Cause | Fix |
| --- | --- |
| A start that finds a segment's last tick torn does not mark the file as damaged. Compaction then tried to copy that tick, and failed. | It leaves alone any segment of which something is lost. |
| With an older disk copied over a newer, one snapshot can be both pending and promoted. Damage was noted only for the pending one, so the store went on claiming what it could not read. | It is noted for both. |
| The scrub did not read pending snapshots. | It does. |
| A snapshot that a failure had left pending, and that was then damaged, replaced a sound one that was written later. That node lost its copy. | Such a snapshot is verified first. |

We first blamed the model for the last two, and changed it. A second reader showed that this hid the store's faults, so the model is as it was.

To verify every snapshot before its promotion would read each checkpoint back. Damage in that short time is still found only by the next read or scrub, and is mended from another copy.

**Test:** The same, with these four histories in `crates/store/proptest-regressions`. It then passed 651 runs of 100 histories.
