# A disk passes three times its live size under fast churn

**Showed as:** A table of 63 MB was rewritten four to seven times within seconds. Beyond the allowance of 32 MiB, a disk peaked at 7 to 14
times that size. In the run that timed it, it was within three times again 7 s after the table was consolidated.
[At full size](../docs/scale.md) disks reached 3.15 and 3.7 times, under an earlier rule.

**Cause:** The log is freed only when every shard has a new snapshot, and a snapshot holds whatever has not been compacted yet. The
[rule for snapshots](092-when-are-snapshots-due.md) allows for 3 s of log, but input is not slowed for it until the disk is nearly full.

**Fix:** None yet. Producers could be slowed while a snapshot is overdue.

**Test:** `tests/known_bugs/test_promises.py`, `test_a_disk_stays_within_3x_while_a_small_table_is_rewritten_as_fast_as_it_can_be`,
which is expected to fail.
