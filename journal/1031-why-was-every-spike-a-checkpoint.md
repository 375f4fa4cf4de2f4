# Why was every spike a checkpoint?

## The problem

In the run on 36 machines of [1030](1030-what-should-a-slow-machine-be-given.md) we set each two seconds' worst freshness beside the machines' samples. At the customer's rate:

| | Between checkpoints | During one | One that a move hurried |
| --- | --- | --- | --- |
| Sent by the median node, MB/s | 10 | 40 to 50 | 110 |
| Idle: the median machine, a slow one | 79%, 17% | 60%, 2 to 6% | 21%, 0% |
| Worst freshness, ms | 450 to 800 | 900 to 2,000 | 2,313 |

A checkpoint came every 30 s, and [961](961-how-does-a-checkpoint-stop-showing.md) spread it over 5 s at most. That limit came from a local cluster, whose checkpoints were 9 s apart. So for a sixth of the time a machine had
twice its usual work, and one that was three times slower could not do that. At the rate of 20 million the same made 2 to 4 s out of 1.

## The choice

- A node that logs over 1 MB/s spreads a checkpoint over four fifths of the time that it saves, and 24 s at most. Others keep the old timetable, so an idle cluster is not slower to compact.
- The log may meanwhile grow by half of its length or of its limit, whichever is more. For a small store that is as before.
- A move hurries a checkpoint only if copies are being filled. Otherwise it gets the old 5 s.
- The timetable counts what has been earned, so a change of pace in the middle causes no burst.

We did not choose to pause while ticks are late, since all nodes would then resume at once.

## Measured

At full size, in that entry's run, one checkpoint of each kind on the same machines:

| | Increments over 18 s | Increments over 5 s | Bases, just after another checkpoint |
| --- | --- | --- | --- |
| Sent by the median node, MB/s | 20 | 53 to 103 | 55, for 10 s |
| Idle, of the median machine | 57 to 70% | 37 to 43% | 49 to 57% |
| Worst freshness, ms | 1,274 | 1,901 | 4,256 |

**The p99 of a minute does not show the gain.** The 90 s with the old timetable had 1.1 and 1.2 s, though by then three slow machines were resting. The minutes with the new one and no move or bases had 1.1 to 1.4 s.

**Bases still show.** Wasteful chains call for them 10 s after the last checkpoint, so the largest checkpoint has the shortest time. Writing also runs ahead of sending, and costs more for a byte.
The next step is to give a loaded node's checkpoint its 24 s whatever came before, and to pace writing apart from sending.

**The cost.** The last saved checkpoint is older: heirs read 16 to 20 s of log at a planned switch, against 8, and 64 s at a failure at 20 million, which took 0.7 s. A join may wait up to 24 s for a checkpoint's end, where it waited 5.
The bad day was not run with this.
