# Why did acknowledgements wait beside hostile users?

## The problem

[193](193-what-did-independent-searches-find.md) blamed waits of up to 6.1 s on hostile Flight batches. At de2b25c those four
batches, sent alone, held an acknowledgement for at most 0.22 s. One had 876 rows. They had been waiting too.

Sampling each thread's CPU time through whole runs showed two waits of 2 s or more, and in both the workers were idle. Statements
had taken a node past 75% of its memory, which stopped every insert until it was under 69%. Reading found a second cause that
fits 6.1 s: a large batch took the whole budget of its node's producers, and then waited up to 6 s for memory.

## Memory that writes did not fill

- **Subtracting what statements have reserved** misses what they haven't, and large batches, and views that are being built.
- **Asking whether tables and built views have grown** covers all of those. This is what we chose. If they have grown by under 2% of
  the limit since the node passed 70%, the smallest ticks go on up to 92%. A node that writes fill behaves as before.

A large write now waits for memory before it takes the budget, and for the fullest node's room as well as its own node's. Small
batches have a reserve beside the budget.

## Batches that do make a tick long

The generator sends one narrow shape, so we tried others of up to 64 MiB, beside its load, on three nodes of 512 MiB. Each figure is one run of a
release build, on a machine with a load of 65 before and 140 after.

| Batch | Longest wait before | After | Peak before, MiB | After |
| --- | --- | --- | --- | --- |
| 9 million `SMALLINT`s | 0.73 s | 0.03 s | 208 | 212 |
| 1,600 `INT` columns | 2.44 s | 0.52 s | **656** | 338 |
| 1,600 `TEXT` columns | 2.81 s | 0.26 s | **659** | 367 |
| 1,600 `BOOLEAN` columns | **the node was evicted** | 1.09 s | 421 | 467 |
| 1,590 columns of NULL | 6.53 s | 0.20 s | 399 | 339 |
| A row of 40 MiB among two million | 6.28 s | 0.40 s | 413 | 370 |
| 4 million upserts, under a view and an index | 2.52 s | 1.69 s | 327 | 323 |

- A batch was checked on the threads that answer probes, a bit at a time.
- 4,096 rows of 3,200 lanes were unpacked at once. Very wide rows now make shorter chunks.
- A merge hashed a huge key again for each window.
- Each upsert carried its producer's name. Many under a long name now carry an alias.
- The views' allowance grew with the input, to 14 s for one large batch. It now ends at a second.
- Sorting costs the number of values, not their bytes. A very large write is now sorted before its tick, which only stamps its time.

The cost is to the large write itself, which is sorted by one thread. The booleans took 99 s, and the NULLs 19 s where they had taken 7.

**Not done.** Upserts are still sorted and resolved within their tick, as are the rows of a table with a hot key. Only staging a write
over several ticks would bound those.

## What a view's plan may cost

The view that took 2.2 GB was harmless at de2b25c. But a flow that is used twice at each level, as by a cross join with `VALUES`, is
written out path by path, where no check of planning reaches. A flow now knows that size, and a view has a fixed allowance of it.
Planning a definition also has a fixed number of steps. Views of 1.2 to 2.7 million steps had taken 0.16 to 1.9 s, in every node's tick.

A background step of 100 to 200 ms was not counted as slow, and a tick could meet one after each of its waits. Such steps now get 100 ms of a tick.

## The generator, afterwards

Runs of 150 s, with statements' allocations refused at their limit, on a machine with a load of over 200 on 32 cores. No node died, and none passed 416 MiB.

| Seeds | Longest acknowledgement |
| --- | --- |
| 212, 213, 214, 224 | 0.97, 1.52, 1.86, 1.72 s |
| 225, 228 | **2.34, 2.87 s** |
| With views: 101, and 402 to 406 | **2.51, 4.31, 3.43, 4.65, 4.01, 2.58 s** |

In the two longest waits of 402 and 403 a worker was runnable throughout, got about a fifth of a core, and computed for under a second.
So these runs do not show that the limit of 2 s holds. That needs a machine with cores to spare.
