# What should a replica hold?

## The problem

A replica held a shard's tables only. So whoever took a shard over had to load them whole, and the cluster then scanned
every table to compute the shard's part of each index and view. At full size, losing a machine stopped acknowledgements
for 7 to 9 s, and about 85% of that after detection was the scan. Failures that came faster than that stopped all service.
A planned move had a second mechanism, a handover from memory, in steps of one generation each.

## The options

A rough prototype tried these first, with three copies at 23.4 million parcels a worker. Bytes and disk were replayed from
real spines over two simulated hours. Each rate is the median of three runs of 45 s on four cores, which varied by up to 16%.

| What replicas get | Bytes sent for an update | Disk over live | An heir's work | Highest rate |
| --- | --- | --- | --- | --- |
| The tables' log and snapshots, as at f0d07c3 | 164 | 2.7 | a scan: 1.5 s on four workers | 6.05 million |
| Every run, and a log of derived updates | 326 | 1.7 | 0.02 s | −15% |
| Both logs, which they merge themselves | 136 | 2.6 | 0.06 s, calculated | −22% |
| Runs over 32 MB and a derived log, with derived state to one heir | 192 | 2.0 | 0.1 s, calculated | −6% |
| Runs over 32 MB, and no derived log | 193 | about 2 | not measured | +8% |
| Each shard's net changes every 60 s, and a new base at 2.3 times live | 169 | 2.4 | 0.5 s; 1.4 s in `hot` | −9%, with no base due |

The last two were then built in full: **chains of snapshots**, which stay, and **mirrored runs**, which are at c770d29 and
were taken out by the next commit. Both have chunks that load on first use, one agreed time, a round that computes the tail,
and files that name their build.

## Chains against mirrored runs

With mirrored runs, each of the owner's runs that has 1 MiB of a shard goes to a file of its own, as it is. The file is named by
its chunks' checksums, so it is written once, and an heir's restored runs count as written. A checkpoint lists those files, and holds
the smaller runs, and any that reach past its time, merged. A merge in progress needs nothing special, since it has passed
some shards and not begun the others.

One program did either, with the same code for copying files (a25c021). Four nodes of one worker with three copies ran `steady`,
on a machine where other work kept the load above 100. Each figure is of one run, and every answer was right.

| | Chains | Mirrored runs | The same, from 128 KiB |
| --- | --- | --- | --- |
| **10 million parcels a worker, 2 million updates a second, 45 s** | | | |
| CPU for an update, on workers + on other threads, ns | 630 + 619, 565 + 568 | 608 + 703 | 570 + 780 |
| Bytes written for an update, on all disks | 150, 139 | 232 | 212 |
| The fullest disk at its peak, over live | 2.6, 2.7 | 2.9 | 2.7 |
| **5 million a worker, 47,000 a second each, 6 minutes**; files from 215 KiB | | | |
| Bytes of files for an update, on each copy | 30 | 71 | |
| So bytes sent for an update at 128 workers, calculated; the limit is 210 | **168** | **250** | |
| The fullest disk at its peak, over live | 2.1 | 2.5 | |
| **10 million a worker, 47,000 a second each** | | | |
| Seconds without an acknowledgement after a kill | 1.5, 2.3 | 2.1, 3.2 | |
| After the node's return | 0.4, 0.5 | 1.3, 1.1 | |

The calculation adds 76 bytes for the exchange and reads, and twice 16 for the log, to twice the files' bytes. The pauses say more
about that machine's load than about either design. The highest fresh rate of mirrored runs was not searched for.

**Chains win on bytes, and so on CPU too.** Mirroring saves the second merge, but a spine rewrites an update several times, and each
of those that a checkpoint meets is sent twice and written three times. Copying a byte to three disks costs about as much as merging it.
A spine also rewrites everything for reasons of its own. At 10,000 updates a second a worker, chains wrote 36 bytes for an
update and mirrored runs 136 to 148, probably because a spine merges all its old runs every so often, whatever the gain.

**Beyond memory**, mirrored runs were the better fit, since each chunk in memory is also in a file. With chains that holds only
for what an heir has restored. The way there is the reverse of mirroring: a worker could adopt a snapshot's chunks in place of its own
runs, once the checkpoint is saved. The checkpoint's merge would then be the spine's, and the files would back its chunks. That is not built.

## What was built

- A **checkpoint** is a committed time, agreed in the ticks' votes, so it adds no barrier. Each owner writes a base or an
  increment for each shard, with every spine: tables, indexes, views, reducers' state, errors and the pieces of hot keys.
- The other replicas copy the files. A file stays *pending* until all members are done, so every replica always has one
  time in common with every other.
- An heir puts the files' chunks into its spines unread, reads the tables' log after them, and computes the views' tail.
- Saved views name a hash of the executable. A version number would be forgotten just when a function is mended.
- The same path serves a failure, a restart, a cold start and a planned move. The handover from memory is gone.

## Measured

**The pause.** `python -m benchmarks.failover`: four nodes of one worker, three copies and 47,000 updates a second for each, all
with the load on one virtual machine of eight cores. Such machines differ by up to a factor of two. Seconds without any
acknowledgement, **one figure for each run**. Every finished run's answers were right. Failures were not timed to come just before a checkpoint.

| Parcels a worker | Build | Killed | Silent | Silent coordinator | Rolling restart | Cold start |
| --- | --- | --- | --- | --- | --- | --- |
| 23.4 million | f0d07c3 | 2.55 | 5.26 | | | 11.16 |
| 23.4 million | chains, with the old detection | 0.81 | 2.98 | | | 2.48 |
| 23.4 million | 93f6fa0 | 0.20 | 1.41 | 2.08 | 0.57 | 1.19 |
| 2 million | 93f6fa0 | 0.14 | 1.29 | 1.26 | 0.29 | 1.33 |
| 2 million | heirs fetch what they lack | 0.14, 0.33 | 1.32 | | | |
| 23.4 million, `hot` | the same | 0.68 | 1.71 | | | 1.47 |
| 50 million | the same | **4.02**, 0.68 | 1.89 | | | |

At 50 million, **views were also 10 to 12 s behind** at each later change of generation, which is about the time of a scan. The cause is not known.

**A node killed every 4 s for five minutes**, at 23.4 million. At 93f6fa0 one run collapsed after a minute, with no
acknowledgement for 142 s. A run of 80 s had at most 0.89 s. After the two changes named below, two runs had at most 1.45 and 1.62 s.
In a third, views fell over 100 s behind, and it was stopped. Once some view has to be computed from its tables, which takes longer
than 4 s, each failure starts that over, and no checkpoint has the view again. What first sets that off is not known.

**Power loss.** Four machines at 93f6fa0, with 500,000 updates a second in `hot`, lost power 20 times in 230 s: singly, in
pairs, all together, and within seconds of a takeover. Every answer was right. Twice the views took 7 to 9 s to come back.

**The rate fell at first, by far more than the 15% that was allowed.** Three alternating runs of each on a quiet machine:

    deltrie bench larchmont --nodes 4 --workers 1 --cores 0-3 --load-cores 4-7 --parcels-per-worker 10M --mix steady --search --seconds 15

| | f0d07c3 | 93f6fa0 |
| --- | --- | --- |
| Highest fresh rate, millions a second | 3.83, 4.70, 5.33 | 3.35, 2.59, 2.82 |
| Bytes sent for an update, clients included | 170, 153, 142 | 193, 202, 195 |
| Bytes written for an update | 117, 101, 89 | 151, 156, 151 |
| Peak disk, MiB | 6,015, 7,109, 7,871 | 9,235, 7,634, 8,886 |

The medians' ratio is 0.60. [Journal 250](250-where-does-a-checkpoint-spend-its-time.md) says where that went, and how much is back.

## What failed, and wrong guesses

- **We blamed the second merge for the rate.** It was a quarter of the CPU that had been added. Most of the rest was copying.
- **The prototype's 193 bytes for mirrored runs** were for runs over 32 MB alone, with the log standing in for the rest. Views have
  no log, so a checkpoint must hold the smaller runs too, and sends them again as they merge.
- **A limit for each shard does not stagger the bases.** Each chain was first replaced at its own ratio, from 1.7 to 2.6.
  With a few shards and checkpoints a quarter of the live size apart, too many fell due together, and a model of the disk passed three
  times live. Now each checkpoint replaces the most wasteful chains until the worker's total is within one ratio.
- **That ratio was 1.6 at first.** Bases then cost 216 MiB for 200 MiB of log. It is 1.7.
- **A checkpoint waited 5 s for a rebuild, counted anew in each generation.** Failures 4 s apart put it off for ever, so no
  returning replica became whole. The wait now counts from the checkpoint's own time.
- **An heir that had missed some ticks gave up its snapshots.** It now fetches the files and ticks that it lacks.
- **Small changes were never saved**, so their history was held for ever. Any change is now saved within 30 s.
- **Unread snapshots show their damage a piece at a time**, and each piece cost a generation. A node that has met damage now reads them first.
- **The tail needs every input's history**, on the workers that did not fail too. They keep it back to the last checkpoint,
  but give it up at half their live size, and views are then computed from the tables as before.

## Not done

- A rebuild from the tables still starts over at each failure.
- Holding history could be avoided if merges kept only the checkpoint's time apart, rather than every time since.
- Nothing here has been run at full size.
