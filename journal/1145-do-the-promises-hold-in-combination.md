# Do the promises hold in combination?

The full audit knew nothing of recursion, as-of joins, functions, watermarks, zones or upstream migrations. Each had been tested alone, mostly by its author.
A model that wrote none of the engine added them all to one cluster, as `tests/combined_audit.py`.

## How each is judged

| | The right answer comes from | The choice |
| --- | --- | --- |
| Recursion, as-of joins, functions | SQLite, at every time that a reader saw | A view's rows name their function's version, so a switch that is not at one time shows. |
| Closed windows | The acknowledged events, less those in the table of late rows | Which rows are late depends on timing, so no model can say it beforehand. One statement reads the events, the late rows and two views, and each is held against the others. |
| Migrations | The same query, run upstream within each transaction | One migration adds 1 to every value by `USING`, which the log does not show. |
| Overlapping ticks, warm moves | All other checks | A run fails unless `system.waits` has an `earlier_tick`, and some heir logs bytes that it had read beforehand. Pushes give no such sign. |

Eighteen new forgeries must each be caught. CI runs them on a calm cluster and checks no time, since the long run needs idle cores, as the table below shows.

## The runs

All had four or five cores of a machine whose load was 35 to 190.

| Seed | Build | Result |
| --- | --- | --- |
| 7001, 7002 | 65699153, release | They stopped at a restore, by faults of the audit's own. What they had recorded broke no promise of the engine's, but for the wording below. |
| 7003 | The same with a mend, debug | No wrong answer. Other tests ran on its cores, an `ALTER` took 20 s, and its client was not served in time. |
| 7004 | 65699153, release | All kept. Two rolled-back disks of three cost 29 s without an acknowledgement, which was not looked into. |
| 7005 | 65699153, release | [A dump had a state that the upstream never had.](bugs/bug-new-a-dump-showed-what-the-upstream-never-had.md) That had been found by reading a few minutes before. |
| 7007 | 7441a2be, debug | All kept, in 307 s. |

## A wrong guess

The manual said that a window reads other tables as they were "just before" it closed. We first checked that as the tick before its rows came, and it failed by up to 9 s.
The query reads at some time after the watermark has passed the window, and its commit may wait. No lock is taken, and none was meant to be. The check now requires a time between those two.

## Why did the full audit once hang?

Its short form in CI had failed once at a load of 260, and no record was kept. Given one busy core, it failed again after 551 s, where five cores take 213.
Its record has a `backup` with the status `hung`, which is the audit's word for a command that takes over 180 s. Failures made that backup start seven times, and it was still writing files in its last second.
Requests also took 18 to 21 s, and the recorder then sat out three waits of a minute. Nothing was deadlocked, and no answer was wrong.
So it lacked cores. That the earlier failure was the same is a guess. No limit was changed.

## The ten seeds

Seeds 8101 to 8110 ran five at a time on an otherwise idle machine of 32 cores, in 11 minutes, on 914131d2. [The record](../tests/PROMISES.md#the-record) has the table.
Nine kept every promise. In 8106 a subscriber got [a refusal that no document allows](bugs/bug-new-a-late-subscriber-was-told-that-its-view-was-dropped.md).
Before those, seeds 7004 and 7007 had kept every promise, and 7005 had caught the dump on 65699153.
