# How is a stream read once a beat?

## The problem

A Flight batch of 750 rows costs 350 to 450 µs when it arrives alone, and about 110 in a burst: it wakes a thread onto cold caches. And [the rule for who waits](510-who-waits-for-a-tick.md) gave needless ticks.
Its trial held all producers for one tick, so a steady stream's window was just what an ordinary tick reaches. Among hundreds, one always reached it.

## Who streams

| Option | |
| --- | --- |
| Double the window of whoever keeps sending through a trial | A producer that waits, with a window of about a beat, could lose half its rate (on paper). |
| **Keep back an acknowledgement, and not a tick** | Chosen. It costs no freshness, needs no clocks that agree, and works while statements keep ticks quick. |

A trial lasts a beat, and three more if the producer is still going further ahead. A stream then has a window that ordinary ticks don't reach, and is not tried again. One that waits is tried after 2 s, 8 s later, and then every 32 s.
Producers whose batches are over 125 ms apart still count as waiting.

## When to read

| Option | |
| --- | --- |
| 30 ms before the beat, by the wall clock | The prototype. Its gain was 15 to 22%, in seven pairs. Clocks must agree, and a node that is held up then misses a whole beat. |
| The same, by an announcement from the coordinator | It mends only the clocks. |
| **When the tick arrives, and seal afterwards** | Chosen. It puts the burst on the critical path, for at most 50 ms, but takes the lead off every batch's age. |

The socket's low-water mark stays high, and a burst reads past it, so a beat changes no option. The hard part is to know when the burst is over, since the connection's task only wakes those of its streams.
So the wake-up itself carries a share of the burst, which the stream gives up when it next waits (`gateway::listener::gate`).

- **Reads.** A connection that has carried a `DoGet` is never shut, nor one on which a call has begun while it was. So at most one call of a connection is delayed.
- **A producer that begins to wait** looks just like one that streams, when all is read at once. The kernel knows when its last bytes came, and half a beat of silence opens the gate.
- **Flow control.** The mark is three eighths of a stream's window, since HTTP/2 returns no credit before half is used. A connection that reaches it is read as before.
- **Pings** are answered within 400 ms even if no tick comes. **TLS** lies above the gate, and needs nothing. Only Linux reads below the mark, so elsewhere no gate is shut.

## What each gains

`python -m benchmarks.many_nodes --nodes 12 --seconds 12`, on eight cores of a very busy machine, with builds at the first level of optimization. Subscribers still polled, and every answer was right. One run each:

| | CPU, ns an update | Ticks a second | Median freshness, ms | p99 |
| --- | --- | --- | --- | --- |
| Before | 3,512 | 6.7 | 177 | 514 |
| The beat, the new trial, and no ticks for checkpoints | 3,058 | 4.0 | 225 | 492 |
| And bursts | 2,638 | 4.0 | 210 | 440 |

While checkpoints still asked for ticks, 16 nodes had 5.5 and 6.1 a second, and cost 3,562 ns without bursts and 2,979 with them, against 3,468 before.

With the exchange by node, pushed changes and idle views as well, in turn with the build before all of them:

| | CPU, ns an update | Ticks a second | Median freshness, ms | p99 |
| --- | --- | --- | --- | --- |
| Before | 3,639, 3,224, 3,690 | 6.7, 6.7, 7.1 | 191, 175, 185 | 447, 481, 475 |
| After | 2,207, 2,337, 2,361 | 4.0, 4.5, 4.0 | 195, 204, 201 | 396, 382, 470 |

That is 0.64 of the CPU, and not yet half. We did not find what asked for the extra ticks of the second run.
In `benchmarks.writes` on one node, the same two builds had ratios of 1.00 for one client's `INSERT`s, 1.14 for its `UPDATE`s, and 1.14 for those of 64 clients. These are medians of three runs of 2 s, on a busy machine, so they show no more than that writes are no slower.

## What we left

A profile of the earlier build had Flight's batches at an eighth of a node, with no step above 1%, and the driver and the coordinator's messages at about 1%. In a nearly empty tick, switches and wake-ups were a fifth,
and a recount of tails 6%. So we changed nothing more here. One client's write is two syncs and a dozen changes of thread. A sync took 283 to 298 µs at a file's end and 171 to 180 over zeros, which would save a write about a fifteenth
for the consensus log alone. That was not built.
