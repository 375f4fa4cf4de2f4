# Does a worker hold 234 million parcels in 1 GiB for long?

[Journal 533](533-what-does-it-cost-to-be-beyond-memory.md) stopped after five minutes with no answer checked, and guessed that the disk would pass three times the live size.

    deltrie bench larchmont --nodes 1 --copies 1 --memory 1GiB --parcels-per-worker 234M --mix steady --seconds 900

This is one run, of a release build without the changes of [journal 631](631-what-fills-a-small-node.md). The node and the load generator shared two cores, on a machine whose load was up to 125 and whose disk had other writers.

| | Measured | Aim |
| --- | --- | --- |
| Acknowledged | 47,004 a second, on 0.46 cores | 47,000 |
| Answers | All right: 14 checks under load, and every parcel at the end | All right |
| Peak memory | 676 MiB | 1,024 |
| Peak disk, with scratch files | 13,243 MiB, or 2.5 times 24 bytes a parcel | 3 times |
| p99 freshness | 175 to 379 ms in 13 minutes, but **2,055 and 3,713** in the sixth and seventh | 2,000 in each |
| Lookups | median 5.2 ms, **p99 60** | p99 10 |

So the guess about the disk was wrong: the bases of two shards at a time lie beside their chains, and go within seconds. Freshness was missed. In the seventh minute two bases were being rewritten, at times at under 10 MB a second.
Other minutes had such rewrites too, and stayed fresh. That suggests the machine's other load, but does not prove it.
