# Which aims for speed were missed?

[The benchmarks](../docs/benchmarks.md#speed) have every run, at 684e79f. They were taken last, on another kind of processor
than the one we had profiled on, and nothing below has been profiled there. Explanations are guesses unless they have a figure.

## The highest fresh rate barely rose

It is 5.11, 5.26 and 5.48 million a second, against the baseline's 4.63, 5.11 and 5.48. At full speed, in the same runs,
it is 6.3, 6.4 and 6.7 against 4.6, 5.6 and 5.5. After journal 121 we had expected half as much again on both.

So we went back to the first machine when it was less busy, and alternated the two at full speed with 10 million parcels a
worker. The baseline did 6.7, 6.4, 7.3 million a second, and 2ea3842 did 7.2, 8.4, 7.8. Peak bytes a parcel were 101, 104, 94
against 67, 71, 71. Most of the gain that we first saw was therefore noise, or holds only where cores are disturbed.

Two things hold the search down.

- The table grows with every trial, and a faster cluster's grows faster. The first trial, at nine tenths of the burst,
  failed in all three searches.
- The check under load comes a minute in, at about the fourth phase. That phase failed in all six searches with two
  copies. Ours acknowledged 4.2 to 4.6 million a second in it, with a p99 over 4 s, just after a rate 5% lower had a p99 of
  0.4 s. So the rates that we report as fresh were probably shown *without* such a read, and with one the limit is
  lower. A long read takes an equal share of a core from its worker; making it give way is the first thing to try.

## From 4 to 16 cores: 0.47 or 0.64, not 0.75

Workers in process keep 0.63 to 0.67, and four nodes of four workers about the same. Each virtual core may be half of a
real one, which would explain that much, but we did not run a peer at both sizes to find out. Sixteen nodes lose more, and are only 71 to 94% busy.
Each tick's input is then cut into 16 pieces and merged from 16, most of it crosses a socket, and all logs share one disk.

## From 2 to 23.4 million parcels: 0.64, not 0.7

A small table's updates cancel in smaller merges, its probes stay in the cache, and it has a tenth of the customers
and routes to look up in each tick. The two sizes also ran beside different neighbours.

## Lookups: 11 to 15 ms, not 10

On the machine that we profiled on, at 3 to 10 million parcels a worker, the median was under 3.5 ms and the p99 from 7 to 13. A lookup is
planned afresh, asks the leader for the time, asks a worker which keys are hot, and then asks the owner, each between other work
on a single core. Changing the scheduler's priorities did not help (journal 121).
