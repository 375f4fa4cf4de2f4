# What did the fixes cost?

We compared a4d8d79 with f00f53ed, as release builds, on one otherwise idle machine with 32 cores of an AMD EPYC. They ran in turn, three times each.
The runs are short and small, and one build's differ by up to a fifth.

| | a4d8d79 | f00f53ed | Ratio of medians |
| --- | --- | --- | --- |
| Larchmont at full speed, million updates a second | 9.14, 8.21, 8.49 | 9.89, 9.80, 8.29 | 1.15 |
| Lookups, thousands a second | 46.8, 42.4, 42.2 | 37.6, 37.6, 39.3 | 0.89 |
| `INSERT`s of one client, a second | 620, 592, 559 | 558, 520, 571 | 0.94 |
| Of 64 clients, thousands | 14.6, 14.6, 13.2 | 12.6, 12.4, 13.1 | 0.87 |
| `UPDATE`s by key of one client, a second | 653, 560, 583 | 557, 514, 468 | 0.88 |
| Of 64 clients, thousands | 12.2, 11.6, 13.0 | 10.0, 11.5, 10.4 | 0.85 |
| A PostgreSQL source's median lag, ms | 30, 34, 34 | 32, 32, 32 | 0.94 |
| Its p99, ms | 46, 51, 54 | 54, 55, 58 | 1.08 |

So lookups and small writes have lost 6 to 15%. We did not look for the fixes that cause it, and keep them all. The main job's ranges overlap, and its answers were right in every run.
A backup's time was not measured: we gave its benchmark a wrong flag.

## After the last fix

The same again, with 6dc7df46. The backup's rows were a number and its MD5, on the lookups' cluster.

| | a4d8d79 | 6dc7df46 | Ratio of medians |
| --- | --- | --- | --- |
| Larchmont at full speed, million updates a second | 8.44, 9.16, 8.65 | 7.64, 8.21, 9.13 | 0.95 |
| Lookups, thousands a second | 41.8, 41.6, 44.2 | 37.6, 41.2, 40.7 | 0.97 |
| `INSERT`s of one client, a second | 655, 565, 502 | 433, 566, 565 | 1.00 |
| Of 64 clients, thousands | 15.0, 13.1, 11.8 | 11.6, 12.9, 11.6 | 0.89 |
| `UPDATE`s by key of one client, a second | 663, 630, 547 | 462, 532, 537 | 0.84 |
| Of 64 clients, thousands | 14.1, 13.6, 13.2 | 9.4, 10.9, 13.6 | 0.80 |
| A PostgreSQL source's median lag, ms | 29, 30, 33 | 33, 32, 31 | 1.07 |
| Its p99, ms | 48, 51, 52 | 56, 64, 59 | 1.16 |
| A first backup of 10 million rows to a folder, s | 0.57, 0.84, 0.93 | 0.59, 0.70, 0.65 | 0.77 |

Updates by key have lost 15 to 20% by their medians, though those of 64 clients overlap. Lookups have lost a little, and the source's p99 is higher in every run. The other ranges overlap.

## Method

    deltrie bench larchmont --nodes 4 --copies 2 --cores 0-3 --load-cores 4-7 --parcels-per-worker 2M --seconds 10 --rate max
    python -m benchmarks.writes PROGRAM --loads '^(insert|update)_(1|64)$' --runs 1 --seconds 2
    python -m benchmarks.postgres_source --version 15 --scale 2 --only lag --seconds 5 --repeats 1

Lookups were `pgbench -M prepared -c 32 -j 8 -T 4` of one primary key among 200,000, on three nodes of one worker that shared four cores.

## What the seeded testers then said

| Tester | Build | Result |
| --- | --- | --- |
| Interleaved transactions | 13a3714a | None wrong in 20,000 schedules |
| Histories of DDL | 13a3714a | None failed of 400 |
| DDL under a source | dc1b34fc | Two of 2,000 failed on each of PostgreSQL 15 and 18. One was a bug, and is mended. The other was a needed reload, which the tester now allows. |
| The same | With the sources' fixes | None failed of 2,000 on PostgreSQL 18. It was not run again on 15. |
| Histories of DDL | 4510c55d | Seven of 3,200 failed, by three bugs, which are mended |
| The same | ca556c32 | None failed of 5,000 |
| Whole nodes, simulated with every kind of client | 4510c55d | None failed of 3,000 |
| Interleaved transactions | b85af021 | None wrong in 3,000 schedules |
| Histories of DDL | b85af021 | None failed of 1,000 |
| Upgrades from the real a4d8d79 | b85af021 | No view differed, in three seeds |
| Clients' records under faults, with DDL, a source, sinks and backups | 6dc7df46 | Ten seeds kept all data and answers. Beside slow disks, on a busy machine, three had waits of up to 17 s, and one had no service for 39 s. |
