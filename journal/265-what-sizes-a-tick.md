# What sizes a tick?

## The problem

A node's limit for one tick followed the wall time of its rounds, towards 200 ms. Once waiting alone took that long, every
tick seemed too large, and the limit fell to its floor just when there was a backlog. With eight nodes of which one, chosen
at random, is always stopped for 100 ms, the cluster took 0.76 of the 1.2 million updates a second that it was offered.

## The options

- **The node's own CPU time.** It misses a hot key's owner on another node. Not built.
- **The busiest worker's CPU time,** carried up in the votes and down in the commit (a7752be). Only the steps that hold a tick up
  count, and not the merging, sorting and building with which a worker fills its waits.

CPU time alone has two faults of its own, which tests of the rule cover:

- On a slow link the wait does grow with the tick, and 200 ms of work could take ten seconds. So beyond a second the target
  falls with the square of the round's length. Our first form of that oscillated, because a tick is sealed before the last is
  heard of. The rule is now linear in the tick's size.
- With enough views, the smallest tick costs 200 ms of CPU, and the limit would collapse again. So a tick may always cost
  twice what the smallest do.

A view's allowance needed no change: it goes by the worker's CPU clock and a constant for each stage, so waiting can't shrink it.

## What it gained

One run each, on eight cores of a machine whose load average was over 60. Every answer was right. The runs of the new rule
were made with its first form, which differs in how fast it moves and in rounds of over a second.

| | By wall time | By CPU time |
| --- | --- | --- |
| Rotating pauses: million updates a second, of 1.2 | 0.76 | 1.20 |
| The same: median and p99 freshness, s | 1.19, 80.5 | 1.12, 1.90 |
| Four nodes on four cores, unpaced: million a second | 3.59 | 4.18 |
| The same, offered 14 million | 3.26 (91%) | 3.98 (95%) |
