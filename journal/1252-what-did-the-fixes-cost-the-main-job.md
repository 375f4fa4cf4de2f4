# What did the fixes cost the main job?

Release builds of 8e0aceb0 and 29aa6b42, in turn, on an idle AMD EPYC of 32 cores. Every answer was right in all six runs.

    deltrie bench larchmont --nodes 4 --workers 1 --copies 2 --cores 0-3 --load-cores 8-23 --rate max --seconds 20 --check-every-s 0 --parcels-per-worker 5M

| | 8e0aceb0 | 29aa6b42 |
| --- | --- | --- |
| Million updates a second | 8.32, 8.55, 8.61 | 8.47, 8.44, 8.26 |
| Freshness, p99, ms | 2,204, 2,077, 2,372 | 2,347, 2,080, 2,282 |
| Lookups beside that load, median, ms | 4.0, 3.4, 3.0 | 3.2, 3.7, 2.7 |
| Peak memory, MiB | 4,019, 4,063, 4,036 | 4,022, 4,100, 4,040 |

The median rate is 1.3% lower, which is within the old build's range. This compares all that lies between the two, and not the fixes alone.
Small writes, lookups on an idle cluster and a source's lag were not measured.
