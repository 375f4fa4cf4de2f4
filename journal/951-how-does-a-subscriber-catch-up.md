# How does a subscriber catch up?

## The problem

Among 1,000 nodes, [subscribers that fell behind stayed behind](bugs/bug-new-a-subscriber-among-many-nodes-never-caught-up.md). What fitted no poll was fetched from every owner, sixteen at a time, over
links that had first to be made. The first fix polled for stretches of ticks. It guessed their length, wasted every third poll, made owners go through their merged history once for each stretch, and did not serve subscribers that merge.

## The options

| | |
| --- | --- |
| Catch up within the [rounds](950-how-are-changes-pushed-to-subscribers.md), a stretch in each | All subscribers would wait for one's old history, which may be on disk. Built only for the last 2 s, and for a new generation |
| A ring of recent ticks on each node | It helps only a subscriber that stays on its node. Built as each subscriber's queue, under one budget for the node |
| A new stream, which relays merge by time | Owners would have to sort by time and relays to read rows, and it would need its own way to resume. Not built |
| **The fetch that exists, through relays** | Chosen. A relay passes the request on to its group and the rows back unread |

A fetch was already resumable, since its rows say which piece of the key hashes they are of, and that holds whoever has passed them on. The subscriber's node already put them in the order of their times,
within bounded memory. So all that was missing was to ask every owner at once, and the relay is 40 lines. It replaced the stretches, and serves subscribers that merge too.

Meanwhile the subscriber's interest stands, and the later ticks wait in its queue. So one fetch is usually all. If the queue has been dropped, it fetches again, and what it lacks shrinks each time by the ratio of the two rates.

**After a failure nobody fetches.** The first round of a generation says each interest again, with the time that it had reached, and the second serves them all.

## Figures

Twenty nodes of one worker on three cores of a busy machine, in the tests' build. The backlog is 2 million rows in 80 ticks, which took 5 s to write. Three runs, each through another node, the old build first.

| Seconds | 67a4ac48 | With pushes |
| --- | --- | --- |
| Every row at its own time | 3.42, 3.55, 3.11 | 2.04, 1.26, 1.22 |
| Merged | 0.51, 0.27, 0.29 | 0.26, 0.27, 0.28 |
| One row in a hundred | 0.34, 0.21, 0.17 | 0.08, 0.10, 0.07 |
| From the first acknowledgement after a node was killed, until a subscriber had that row (one run) | 0.062 | 0.007 |

So it caught up at 2.6 to 4.3 times the rate at which one producer could write. The merged figure is the bound. The rest is the sort by time, and that this backlog is more than the node sorts at once, and so is fetched twice.

## Not verified

Nothing was run with more than 40 nodes. A snapshot still asks every owner directly.
