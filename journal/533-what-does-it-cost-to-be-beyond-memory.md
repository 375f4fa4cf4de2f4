# What does it cost to be beyond memory?

Each figure is one run of a release build whose allocator gave memory back at 70% and not 66%, on a 32-core machine whose load was over 100.

## Lookups and upserts

    python -m benchmarks.cold --nodes 1 --memory 384MiB --rows 16000000 --seconds 20

One node on four cores of its own, with 1,045 MiB of rows in scratch files: 2.7 times its memory. Answers were checked. The scratch files fit in the
machine's page cache, so this measures our code and not a disk.

| | Measured | Aim |
| --- | --- | --- |
| Lookups by key, alone | median 0.43 ms, p99 4.1 ms | p99 10 ms |
| Beside upserts | median 0.55 ms, p99 3.9 ms | p99 10 ms |
| Upserts of random keys | 12,300 a second, acknowledged in 0.8 s at p99 | 10,000 |
| Peak resident memory | 279 MiB | 384 MiB |

It loaded in 135 s, built a view in 2.2 s, and had 2,065 MiB on disk. The 29 ms of [journal 534](534-what-did-nodes-weigh.md) was under another load, so the two
don't compare.

## 234 million parcels in 1 GiB: five and a half minutes of 15

    deltrie bench larchmont --nodes 1 --copies 1 --memory 1GiB --parcels-per-worker 234M --mix steady --seconds 360 --check-every-s 0

At ordinary priority it loaded in about five minutes, and then kept up with 47,000 updates a second. Its samples of freshness were mostly 150 to 350 ms. After 310 s its disk grew from 11.5 to
14.5 GB in 20 s, outside the 5.5 GB of scratch files, and the last sample was 1.7 s. That looks like the rewriting of bases. We had only 15 GB and stopped it there, so **its answers were
not checked**. The disk was at about 2.7 times the live size and still growing, so the bound of three is not shown, and probably does not hold with one copy.

## Several nodes with four times their memory: not shown

The machine's disk allowed only very small nodes. Four of 256 MiB (a development build) had not loaded after five minutes. Three of 320 MiB, with 56 million
parcels each and two copies, refused writes now and then, and stalled at 159 of 168 million rows. We stopped both.

- The program's own pages take about 100 MiB of resident memory. A node of 320 MiB is at about 70% with every row cold, which is where it starts to hold back.
- Loading new keys into a cold table with a primary key read 19 times the table's size, through the filters' false hits.

Nor did we measure the pause when such a node fails, or the same load all in memory.
