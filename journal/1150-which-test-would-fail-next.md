# Which test would fail next?

With some 3,600 tests, most whole runs failed in one, and each time in another. [Entry 680](680-why-did-a-different-test-fail-each-time.md) has the earlier races.
We ran the newest tests and those of faults, disks, memory and upgrades some 1,400 times in all, four to eight at once on five cores, and noted how much of each limit they used.
In about 450 of those runs the client also slept at random between two steps, for up to 0.6 s. That found nothing. Reading found the first two below.

| Where | The race | Now | Seen to fail |
| --- | --- | --- | --- |
| `Cluster.wait_checkpoint` | It waited for a checkpoint at the present time, which moves on after the last write. An idle cluster takes none once all is saved. | It is given the write's own time. | In one of its first two runs, and none of 33 since |
| PostgreSQL as the judge | The whole server gave up on any statement after a second. Only random queries need that, and twelve files undid it. | Random statements set the limit. | no |
| Random queries | Three seeds took 175 to 250 s of their 300. | They have 900 s. Each answer still has 60. | no |
| The audit's `refusals_need_a_failure` | A `COMMIT` was refused after 11.4 s in a lock's queue, as the manual allows when ticks are slow. The check knew only of failures. | | Once, with eight clusters on five cores. With four, six runs of six passed. |

## A wrong guess

We had the idle cursor's test require that its last fetch times out, since its scan was thought to last for minutes. It then failed ten runs of ten, and we undid that.
The first fetch takes 13 s and lasts until the scan has ended, so the last takes a millisecond. No scan is under way during the outage, so the test probably no longer meets
[its bug](bugs/bug-new-an-outage-counts-against-an-idle-cursor.md). With four times the rows a scan was still under way, but with another pattern the first row had not come after 30 s. So the test is as it was.

## What was near a limit, and is unchanged

A recovery that does not fit peaked at 369 to 375 MiB of 384 in 13 runs. Consolidation after churn took up to 33 s of 60.
The whole test of two long JSON arrays took at most 1.5 s in four runs, so the write of 9.5 s that it once saw is still unexplained.

## The one that did

`test_a_pod_that_was_paused_passes_its_probe_only_once_it_has_caught_up` failed in one full run of two. Its set-up wrote 11 MB between two nodes over links of 10 Mbit/s, and was told that the write was in doubt.
That write took 11.2 to 11.7 s on 65699153 and 11.8 to 12.3 s on 6a2ee227, in three runs each, and the link alone accounts for 9. So it was always near a request's deadline, which is not what the test is about.
Now only the link to the paused node is slow. That node has the same rows to catch up on, at the same rate, and the assertions are unchanged.

The same run had a second failure, which is not mended. In `test_snapshots_leave_deletes_their_part_of_a_disk_that_another_program_filled`, at a load of about 70, a large delete was refused because deletes had no room at all,
and not for its size. The log shows four tries at a checkpoint in under 4 s, which left out 13, 8, 3 and 1 shards. Our guess is that the snapshots took the room that is kept for deletes.
The test then passed four runs of four on each of 65699153 and 6a2ee227, which says nothing of the cause. It is unchanged.
