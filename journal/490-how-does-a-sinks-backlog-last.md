# How does a sink's backlog last?

## The problem

A sink must deliver every time of a view, however long its destination is down, and through the loss of any node or a restart of all. A subscriber's hold is a lease of
one node. It lapses after 20 s, and a new generation inherits at most 19 s of it. `retain` is durable, but it is a fixed length, which is paid for when the sink is healthy and is too short when it matters.

## The options

Only the third was built. The others were rejected on paper.

| | Cost while all is well | Cost in an outage | Why not |
| --- | --- | --- | --- |
| An outbox: a table that a subscriber fills with the view's changes | Each change is written, replicated and deleted again | Only the view's own changes | Its writer is itself a subscriber that must not lose its place, so it needs a durable hold anyway. |
| The position in the catalog | A change of the catalog for each step, and no other tick may be open then | The history of the view and its inputs | Every node would plan again, and drop its compiled lookups, once a second for each sink. |
| **The position among the ledger's holds** | Two entries in each vote and commit | The same | |

## The choice

Every commit already records the least of the members' holds. A sink's position is one more entry there, under a key that no arrangement has, and for such keys the votes merge to the *latest*. Each member
votes for the latest that it knows of, and adds an ordinary hold on the view at that time. So the hold does not depend on the node that runs the sink, and exists from the tick that created it. No stored format
changed, and workers, checkpoints and spilling know nothing of sinks. Recovery changed in one line: holds are inherited back to the oldest position.

The position is only ever a time that the destination has committed. An idle sink therefore commits once a second. It could have moved its hold without that, and resumed from the later of the two times. But then a destination that was
restored from an old copy would have been taken for an idle one, and changes skipped in silence.

## The cost

A hold keeps the history of all that the view is made from, since a view that is lost is computed again from its tables. A small view of a busy table has a large backlog. The quota counts that: for each spine the lesser of its garbage and
its batches since the position. A table that only grows has no garbage, and no limit. An outbox that takes over in long outages would make the backlog as small as the view's changes, and is the next step if quotas prove tight.

`python -m benchmarks.kafka --nodes 2 --workers 1 --messages 0 --rows 0` sends 20 million upserts to Larchmont's views, on four cores of a busy machine. The backlog was 750 MB, for 1.7 million changes of the sink's view.

| `--memory` | Upserts a second, with no sink | With a sink that is down | Messages a second, catching up |
| --- | --- | --- | --- |
| 8 GiB | 1,580,000 | 1,720,000 | 507,000 |
| 384 MiB | 1,400,000 | 595,000 | 314,000 |
| 384 MiB, under `perf` | 1,250,000 | 455,000 | 395,000 |

**So the aim, that an outage slows nothing else, is met only while the backlog fits in memory.** Beyond that, a fifth of the CPU reads and writes cold runs, and workers search history that they have no use for. The outbox would mend that too. No outage of a
real hour was run; the longest is a minute. A backlog that was larger than memory came through the loss of a disk and a restart of all nodes with every one of its 7,900 changes, in one run by hand.

## What we guessed wrong

- The quota was first checked by the sink's own task. A paused sink has none, and neither has one out of a backup, so they would have filled the disks. One node now weighs all sinks.
- The first snapshot was to be of whatever time the task started at. A row that came and went in the 100 ms after `CREATE SINK` would have been missed. It is now of the tick that created the sink.

## What is left

A Kafka sink can't cross an upgrade that changes how SQL is evaluated, or a stretch in which its view failed, since a subscriber can't. It says so. To go on, it would have to compare its own topic with a new snapshot.
