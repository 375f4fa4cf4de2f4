# Why did a load beyond memory write everything again and again?

At four times memory, a load of rising keys should cost 3 times a resident one, and random upserts 5 times. [Journal 972](972-what-must-a-probe-read-of-rows-on-disk.md) missed both. **The load is now at 4.5 to 5.2 times, from about 12, and still misses.
Large batches of upserts are at 9 to 11 times, and miss. Small ones meet the aim on three cores, but did so before.**

    python -m benchmarks.cold_costs

The benchmark now waits until the node is quiet, and charges the last merges to the load. They used to fall on the first upserts, one figure for which was 891 µs.

## Measured

Release builds, 24 million rows of 66 bytes, four workers on three cores of a busy machine, files in memory, sums checked. The runs went new, old, new. CPU µs a row; the two rounds of upserts are parted by a slash.

| | Before, 384 MiB | After, 384 MiB | After, resident |
| --- | --- | --- | --- |
| The whole load | 9.33 | 3.92, 3.57 | 0.76, 0.80 |
| Bytes read for a row | 1,254 | 361, 313 | |
| Its last sixth, rows a second | 123,000 | 284,000, 256,000 | 2.3 million |
| 8,000 upserts | 35/33 | 40/30, 43/43 | 11/9, 14/14 |
| 200,000 upserts | 35/94 | 23/26, 24/27 | 2.5/2.7, 2.6/2.6 |

The old build took 0.70, 8/8 and 2.9/2.5 when resident, in one later run. On eight quiet cores the old build took 8.76, 55/45 and 35/45, with 1.07, 6/6 and 1.7/1.6 resident. The new one, before its last two changes, took 3.64, 45/43 and 30/49, with 0.83, 9/8 and 1.9/1.7. We measured no real disk.

## What was changed

The first five went in together, and took a development build's load from 8 to 12 µs down to 3.5 to 6.5. We did not measure them apart.

| | |
| --- | --- |
| **A full node keeps history that frees nothing** | Threads for checkpoints and estimates were 56% of the profile. Past 75% of its memory a worker let go of the history since the last checkpoint, so the next had to be a base. A load touches that mark often. Read from the code: we did not count bases. |
| The estimate of what a write replaces knows the keys' bounds | It had asked every filter of every run: a tenth of the profile. |
| Runs on disk whose keys lie apart count as one | They can't hold the same row twice, so their growth is no reason to merge all. |
| All old runs are read together | A search stopped for each run in turn, and began again after each stop. Runs older than `since` can't spare each other anything. |
| Reads go to the threads in bursts, and skip gaps | The pool had woken a thread for each job, even with a full queue. |
| Pages and filters only for runs that are read, or that will last | Under rising keys most runs are merged again before any probe reads them. Not measured alone. |
| Threads are woken by the backlog's time; freed small blocks go back from 70% | With `MIMALLOC_PURGE_DELAY=0` the load's rate had doubled, at no less CPU. Not measured alone. |

## What we guessed wrong

**That the spine's merges were the rewriting.** Most of it went with the checkpoints' rule. A row is still read five times: by our count once for its checkpoint, once in the last merge, and three times in merges of runs.

**That fewer threads would halve an upsert's cost.** The same build took 16 to 20 µs on three cores at 12 million rows, and 30 to 49 on eight at 24 million, with ten times the switches between threads. Waking fewer left it at 23 to 27.

## What is left

The kernel is 46% of both profiles: switches, page faults and copies. Five times resident is 8 to 13 µs for a large batch, and each key needs a read of its own, so that takes one queue to the kernel in place of threads, and files that stay open.
Of 384 MiB the arrangements get only 20 to 40 during a load, and the small heap holds about 100. So ticks are of a megabyte, which costs a level of merges, and holds the rate at a ninth of a resident load's.
