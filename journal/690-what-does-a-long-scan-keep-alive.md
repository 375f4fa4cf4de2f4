# What does a long scan keep alive?

## The problem

Under overload, peak memory had [risen by 16%](671-how-does-the-engine-compare-with-the-last-release.md) since c356bd0. We followed one node's resident size, the
heap's count of its large blocks, and the arrangements' stored bytes, once a second:

    deltrie bench larchmont --nodes 4 --copies 2 --parcels-per-worker 14M --rate 6M --seconds 12

Blocks in use exceeded the stored bytes by 60 to 220 MiB, until the table's largest merge began. Then the gap grew to 480 MiB, and closed at once when the benchmark's check
under load ended. That check is a filtered scan with a slow reader. Since [scans were cut into pieces](521-how-do-the-owners-share-a-scan.md), one kept its whole picture of the spine
until its last piece. So the merge freed nothing, and the node held the table twice. A cursor of c356bd0 at least let go of what it had passed.

## The options

| | |
| --- | --- |
| Each piece owns only its chunks | As good as c356bd0, and no better. A merge is quicker than a slow reader. |
| Large merges wait for long scans | Scans that overlap would put merging off until it held up the ticks. |
| **Later pieces come from later pictures** | Chosen. A statement holds its time anyway, so every later picture has the same rows at that time. |

Only the last was built (`node::read::lanes`). It asks for new pictures five times a second. It keeps the last ones if the generation ends, the view fails, the time has gone, or hot keys are placed otherwise.

## What it gained

Peak resident bytes a parcel, on a busy machine. Every answer was right.

| | |
| --- | --- |
| Before | 76, 75 |
| After | 65. A run in which a node was evicted had 72. |
| Before, with no check under load | 58 |

**At full size the regression is still there.** With 23.4 million parcels a worker on a quiet machine, 0b552993 peaked at 63, 61 and 54 bytes a parcel, and c356bd0 at 53 three
times. The earlier sitting had 63, 62 and 69, against 52 to 56. So we took this cause for the whole, and it is at most a part. We did not follow the heap at that size. Our next guess is the
scan's hold: scans now give way to ticks, so they last longer, and nothing after their time can cancel meanwhile.

## What is left

At the smaller size, of a node's 1,050 MiB, 400 were live rows and 260 were history and garbage, some of which the scan's hold kept. Producers' queued batches took up to 107. The program's own pages
took 100, though processes share those. A scan with no filter or summary is still one cursor, which keeps what it has yet to read.

**Wrong guesses.** We suspected tails, a checkpoint's images, and holes in the heap. Tails were empty at that rate, and free pages were under 40 MiB at the peak.
