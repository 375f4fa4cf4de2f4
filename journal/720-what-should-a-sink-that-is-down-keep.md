# What should a sink that is down keep?

**The problem.** A sink held the history of its view and of all that the view is made from ([490](490-how-does-a-sinks-backlog-last.md)). Fifteen seconds of upserts left 860 MB, for 1.7 million changes of the view.
At that rate the default quota lasts three minutes, and the aim is an hour. Writes were once 2.4 times slower with that history on disk ([631](631-what-fills-a-small-node.md#a-sinks-backlog)).

## The options

Only the last was built.

| | |
| --- | --- |
| Spines keep held history apart, unmerged | Probes would be spared. But it is still written, saved and counted against the quota. |
| Give the history up early, and start over | Only PostgreSQL's sink can, and a new snapshot resets the table's other columns. |
| Always write through an outbox | Every healthy sink would pay for a second write of each change. |
| **An outbox only while the sink is 2.5 s behind and its history is heavy** | |

The outbox is a table in a schema that no path leads to, as a temporary table's is. So it has copies, spills and recovers with no new code, and no format changed. Its rows are compressed pieces of the subscription's own stream.
It is written as a source writes, under a claim. Its last time rides in the ledger beside the sink's position, and the hold is at the later of the two. If it can't be written, history is held as before.

- **It has every time, even for a sink that merges,** since the destination may turn out to have committed any of them. Up to 512 pieces are added up when they are read.
- **A sink that merges gets one only while it is down.** One that is merely slow catches up by skipping times, and bounded sums could keep it behind for ever.
- **A first snapshot is not copied.** That could double a large view on disk after one failed attempt. So a Kafka sink that has never delivered anything still holds history.
- **A sink's subscription no longer leaves 19 s of history behind** for resuming, as a client's does. A Kafka sink also lets go of it while a commit hangs.

## The numbers

`DELTRIE_MEMORY=384MiB python -m benchmarks.kafka --nodes 2 --workers 1 --messages 0 --rows 0`: 20 million upserts, on eight cores of a machine whose load was 220 to 350. "Down" is a paused sink. Each figure is one run, in thousands.

| | Sink | Upserts a second | For each second of CPU | Stored afterwards, MB |
| --- | --- | --- | --- | --- |
| Before (d65f9fe7) | none | 1,768, 1,418 | 780, 570 | 135, 112 |
| | down | 1,400, 1,230 | 572, 470 | 858, 873 |
| After (6b605da7, with main) | none | 1,451, 1,133, 1,419 | 687, 669, 532 | 118, 93, 73 |
| | up | 1,462, 1,357, 1,443 | 635, 459, 524 | 49, 127, 62 |
| | down | 1,315, 1,395, 1,244 | 589, 547, 486 | 126, 95, 77 |

By medians, writes beside a sink that is down go at 0.91 of their rate beside one that is up, for no more CPU. **Against no sink at all they still take a fifth more CPU.** In a profile of 40 million upserts the copying itself had under 2%.
The rest was spilling and longer probes, presumably for the second or so of history that any reader holds. Catching up went at 325,000 messages a second, as before.

Two earlier pairs, at a load of 430 to 1,000, gave 1,103 against 1,880 with no sink, and 1,464 against 1,627. One run with no sink fell to 206, while other programs saturated the disk. The changes were not measured one by one, and no real hour was run.

## What we guessed wrong

We set out to remove a factor of 2.4. With today's filters, and eight cores, it was only 1.15 to 1.26 in so short a run. What the outbox clearly removes is the growth.
