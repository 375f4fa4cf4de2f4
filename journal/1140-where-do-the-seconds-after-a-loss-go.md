# Where do the seconds after a loss go?

## The problem

The bad day passed once in three ([1125](1125-how-do-the-two-days-go-on-the-present-tick.md)), and at full size the worst calm spikes were checkpoints of bases ([1031](1031-why-was-every-spike-a-checkpoint.md)).
We guessed that longer checkpoints left heirs more log to read.

## What we found

We ran 65699153 through three bad days, and set each spike beside the logs, `system.waits` and the cores' use. In a smaller day, of ten nodes on a busy machine, we also sampled which threads were blocked in the kernel, and in which call.

| Seconds from the last commit, in the 12 spikes of 2.4 s or more that had an eviction | |
| --- | --- |
| The generation begins | 0.2 to 0.6 |
| Heirs have opened their shards | 0.3 to 0.9 |
| Views have caught up, where they had to | 0.6 to 1.6 |
| All subscribers are fresh | up to 5.4 |

**The guess was wrong for the wave.** Its heirs had 2 to 7 s of log, and opened it in 0.3 s at most. The seconds came afterwards, when ticks took a second or more each, while the median core was a third to a half used.
A client that has moved needs two or three ticks, so freshness was up to 2 s worse than the slowest tick. Nodes were waiting for the disk, which all of them share in these days.

| Cause | Evidence | Remedy |
| --- | --- | --- |
| A tick that begins a log segment syncs the directory. On ext4 without a journal, so does the sync of every new snapshot, and they take turns in no fair order. | A tick waited 2.4 s for one node's disk. All that time a thread or two of it waited in `fsync` of a directory, which we take for the log's, and six or so in `fdatasync`. | No snapshot's sync begins during an append, nor does that of missed ticks. |
| An heir's workers read the chunks that they probe, a run at a time, and a chain has up to 44. `system.waits` calls that `core`. | For two seconds after each eviction, they were often blocked in `pread`. | Each worker's first 16 MiB are asked for at once, views and small runs first. |
| A checkpoint was due at a quarter of a size that included readers' history, and then took four fifths as long again. A worker lets go of its history at half of its live size. | One loss of the coordinator, 17 s after the last saved checkpoint, computed a view from its tables for that reason. | It is due at a quarter of the live size, and is paced to end by three eighths. |

So the guess was right about the view that was computed again, though for the history and not for the log.

## Bases

A checkpoint's time followed the stretch that it saved. But bases follow the size of the data. Under load a checkpoint now takes as many times longer as its bases make it larger, within 24 s, the log's limit and the history's.
That also holds before a move, where it had 5 s whatever its size. So a move can wait longer.

| Not chosen | Why |
| --- | --- |
| 24 s whatever came before | Checkpoints of increments alone would leave no moment for a join. |
| Pacing writing apart from sending | A file is sent only once it is whole, and one base can be most of a worker's bytes. With one account, whichever is due has the whole rate. |
| No bases while copies are filled | In a wave they always are, and disks would pass their bound. |
| Making segments ahead of need | It would take the directory out of the tick altogether, but changes what a start finds. |
| Fewer checkpoints in a wave | A bad day has over 40, and each syncs 1,920 files. Repairs and switches wait for them. |

## What each gains by itself

**We did not run a day with each change alone.** The first was tried apart, in a script: twelve threads wrote and synced new files of 100 KB, and another began 40 segments among them. Three runs each way, in turn, on a busy disk:

| | Median, ms | Worst | Files a second |
| --- | --- | --- | --- |
| Syncs begin at any time | 10, 12, 18 | 42, 118, 68 | 819, 981, 853 |
| They give way | 13, 9, 13 | 25, 22, 31 | 746, 1,019, 662 |

In these days the limits of the log and the history decide a checkpoint's time, so they say little about the pace of bases. That needs the full size.
