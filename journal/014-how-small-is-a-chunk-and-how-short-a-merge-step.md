# How small is a chunk, and how short a merge step?

## The problem

At 23.4 million parcels a worker, no merge step may take over 5 ms of CPU, also when all rows have one key or nearly all
cancel. The largest merge may add under 10% to memory. The table, its index and the views may take 45 bytes a parcel.

## What was measured

Eight batches hold 23.4 million rows, and in the last two cases eight more retract 99% of them. Steps get 50,000 updates
of fuel. Memory is the bytes allocated. Two runs at 1274bf1, on a 32-core machine shared with builds.

    MIMALLOC_PURGE_DELAY=-1 cargo bench -p trace --bench spine -- steps

| | ns an update | Longest step, ms | Memory added | Bytes a row after |
| --- | --- | --- | --- | --- |
| Table, distinct keys | 12.0, 11.8 | 0.74, 0.73 | 2.8% | 15.0 |
| Index, 500 rows a key | 10.2, 10.7 | 0.58, 0.69 | 4.2% | 8.9 |
| Index, one key | 11.3, 11.9 | 0.71, 0.92 | 4.7% | 8.9 |
| Table, 99% cancel | 12.9, 13.2 | 0.95, 0.89 | 0% | 18.3 |
| Index, one key, 99% cancel | 15.2, 15.9 | 0.92, 0.98 | 0% | 11.1 |

The memory that is added is no copy: a chunk of merged ids spans a wider range than its inputs did, and needs more bits.

**With the allocator's default setting the target is missed.** In three runs (3f0f403) the longest steps of the five cases
were 4 to 20 ms, 0.6 to 11 ms, and 0.7 to 14 ms. mimalloc waits before it returns freed memory to the system, and then
returns all of it inside one `free`. With `MIMALLOC_PURGE_DELAY=0` the longest step was 1.6 ms, but the whole job in
process fell to 3.3–4.0 million updates a second, from 3.7–4.3 by default and 3.7–4.6 without purging. So memory should be
returned, but not from a worker's step.

The heap that nodes now use does that. With it, and no setting (fabf231), the longest steps of the five cases were 1.0 to 3.4 ms
on a core of its own, and 1.8 to 4.3 and 1.4 to 6.2 ms on one that was also running fault tests. Memory added was as above.
On another machine, at 684e79f, the longest of all in three runs were 4.98, 4.49 and 4.23 ms, each with one key that cancels.

**Damaged chunks.** The fuzz target ran for 611 s on one core at d43c835: 1.19 million inputs, and no failure.

## The layout

- Lanes are packed to the bit, relative to their chunk's least word, in eight interleaved streams. The compiler
  vectorises that for any width known only at run time, and one word can still be read alone. Each lane is padded to 64
  bytes, which matters only in tiny chunks. Making a chunk of ten rows takes 1.7 µs.
- Keys and values are stored once, with offsets, only where that saves three entries in four.
- Places are not stored. They would have been the widest lane.
- Text for the parcel, depot and status first took the table from 15 to 36 bytes a row, of which five statuses took 16.
  Coding any wide lane that has at most 16 distinct words (8e1fc31) made it 21. That cost 227 and 239 ns an update against
  223 and 228, in `churn --text --rows 10000000 --updates 20000000 --lag 12`.

## What is not bounded

All the times of one row meet in one window. A row that changes at every tick of an hour's `retain` makes one long step.
That has since been bounded: a window takes at most 4 MiB of one row's copies (`trace::sweep::history`).
