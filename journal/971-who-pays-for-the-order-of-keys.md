# Who pays for the order of keys?

Batches are sorted by key hash. So `WHERE id > $1 ORDER BY id LIMIT 50` read every row: 101 ms at 8 million on four cores, where PostgreSQL takes 1 ms. The main job must not get slower for it.

## Options

Only the last was built. The others were weighed on paper.

| | Why not |
| --- | --- |
| A stored arrangement in key order, for each primary key | Every upsert would be sorted, merged and saved twice, whether or not anybody pages. With ranges as shards, rising keys all go to one worker. |
| The same, only for `CREATE INDEX` | Users expect it of a primary key. It also changes what is stored. |
| For each batch, the positions of its rows in key order | A search reads a chunk at every step, which is slow on disk. Merges consume their inputs a little at a time, and spills cut chunks anew, so positions don't last. |
| For each worker, its keys up to some time, and then the changes | It would outlast merges. But moves, rollbacks and backfills all put rows at old times, and each would have to tell it. To forget one is a wrong answer. |
| **Sorted lists of keys, which chunks point to** | |

A chunk never changes, so "this list has all my keys" stays true, and nothing need be told of anything. A list only offers candidates. The ordinary probe says which have rows, so times, staged writes, retractions
and hot keys need no new code. The owner turns the scan into a lookup, and the scan's whole filter still runs. A list is freed with its last chunk. Chunks that spill are new ones, and their lists are written to scratch
files, so there is no cache to size. A writer pays 24 bytes a chunk.

Keys are in Arrow's row format, so a prefix of columns is a prefix of bytes, and one pair of byte strings is any range. A comparison of rows is bound as an `OR` of `AND`s, whose hull is exact.

## When to sort

Sorting 8 million keys took 477 ms, and a scan 27. So a wide range sorts nothing, which one chunk of each run can tell, since chunks are fair samples. Nor does the first reader of a table whose rows are mostly new: it
marks them, and scans. A table that is rewritten between two readers is then never sorted. A page that has tried a thirty-second of the keys without filling up scans too.

## Measured

    python -m benchmarks.pages --nodes 1 --workers 4

Development builds on eight cores, one run each, with answers checked. Median ms. About 2 ms of each is planning.

| | 500,000 rows, before | after | 8 million, before | after |
| --- | --- | --- | --- | --- |
| A page | 4.4 | 3.7 | 24.2 | 4.4 |
| Descending | 5.4 | 3.0 | 24.6 | 4.0 |
| `BETWEEN` | 4.2 | 2.4 | 15.0 | 3.0 |
| `max` | 4.1 | 2.6 | 17.7 | 2.1 |
| A page beside 100,000 upserts a second | 11.3 | 5.3 | 85.0 | 3.6 |
| Its p99 | 17.8 | 15.5 | 131 | 14.7 |

At 16 times the rows a page costs 1.2 times, and was 5.5. The aim was 2.

## What it costs

**The first reader after a large merge sorts again.** Two of the 600 queries that followed the first sort, at 8 million rows, took 225 and 529 ms, which we put down to the merges that settle a load. Old lists could serve while a
thread makes the new, since a merge adds no key. But a merge would then have to hand them on.

A page is still planned for each run, as a lookup is not. That is most of the distance to PostgreSQL.

A table without a primary key is checked for negative counts over the filter's whole range. That check is now skipped where no chunk has a retraction. Otherwise it still reads them all.
