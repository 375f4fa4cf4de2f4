# What does the baseline do?

**The baseline is c769e8e**, the first commit that ran Larchmont's job from start to finish on a replicated cluster. Later
versions are timed against it. These figures were taken afterwards, on a virtual machine of 32 AMD EPYC cores whose other
cores and disk were running other benchmarks. There are four nodes of one worker, 23.4 million parcels each, and two copies.

    deltrie bench larchmont --nodes 4 --copies 2 --cores 0-3 --load-cores 4-7 --seconds 600
    benchmarks/speed baseline --baseline PROGRAM

| | |
| --- | --- |
| Ten minutes at 47,000 updates a second a worker, one run | Fresh and right: ten checks under load, and one at the end |
| Its freshness | Median 39 ms, worst 488 ms; p99 by minute from 86 to 224 ms |
| Its cost | 0.33 to 0.42 of each core, and a peak of 68 bytes a parcel |
| Highest fresh rate, trials of 15 s | 4.63, 5.11 and 5.48 million updates a second |
| At full speed | 4.6, 5.6 and 5.5 million |
| `INSERT` on three idle nodes, median of 300 from psycopg | 5.6, 5.7 and 5.8 ms; p99 20 to 21 ms |

The last line is from an Intel machine that was compiling on its other cores, with `deltrie up --nodes 3 --workers 1`.
There 6815023 took 5.5, 5.8 and 5.6 ms.
