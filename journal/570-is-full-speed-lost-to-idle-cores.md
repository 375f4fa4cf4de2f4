# Is full speed lost to idle cores?

## The problem

Noisy runs had put full speed a fifth below c356bd0's, and on a busy machine the nodes' cores were idle a third of the time. The aim was 0.6 of that release's CPU for
an update. **The loss did not show on a quiet machine, and the aim is still missed.**

    deltrie bench larchmont --nodes 4 --copies 2 --cores 0-3 --load-cores 8-23 --parcels-per-worker 10M --phases standard:15@max --check-every-s 0

That machine had 32 cores with AVX2. Each figure is one run, and every answer was right. The new build is e54949e, where each option is a switch.

| | Million a second | ns an update | Busy cores, of 4 |
| --- | --- | --- | --- |
| c356bd0 | 6.23, 6.33 | 607, 583 | 3.79, 3.69 |
| **The new build** | **7.72, 8.53** | **495, 455** | 3.82, 3.88 |
| Three ticks open | 8.23 | 462 | 3.80 |
| Four times the exchange's credit | 8.60 | 448 | 3.85 |
| An idle worker touches pages ahead of the heap's growth | 7.82 | 481 | 3.76 |
| Checkpoints don't give way to ticks | 7.36 | 522 | 3.84 |
| Those four together | 8.63 | 451 | 3.89 |
| The network's threads don't preempt (`SCHED_BATCH`) | 9.00 | 435 | 3.91 |
| Senders sort 400,000 updates at once, not 120,000 | 8.25 | 469 | 3.87 |
| Ticks of half the size, four of them open | 6.54 | 561 | 3.67 |

So the rate is 1.2 to 1.4 times c356bd0's, at 0.8 of its CPU. Both of its runs, and the first of ours, were being profiled. Peak memory was 15% higher, after more updates.
No worker waited for a tick to open. The earlier comparison was not repeated as it was run, so its cause is not known.

No option stands clear of the noise. Three were tried again on a busy machine with AVX-512 and 5 million parcels a worker, where the build took 380, 360 and 377 ns.
More credit gave 376 and 411. `SCHED_BATCH` gave 365 and 372, and would make lookups wait for the worker. Ticks half as large again gave 356, 382 and 371. None was kept.

## What was kept

On the busy machine a whole run varies by a fifth, so these are shares of one profile, in percent. They are three alternating pairs of 992f30e, with the AVX-512 merge off.
The changes were switched together, and each is judged by its own functions.

| | Before | After |
| --- | --- | --- |
| **Merging words with AVX2,** which had been left to the scalar loop. A word of 62 bits is also a double, and doubles have a minimum and a maximum. | 5.4, 5.1, 4.7 | 3.1, 3.7, 3.2 |
| **The thread's CPU clock is read at most every 200 µs** by operators, and the wall clock fills in | 1.3, 1.5, 1.5 | 0.6, 0.6, 0.7 |
| Numbers are gathered by an unrolled loop, in place of Arrow's `take` | 4.9, 4.4, 5.1 | 4.0, 4.6, 4.4 |

That is about 3% in all, and the last row is within the noise. Whole runs could not show it: 405, 328 and 419 ns before, and 459, 352 and 317 after.
The merge was not timed on a processor that has only AVX2. Leaving large young runs unmerged, and halving a merge's window, showed nothing in one run each.

## The roofline

Nanoseconds an update, before those changes. It is one profile with AVX-512, at 11.2 million a second and 6 million parcels a worker. In 12 s few large merges or bases fall due, so a long run costs more.

| | Now | Limit | | Now | Limit |
| --- | --- | --- | --- | --- | --- |
| Flight | 20 | 18 | Sums | 19 | 4 |
| Hash, sort, pack | 58 | 27 | Writing the log and snapshots | 16 | 15 |
| Cutting, and all links between nodes | 42 | 15 | Checkpoints' merges | 3 | 9 |
| Owner's merge | 32 | 14 | Subscribers | 9 | 2 |
| Spines' merges | 23 | 12 | The rest | 42 | 6 |
| Probes | 32 | 5 | **All** | **326** | **132** |
| To Arrow, filters | 30 | 5 | Of that, clearing new pages | 22 | 1 |

At 47,000 updates a second a worker, one profiled run took 3,339 ns, with a p99 of 248 ms. Workers are a fifth of that. Flight's small batches are 15%, and switching and waking threads another 15%.
Nothing was changed for that load, or for an idle node.

## Wrong guesses, and what is left

- We looked for the loss in the pacing of ticks. The idle time was most likely other work on the same disk and cores.
- We expected page faults to be a tenth. On the quiet machine, clearing pages was 3% in one profile, and under 0.5% in a later one.
- A base and a spine's largest merge go through the same rows. One merge for both might save 45 ns of a long run. That is calculated, and not built.
