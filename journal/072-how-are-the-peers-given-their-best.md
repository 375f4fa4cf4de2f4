# How are the peers given their best?

**The problem.** "Twice the better peer" means nothing if the peer is badly set up, gets other input,
or runs while the machine is in another mood. All figures here are from one shared 32-core virtual
machine that was compiling on its other cores throughout, in the `standard` mix, with 23.4 million
parcels and 30 million timed updates a worker. Every run's answers were right.

## Which spine

Differential dataflow 0.26.1 has an experimental columnar spine. We built the table, the join and its
result on it, with a columnar exchange (f4530d6):

    peers/compare --workers 1 --engines dd dd-columnar

| One worker | Million updates a second, warm | Peak bytes a parcel, cold |
| --- | --- | --- |
| The usual spine | 0.82, 0.95, 0.95 | 141, 144, 145 |
| The columnar spine | 0.35, 0.35, 0.37 | 177 (one run) |

The three runs were side by side on neighbouring cores. We had expected columns to save memory at least.
The usual spine is the peer to beat; the other stays as `--engines dd-columnar`, to try on later versions.

## The figures

    peers/compare --workers 1 --cores 28       # 75487b5; cut short after its first nine runs
    peers/compare --workers 4 --cores 28-31    # 4acda46

| Runs in order | Million updates a second, warm | The same, cold | Longest tick in ms, cold | Peak bytes a parcel |
| --- | --- | --- | --- | --- |
| differential dataflow, 1 worker | 0.98, 0.91, 0.95 | 0.68, 0.67 | 674, 602 | 149, 150 |
| DBSP 0.349, 1 worker | 0.81, 0.82 | 0.79, 0.72 | 203, 249 | 184, 190 |
| differential dataflow, 4 workers | 2.48, 5.66, 5.74 | 1.83, 3.54, 3.70 | 1,062, 853, 421 | 152, 157, 152 |
| DBSP 0.349, 4 workers | 1.68, 3.23, 3.15 | 3.03, 2.97, 2.88 | 233, 297, 243 | 154, 160, 154 |

**Pinning does not make a figure repeatable.** The same program on the same four cores did 2.48 and
then 5.66 million a second, with its cores fully busy both times. The cores are virtual, and we suppose that they
share physical ones with the others. So the one-worker rows can't be compared with the four-worker rows, and no
figure of ours should be set against one from this page: `peers/compare` runs the engines alternately.

## Is the warm heap warm?

Warm runs still grew by a quarter of their cold peak. We guessed that 256 MiB blocks left gaps in the
allocator's arenas, and touched the heap in 8 MiB blocks instead; the growth stayed. Counting page faults in
the timed part settled it: about 1,150 on four workers warm, against more than a million cold. The
harness now reports them.
