# What do four nodes do with four times their memory?

[Journal 533](533-what-does-it-cost-to-be-beyond-memory.md) could not show this, and no large backup had been timed. Each figure here is one run of c1c69ef, on a fresh machine with 32 AMD EPYC cores.
All nodes shared its one disk, and kept two copies. Scratch files are read past the page cache. Every answer that was checked was right.

## The rate

    deltrie bench larchmont --copies 2 --cores 0-3 --load-cores 8-31 --mix steady --search --seconds 15 --check-every-s 0 \
        --parcels-per-worker 67M --memory 384MiB

| `--memory` | Parcels a worker | At full speed | Highest fresh rate | Over the resident one | p99 of lookups in fresh trials | Loaded in |
| --- | --- | --- | --- | --- | --- | --- |
| Ample | 67 million | 6,379,000 | 5,167,000 | | 24 ms | 44 s |
| 384 MiB | 67 million | 1,316,000 | 1,012,000 | **0.20** | 15 to 27 ms | 85 s |
| 576 MiB, while another cluster loaded on the same disk | 100 million | 1,716,000 | 1,700,000 | **0.33** | 62 and 155 ms | 128 s |

The aim of a half is missed. At 384 MiB one request was refused for want of memory, and the trials that failed were up to 14 s stale.

We expected the disk to be the limit. It is one of two, by `/status` at 576 MiB:

- Workers waited for the disk for 12 to 80% of their time, and computed for 13 to 43%.
- **A node took about 380 MiB, of which only 50 were rows.** Queued batches took up to 61, and the cache may take 43. We did not find out what has the rest. So rows are down to their least share, and the node
  stays near the mark at which ticks are made smaller. That is probably why the larger node was faster with more data.

The next step is to account for that memory. Nothing was changed.

## A primary key

    python -m benchmarks.cold --nodes 4 --rows 24400000 --memory 384MiB

| | 16 GiB | 384 MiB |
| --- | --- | --- |
| Loading 97.6 million rows | 69 s | **427 s** |
| Random lookups alone: median, p99 | 0.51, 0.93 ms | 0.80, 1.57 ms |
| Beside upserts | 0.69, 7.2 ms | Not measured |
| Random upserts a second | 361,000 | Not measured |
| A view's build | 1.6 s | Not measured |
| A write's wait after a node's loss | 0.63 s | Not measured |

We had allowed the cold run 450 s, and the load took nearly all of that. A second run, beside the cluster of 576 MiB above, had not loaded after 640 s. Journal 533 blames the filters' false hits for slow loads.

So a cold lookup by itself is quick. Beside the job, resident ones miss 10 ms too. By the code, two things can make cold ones queue: they share `Serving::scanning` with scans, and an owner answers a peer's probes one at a time.
Neither was measured.

## Backups

    python -m benchmarks.backup --check-every-s 0

Four nodes of two workers had 200 million parcels in memory, and took 188,000 updates a second. The first backup sent 3,296 MB to a folder in 8.9 s, and p99 freshness stayed at 226 ms. After about two million more changes,
the second sent 38 MB in 0.8 s. Three nodes restored it in 36 s. The first cluster was equal to the oracle, and every table and view of the second was equal to the first's. The first backup was not restored by itself.
