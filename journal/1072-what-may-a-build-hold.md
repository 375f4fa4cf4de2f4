# What may a build hold?

A window over one partition of 170 MiB was emptied on a node of 320, though it could go to disk. It was excused as rare. On eight idle cores, three at once and with files in memory, it failed 6 runs of 6: the faster the worker, the surer.

| Rule | Failed | With |
| --- | --- | --- |
| A view that has outgrown its tables is to blame if it has more in memory than four passes | 6 of 6 | 678 MiB, near the end |
| What waits for its turn to go to disk does not count | 1 of 6 | 351 MiB, early |
| A pass may hold eight times its work's size, and its input counts once | 0 of 9 | |

The first rule raced with the disk. The worker is made to wait when it outruns that, so bytes that can be spilled are no reason to empty anything. They count again once the shortage is acute, or the view has used up its share of the disk.

The second failure was a surprise, since six runs on busy cores had passed. Four passes was a guess. By the buffers' own limits a pass holds up to eight times its work's size, and a window's input was counted both as its reducer's and as pending. We
changed both together, and did not see which of them had been at fault in that run.

## Large rows that came one at a time

A stretch keeps the rows that were its partition's last at each time that it replays, so 80 rows of 2 MiB that came in 80 ticks were all held at once. To cut the *pass* by time would need all workers to agree on the cuts.
But a key has one owner, so the reducer now cuts its own span, by the times in its chunks' summaries, and reads each part's output back as if it were stored. Rows of ordinary size get no cut. Seekers leave out chunks of large rows that have
none of their times, or each part would read all later rows. With the old limit of four passes that test still failed.

**This one is mended only in part.** A development build then passed 20 runs of 20, but a release build on busy cores failed 2 of 7. We guess that the shortage became acute, and did not trace it.
