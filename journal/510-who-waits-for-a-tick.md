# Who waits for a tick?

## The problem

The [rule by rate](041-when-should-a-tick-open.md) served neither kind of client. At 47,000 updates a second a worker it opened 26 ticks a second, and
an update cost nine times what it does at full speed. Yet 64 clients that each waited for one row were held up by the same pause, which grew with their rate.

## The options

The coordinator needs one bit: whether anyone waits. A statement always does. The hard part is a producer, since Flight does not say.

| | |
| --- | --- |
| One slow pace for all | A client that waits for each answer gets six a second. |
| A flag in the stream's descriptor | Exact, but no existing program would gain. |
| A batch is patient if the last is unanswered | While ticks are quick, no producer ever is ahead. And one with a window of four batches would get 24 a second. |
| Judge by the gaps between batches | Random arrivals look like waiting. One wrong producer among 400 decides for all. |
| **A producer waits when it is as far ahead as it has ever been** | Chosen. |

Only the last was built. It needed two additions, which we found on paper:

- **A trial.** A producer that sends every 50 ms is never ahead of ticks that take 10. So for 180 ms in every 8 s no producer asks for a quick tick. They must
  all do that at once, or each would spoil the others' trials, so it goes by the wall clock. A producer that does wait loses 2%.
- **Forgetting.** A stream that loads in bulk and then waits for each batch would wait 180 ms for ever. To forget by age fails: an early tick lowers everyone's
  peak, which brings the next one earlier still. So a window shrinks only on evidence, when its producer has twice in a row stopped until it was answered.

## What it gained

Four nodes on four pinned cores of a busy machine, two copies, 2 million parcels a worker, 188,000 updates a second, 32 subscribers. CPU is that of all
four processes over 8 to 12 s. Every answer was right.

| | ns an update | Ticks a second | p99 freshness, ms |
| --- | --- | --- | --- |
| 72e08a1 | 7,304, 6,531 | 26 | 127, 124 |
| Streamed ticks 170 ms apart, with [shared timers](511-what-does-an-idle-node-do.md), which are about 250 ns of it | 3,386, 3,126, 2,968 | 6 to 7 | 199, 194, 191 |
| And [polls answered together](512-where-is-a-subscribers-batch-made.md) | 2,865, 3,098 | 6 | 195, 194 |
| And 180 ms, small blocks reused on the network's threads, and small ticks cut for their replicas in place | 2,827 | 6 | 200 |

The aim was a third, and this is 0.4. The rest is flat. Workers are a quarter, Flight's batches an eighth, and what an idle node does a seventh. Nearly all of it runs with cold caches.

No pause while no tick is open, by `python -m benchmarks.writes --nodes 3 --workers 1`, in rows a second. They are medians of two runs of 2 s, on a very busy machine.

| | Before | After |
| --- | --- | --- |
| `INSERT`, 1 client | 148 | 203 |
| `INSERT`, 64 clients | 1,652 | 4,065 |
| `UPDATE` by key, 64 clients | 1,754 | 4,189 |
| The same, 256 clients | 6,043 | 8,248 |

## Its costs

- A streamed change shows about 100 ms later at the median.
- One client that writes all the time keeps ticks quick for all, and so costs the whole cluster what streaming saved.
- Producers whose batches are over about 90 ms apart are never far enough ahead, and count as waiting.

## What the tests showed

The coordinator's simulation drew its cuts after a warm-up, from the same numbers as its messages' delays. A new pace thus gave every named seed other cuts, and most of those tests went on
passing. The cuts are now written down. Another test passed only while no tick opened in one particular second, since a simulated sync outlasted its disk's stall.
