# Did earlier claims and outboxes keep the promises?

## The problem

Since [the last audit](642-does-everything-hold-at-once.md), a producer's batches [may be sealed before its claim commits](750-who-waits-longest-after-a-failure.md), and streams resume during a recovery.
Log segments are rewritten on full disks, sinks have outboxes, and a lock's queue has a deadline. A model that wrote none of this read the changes from d65f9fe7 to 5ca49f1a, and ran the checks below.

**No answer was wrong, and no write was lost or doubled. Three audits of four broke the promise that no request waits over 15 s.**

## The full audits

All ran a release build of 5ca49f1a, with `--everything --network --workers 2` and three copies. Two at a time shared ten cores, on a machine with up to four times as much work as cores. None was run again.

| Seed | Nodes | Seconds | Kills and pauses | Updates, millions | Answers; lookups; subscribers' times | Requests that took over 15 s and the 2 s for delivery |
| --- | --- | --- | --- | --- | --- | --- |
| 6402 | 3 | 729 | 71 | 18 | 9,136; 4,571; 96,490 | Three `ALTER TABLE`s, 17.9 to 19.7 s. A `CREATE MATERIALIZED VIEW`, refused after 18.6 s. |
| 7601 | 3 | 512 | 42 | 15 | 7,026; 3,428; 87,491 | A `COMMIT`, 17.1 s. A transaction's `UPDATE`, 17.2 s. Both succeeded. |
| 7602 | 3 | 500 | 40 | 16 | 7,205; 4,121; 93,330 | Two `ALTER TABLE`s, 19.1 and 21.3 s. A replaced view, refused after 20.1 s. |
| 7603 | 4 | 505 | 75 | 19 | 7,713; 4,308; 97,793 | None |

Every other check passed in each. Only seed 6402 met all 21 scenarios.

The new deadline works: in seed 7601, statements beside the two late ones were refused after 11 s. But one node was slow, and ticks were up to 4.5 s apart. We infer that the late ones got their locks in time, and then needed such ticks of their own.
Each late `ALTER` was of the largest table. Others of that table took 3 to 14 s. The check can't tell that work from waiting. [The bug](bugs/bug-new-a-locks-queue-has-no-deadline.md) is thus mended only in part.

## Another bad day

[`benchmarks/troubles.py`](../benchmarks/troubles.py) is a second schedule. The first is a wave of single restarts. In this one, troubles come in pairs that overlap, 30 s apart, with no wait for repair.
Six nodes of one core kept three copies, and the load had two cores. The machine had other work. Each size ran once, and each cell has the worst freshness and the longest time short of copies, in seconds.

| Act | 64a589e9: 6 million parcels, 280,000 updates a second | 5ca49f1a: 24 million, 510,000 |
| --- | --- | --- |
| Calm | 0.2, 0 | 0.8, 0 |
| A node crashes three times in 7 s | 0.3, 2.8 | 0.3, 1.5 |
| The coordinator freezes for 5 s in a takeover | 1.5, 2.5 | 1.8, 7.0 |
| A disk is lost beside a stuttering node | 0.5, 2.5 | 0.9, 13.0 |
| Two nodes are killed at once | 0.6, 2.3 | 1.7, 14.8 |
| The coordinator restarts while an emptied node is filled | 0.4, 2.8 | 1.8, 15.6 |
| p99 in each minute | 0.2, 0.9, 0.2 | 0.5, 1.0, 1.1 |

Both met the aims of 3 s, 2 s for p99, and 20 s. Answers were right, no view was computed from its tables, and no subscriber started over.
A first trial, with 120,000 parcels on the engine before these changes and six times as much work as cores, had a worst freshness of 3.0 s. It computed 2% of one view from its tables, as its history had outgrown so small a table.

## Other checks

| Check | Outcome |
| --- | --- |
| The simulation of 64a589e9, whose engine is that of 5ca49f1a, from seeds 7,600,000 and 7,610,000 | 4,500 seeds, with no failure. **The aim is 200,000.** |
| 24 of the 27 outside reproductions of lost data, on 5ca49f1a | All absent. The other 248 cases were not run. |
| A view that is replaced while its paused sinks have outboxes, before they were merged | With the same types, both destinations came out right. With another type, each got its backlog and then an error. |
| 19 queries that touch the changed SQL, saved as views by the earlier engine where it took them | Each read the same afterwards, but one. Its answer [had been wrong](bugs/bug-new-a-whole-row-of-a-subquery-was-null.md), and it is now set aside. |

**The simulation's clients don't aim at the new paths.** They wait for the catalog first, and so for a generation's first commit. For 2,400 of those seeds we changed them, in a copy that we did not keep:
they took `catalog_in_recovery` as the gateway does, and producers opened rival streams 25 times as often. That made 18,194 claims and 427 resumptions in a recovery.
Even so, no client was told that a record had changed under a discarded claim. That guard, in `Ingest::settle`, was only read.

## What reading found

- `Producer::hold_back` could answer from a record that no commit had confirmed. It is mended.
- An `UPDATE` kept the stale value of a generated column that can't be computed. It is now refused.
- A claim that is made again just after a newer stream's can leave both streams superseded. That is safe, and was not seen in a run.

## The tests that were changed

These are less strict than before. The other changes to tests keep their strictness, or follow a change of behaviour.

| Test | How |
| --- | --- |
| `gets_out_by_deleting`, in `test_limits.py` | Another node has 60 s to show the refusal's cause, and not 2. No document promises a time. |
| `test_a_subscriber_that_left_while_its_view_lagged_resumes_and_hears_each_time` | It waits at most 9 s for the view, so it may resume before the view has caught up. |
| The known bug of deletes beside a lost node's copies | It excuses any `UNAVAILABLE`, and not only one that names the disk. |
| The random queries | They accept one more refusal, of a whole row that an outer join may pad. |

The test of a rolling upgrade under load briefly let a subscriber end and other views be rebuilt. Its assertions are back.
