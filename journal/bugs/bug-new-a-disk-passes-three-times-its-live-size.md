# A disk passes three times its live size under fast churn

**Showed as:** A table of 63 MB was rewritten four to seven times within seconds. Beyond the allowance of 32 MiB, a disk peaked at 7 to 14
times that size. In the run that timed it, it was within three times again 7 s after the table was consolidated.
[At full size](../../docs/scale.md) disks reached 3.15 and 3.7 times, under an earlier rule.

**Cause:** The log is freed only when every shard has a new snapshot, and a snapshot holds whatever has not been compacted yet. The
[rule for snapshots](../092-when-are-snapshots-due.md) allows for 3 s of log, but input is not slowed for it until the disk is nearly full.

**Fix:** None. Three ways of slowing producers were tried, on the load of the test, a debug build and a busy machine:

| Inserts wait | Runs | Peak | The load took | Its longest write |
| --- | --- | --- | --- | --- |
| never | 1 | 8.5 times | 6 s | 0.2 s |
| while the log is over 16 MiB and a tenth of the snapshots | 1 | 7.9 times | 14 s | 1.1 s |
| while log and snapshots are over about twice the live size | 2 | 2.4 times | 119 and 141 s | 11 and 33 s |
| evenly, so that two snapshots with their history would fit | 1 | 3.2 times | 56 s | 2.8 s |

The first fails because snapshots hold the history that subscribers may resume from: 3 s of it, and 16 s more after each new generation.
The second keeps the bound, but has to wait for that history to pass, so it stalls writes on a disk with room to spare, and would stop them
under `retain`. The third never stalls for long, but it allows only so much churn a second as the live size has room for. Rewriting a table of 4 MB
20 times took 44 s, against 2 s without it. A small table that changes fast is an ordinary load, and its producers would fall behind without end, so none was kept.

**No fix can keep the bound at every moment.** Until a `DELETE` commits, the disk must hold all the rows that it deletes, and at that moment the live
size falls. So a delete of nine tenths of a large table leaves ten times the live size, whatever the files look like. Nor can one statement be paced. With the third
rule, such a delete peaked at 33 times, and one `UPDATE` of every row at 3.7 times.

Nor can a fast churn keep it without being slowed. A subscriber may resume on any node from 3 s back, so the disks must hold those seconds, however small the table is.

**Test:** `tests/known_bugs/test_promises.py`, `test_a_disk_stays_within_3x_while_a_small_table_is_rewritten_as_fast_as_it_can_be`,
which is expected to fail. It excuses only the peak, up to two copies of all that was sent. Once the writes have stopped, the disk must return to within three times.
