# What did nodes weigh?

These runs were made before and just after rows could go to disk. [Journal 533](533-what-does-it-cost-to-be-beyond-memory.md) has later ones.

Each figure is one run, with two copies, one worker a node, and all nodes on one 32-core machine that was shared and
heavily loaded. Resident memory and disk are read from outside twice a second, and arrangements from `/status`. The
**live size** is what the arrangements take once each row is stored once. Ratios are for the worst node, after the
allowances of 128 MiB over its empty weight and 32 MiB of disk, and none may pass 3.

    cargo build --release
    export DELTRIE_TEST_BINARY=target/release/deltrie
    ./test -n 0 -s --timeout 0 ARGUMENTS

Without `--size` the same tests take seconds, and are part of every run of `./test`.

## State

| Load | Arguments | Commit | Live, a worker | Arrangements | Resident | Disk | Within 3x after deleting 90% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `steady` for 30 minutes, 16 workers of 5 million parcels, 47,000 updates a second each | `--size wide -k 'churn and integers'` | 5f3d419 | 117 MiB, 24.4 bytes a parcel | 1.77 | 2.88 | **3.09** | in 10 s |
| | | d977508 | 117 MiB, 24.4 bytes | 1.74 | 2.94 | 2.66 | in 18 s |
| The same for 22 minutes, which was fresh | add `--seconds 1320` | 4f31ff6 | 116 MiB, 24.2 bytes | 1.79 | 2.78 | 2.65 | in 11 s |
| 1 worker of 23.4 million, one copy, 200,000 a second for 5 minutes | `--size deep --nodes 1 -k 'churn and integers'` | d977508 | 508 MiB, 22.8 bytes | 1.74 | 1.90 | 2.69 | in 5 s |
| | | e226746 | 508 MiB, 22.7 bytes | 1.70 | 1.98 | 2.65 | in 16 s |
| The `text` format for 3 minutes, 2 workers of 5 million | `--size wide --nodes 2 --seconds 180 -k 'churn and text'` | e226746 | 151 MiB, 31.6 bytes | 1.64 | 1.85 | 2.60 | in 20 s |
| Text of up to 32 KiB with an index, 3 workers, 5% replaced each second for a minute | `--size wide --nodes 3 --seconds 60 -k long_text` | d977508 | 287 MiB | 2.02 | 1.77 | **3.03** | in 11 s |
| | | e226746 | 287 MiB | 2.03 | 1.78 | 2.71 | in 14 s |

[Journal 092](092-when-are-snapshots-due.md) has the two misses, and what was changed for them. Resident memory
has little margin in the long runs. The first of those was fresh, and the second was not (6.9 s at the 99th percentile of its
worst minute); other work shared its cores.

## Five times its memory

One node with one worker, one copy and `--memory 1GiB`, on two cores of a quiet machine, in one run:

    deltrie bench larchmont --nodes 1 --copies 1 --memory 1GiB --cores 0-1 --parcels-per-worker 234M --mix steady --seconds 180

It loaded 234 million parcels in 126 s, and then took 47,000 updates a second on 0.8 cores, with right answers. p99 freshness in the three minutes was
1,579, 68 and 61 ms. It peaked at 677 MiB. Lookups took 6 ms, and 29 at p99. Its disk had 6.0 GiB of snapshots and log, and 5.3 of scratch files.

## A storm

Four producers a node never wait for an acknowledgement, and retract 99% of their rows 16 batches later. They run for a
minute on top of 5 million parcels a worker, with `--memory 510MiB`. "On offer" is how much faster one thread makes their batches than
the cluster took them. In every run, the table and `customer_totals` held what was acknowledged.

    --size wide --seconds 60 -k storm

| Nodes | Commit | Taken, updates a second | On offer | Refusals | Peak, MiB |
| --- | --- | --- | --- | --- | --- |
| 16 | e226746 | 3,056,000 | 37x | 0 | 378 |
| 4 | e226746 | 1,222,000 | 21x | 0 | 377 |
| 4, an earlier form of the test with values far from the other parcels' | d977508 | 401,000 | 259x | 404 | 399 |

In the last run the nodes really were full. Integers are packed relative to their chunk's least, so a few 40-bit ids among
27-bit ones, and the like in other columns, made all the rows half as large again.

## Steps and gaps

The aim, at 23.4 million parcels a worker, is no step over 20 ms of CPU and no two complete times over 1 s apart, through the
largest merges and snapshots. These runs have one node and one copy, and their rates are high so that both come round.

| Updates a second | Cores | Longest step | Longest gap |
| --- | --- | --- | --- |
| 200,000 (e226746) | its own four, with the load generator | **21.8 ms** | 0.37 s |
| 200,000 (d977508) | shared | 16.8 ms | **4.5 s** |
| 400,000 (5f3d419, 90effd1, e226746) | shared | 17.5, 15.3, 18.4 ms | **6.6 s**, 0.7 s, **2.9 s** |

The step misses narrowly in one run of five. In the three at 400,000 we followed it, and its longest came while the parcels
were being loaded at full speed, not in a large merge. In the last we also looked at the gaps: the worker was ready to run,
and got 9 to 28% of a core. In the two runs of 30 minutes [above](#state) (5f3d419, d977508), the longest steps were 12.9 and
19.7 ms and the longest gaps 0.5 and 0.8 s. The `text` run (e226746) had a step of 21.2 ms.
