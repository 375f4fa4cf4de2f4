# Do steadier generations keep the promises?

An independent check, by a model that wrote none of it, of entries 860 to 863, 875 to 877 and 890. The machine had two to six times as many
runnable threads as cores throughout, so nothing here measures speed.

## Reading

| What could go wrong | Why it does not |
| --- | --- |
| A crash between entering and the cut of void ticks | Every start voids by the ledger's ends before the store answers anybody. |
| An append of the last generation lands late | It is claimed only under the index's lock and in its own generation, and holds the tail until it has cut itself off. |
| A cut meets a compaction | A segment that awaits a cut is not compacted, and an overtaken append cuts by its handle. |
| A kept link carries half a message | The mark is queued behind whole messages and ends the queue. A connection is handed on only if both ends have read and written all. |
| Bytes that were read before a switch are stale | They are named by snapshot and offset, and verified when read. |
| The last owner's snapshot is finished after a takeover | **It could be**, and [was taken for the heir's own](bugs/bug-new-a-late-snapshot-was-taken-for-the-heirs-own.md). Mended. |

## The tests that were replaced

| Test | Verdict |
| --- | --- |
| Overload sheds nobody for its queues | **Weaker.** It had lost the case in which all members are saturated, and [the coordinator failed that](bugs/bug-new-saturated-members-shed-a-node-for-its-round-trip.md). Restored for links. Our first mend took cores that can't be measured for full ones. A slow disk goes under overload too, on purpose. |
| A node that is killed every three seconds | The change was right, since a move that begins just after a kill only falls in another window. But it left the first and last generations uncounted. All are counted again, and the node must be back before each kill. |
| The store's model | **Weaker.** No append that had cuts to make could fail, or be torn by more than a byte. Restored, and the store passes. |
| A starved machine is shed | Narrower, on purpose. One that keeps over a tenth of its cores stays, though a tick waits for it for up to 6 s. |
| A bad moment among saturated machines | Forgives 0.7 s and not 8, which is the new rule. A host whose disk stalls for a second costs a shedding. |
| Stalls that leave views fresh | As strict for its new purpose: its windows drift, so any gap of 2 s fails it. |
| Seed 538's cuts | Pinned with a rounded delay. We did not check that this still meets the bug that it was found for. |
| A new node's shards, and the steps of a switch | The same limit of time, and fewer generations. The steps' test went with the steps. |
| The rest | As strict or stricter. |

Two new tests failed by their own mistakes. The store's model dropped the crashed store after opening the next, which deleted a listed file. The test of
snapshots that outlast generations took the drafts of fetched ticks for snapshots, in two runs of seven.

## Clients' records under faults

We ran `tests/random_faults.py`, and a recorder from outside the project, whose clients' answers are worked out again in Python. Each run had a new seed,
4 to 7 nodes, 2 or 3 copies, and about three minutes. The first runs came before the mends above. No run lost a write, applied one twice or gave a wrong answer.

| | Runs | Objections |
| --- | --- | --- |
| `random_faults.py` | 5 | None. One more ended after 50 s, when a paused node died of `SIGHUP`, most likely from the shell that had started the run and ended just then. |
| The recorder | 7 | Three, all of time |

- While all seven disks were slow, seven requests took 15.5 to 19.2 s, against a limit of 15. That is the known issue about slow disks.
- One batch was refused after 20 s, 13 s after its node was cut off. It had already waited 7 s with no fault, as the clients started on the starved machine. We did not find out for what.
- After many cuts the recorder saw no service for 39 s. It had drawn the node that was cut off three times in a row. The other three took writes again within 2 s.

Returns are slower than they were, since they wait for calm. Under this load the shards of a node that had joined began to switch up to 19 s later,
and a node that had been cut off waited 18 s to join.

## `system.waits`

We tried 1, 3 and 19 nodes: idle, under large inserts, with a pausing member, a pausing coordinator, a slow disk, a lost coordinator and its return.
A pausing member, a slow disk and a lost node came first among the causes that have a node, or as `generation`, and nearly every second's rows were within a few milliseconds or a fifth of its freshness.
But [the coordinator's own pauses were cut to 0.3 s](bugs/bug-new-the-waits-left-out-the-coordinators-pauses.md), and blamed on others. Mended.

Among three voters, one that pauses or syncs slowly also shows as `commit`, under the coordinator's name. We read the tracing for ways to stop a tick and found none, but did not measure what it costs.
