# What does TLS cost?

The aim is at most 10% of the rate. **On a quiet machine it cost 9.6% by the medians of six runs each.** That is at the
limit, and the runs spread too far to say on which side. By the profile it takes 6-7% of the nodes' CPU.

## On a quiet machine

At f985566, on a virtual machine with 32 AMD EPYC cores and VAES that ran nothing else, though its host had other guests:

    deltrie bench larchmont --nodes 4 --copies 2 --cores 0-3 --load-cores 4-7 --parcels-per-worker 5M \
        --mix steady --rate max --seconds 15 --check-every-s 0 [--credentials DIR]

Two plain runs and two with TLS took turns, with a profile for journal 123 after each two. Every answer was right.

| Million a second | Plain | TLS | Cost |
| --- | --- | --- | --- |
| First turn | 7.99, 8.06 | 7.23, 7.55 | 8% |
| Second | 8.55, 8.61 | 7.07, 7.07 | 18% |
| Third | 7.06, 7.50 | 7.28, 7.43 | -1% |
| Median | 8.02 | 7.25 | **9.6%** |
| Mean | 7.96 | 7.27 | 8.7% |

## Before that, on a shared machine

Comparing rates could neither confirm nor refute the profile, because equal runs differed by a factor of two.
All runs from here on are of b72a6af, on a processor with VAES, and every answer was right:

    deltrie bench larchmont --nodes 4 --parcels-per-worker 4M --mix steady --rate max --seconds 20 [--credentials DIR]

### Rates, in millions of updates a second

| Setting | Plain | TLS | Of the medians |
| --- | --- | --- | --- |
| 2 copies, not pinned | 4.84, 3.39, 5.16, 5.62 | 4.37, 6.19, 4.66, 3.79 | -10% |
| 3 copies, pinned, on cores that were partly in use | 5.45, 4.28, 3.89, 3.69, 6.02 | 5.53, 4.25, 3.63, 4.33, 3.69 | -1% |
| 2 nodes, pinned, folders in memory, 10 s | 2.95, 2.89, 2.68, 1.57, 3.64, 2.59, 3.43, 2.38 | 2.99, 2.54, 3.37, 3.31, 2.87, 2.92, 3.21, 2.62 | +6% |
| 3 copies, not pinned, under the profiler | 2.60, 5.07 | 2.05, 2.32 | -43% |

We guessed that CPU time for each update would be steadier. It was not: 470 to 1,050 ns without TLS. Six pairs run side
by side at `--rate 2M`, so that both had the same neighbours, gave TLS +6%, 0%, +8%, 0%, -3% and +18%.

### The profile

A share within one run does not depend on the neighbours. From `perf record -e cpu-clock` on all four nodes, with 3
copies, twice each:

| Share of samples | Plain | TLS |
| --- | --- | --- |
| ring and rustls | 0.1%, 0.1% | 4.9%, 5.0% |
| libc, and copying | 10.2%, 9.9% | 10.9%, 11.9% |
| The kernel | 17.4%, 16.1% | 15.7%, 16.1% |

Nothing was changed for it. Expect more on a processor without VAES, and as the engine gets faster.
