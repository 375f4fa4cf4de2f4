# Where does a checkpoint spend its time?

## The problem

With [chains of snapshots](192-what-should-a-replica-hold.md) the highest fresh rate fell to 0.60 of f0d07c3's. At full speed the
workers took 493 ns for an update in both builds. The other threads took 293 ns before, and 670 ns at de2b25c. A profile of that build with
call stacks gave these shares of all its CPU:

| | |
| --- | --- |
| Merging increments and bases | 8.8% |
| Reading snapshots back through the page cache, for the replicas | 4.3% |
| Serialising their pages, and taking them apart again | 2.7% |
| Direct writes, mostly the copy into an aligned buffer, the log's included | 4.3% |
| Writing to sockets, all traffic included | 4.4% |
| Weighing the disk, and going through the index of files | 1.4% |

## What was changed

- **A replica's file is the owner's, byte for byte** (a25c021). It travels in sections of whole records, each about a megabyte and
  ending with a block. A section goes on the wire as it is, and to the disk from the buffer in which it arrived.
- **The owner keeps sections until its replicas have fetched them** (8d77d50), up to 64 MiB a worker. Replicas ask in the order in
  which the owners write. What is no longer in memory is read past the page cache, and verified.
- **A spine does not merge across a checkpoint** (fc37080). A run with times on both sides was read for two increments, and counted
  in full as unsaved. In one pair of runs this took the bytes written for an update from 150 to 139.

## Measured

    deltrie bench larchmont --nodes 4 --workers 1 --cores 0-3 --load-cores 4-7 --parcels-per-worker 10M --mix steady --rate max --seconds 25

Two alternating runs of each. **Other work kept the machine's load at 140 to 200**, and shared its disk, so the nodes' cores were
busy only 54 to 71% of the time. The new build is these three commits on 8d2aacf, which has other changes too.

| For an update | f0d07c3 | de2b25c | New |
| --- | --- | --- | --- |
| CPU on workers, ns | 474, 525 | 500, 494 | 375, 392 |
| CPU on other threads, ns | 360, 351 | 602, 614 | **360, 370** |
| Bytes written | 108, 98 | 133, 140 | 124, 124 |
| Bytes read from the disk | 11, 8 | 34, 38 | 9, 9 |
| Millions of updates a second | 2.60, 2.66 | 2.30, 2.57 | 2.97, 2.89 |
| The fullest disk at its peak, over live | | 2.5, 2.7 | **3.1, 3.0** |

Why the workers' share fell was not separated. The disk passes three times live here, as it did once at de2b25c (3.4). That is beyond the
highest fresh rate, where several seconds of history are a large part of so small a table.

Fixed rates look worse. The new build took 1,240 and 1,281 ns in all at 2.3 million a second, and the first commit alone 1,304 and 1,241
beside it. Earlier, f0d07c3 took 934 and 1,031 ns at 2 million. Those were not alternated, and the machine's speed varied by a third.

With `--search --seconds 15` in place of the rate, the highest fresh rates were 2.04, 0.64, 1.23 and 1.75 million for the new
build, 3.03 and 2.03 for f0d07c3, and 1.91 for de2b25c. The load swung between 40 and 190 during them, and one stall fails a trial, but the new
build was behind f0d07c3 in every pair. **So it is not shown that the fresh rate is
within 15%.** That needs a machine with nothing else on it.

## What failed, and wrong guesses

- **Direct reads alone** saved the CPU, but each replica then cost a read of its own: 74 bytes for an update, where the page cache
  had needed 36.
- Only the merge is left that f0d07c3 did not have. [Mirroring runs](192-what-should-a-replica-hold.md) to avoid it cost more than it saved.

## On a quiet machine

Three alternating runs of each, with the command of [192](192-what-should-a-replica-hold.md). Every answer was right.

| | f0d07c3 | 6850d97 |
| --- | --- | --- |
| Highest fresh rate, millions a second | 4.22, 5.45, 5.17 | 4.49, 5.88, 5.95 |
| Acknowledged in that trial | 4.20, 5.30, 5.02 | 4.01, 5.87, 5.82 |
| Its p99, ms | 791, 949, 789 | 1,891, 1,928, 1,886 |
| The most disk in the last trials, MiB | 6,011, 7,275, 7,058 | 9,264, 10,480, 12,384 |
| Peak memory, MiB | 3,350 to 3,659 | 3,765 to 4,121 |

The medians' ratio is 1.14, where it had been 0.60. The ranges overlap, so that shows that the loss is gone, and not that there is a gain.
It includes the workers' savings ([275](275-where-did-a-workers-cpu-go.md)) and ticks with fewer steps ([266](266-how-few-steps-can-a-tick-take.md)).
