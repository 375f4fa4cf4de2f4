# Where does a small write's time go?

One-row writes [ran at](522-what-does-a-small-write-cost.md) 0.23 of PostgreSQL with one client, 0.54 with 64, and 1.4 to 1.8 with 256. The aims for the last two are 0.75 and 2. **They are still missed.**
The machine's load was 140 to 660 on 32 cores throughout.

## The chain

We blamed the two syncs: the tables' log, and then Raft's. That was wrong. With its folder in memory, a node took 1.6 ms for a lone write and 5.6 ms with 64 clients, which is about what it takes on a quiet disk.
This is one lone `INSERT` there, by the scheduler's trace, which adds about a tenth.

| Step | Threads | µs |
| --- | --- | --- |
| Read, bind and queue the statement | SQL | 225 |
| Open and seal the tick | network | 110 |
| Sort, exchange, resolve the key, exchange the outcome, and end the round | all four workers | 770 |
| Cut and write the log's record | network, blocking | 150 |
| **The first sync**, which takes 300 to 420 on a quiet disk | | 0 |
| Vote, propose, and write Raft's record | network, Raft's log | 130 |
| **The second sync**, likewise | | 0 |
| Commit, apply and confirm it, through several tasks | network | 230 |
| Tell the workers and the statement | network | 145 |
| Answer | SQL | 90 |
| | | 1,850 |

Threads were put on a core over 40 times for it. Many are the runtime's, which wake a neighbour that finds nothing to do.

With 64 clients, they fall into two groups that take turns, so a write takes two ticks of about 2.8 ms. The SQL threads then have 44% of the CPU time, the network's 26%, and the workers 29%.

## What we tried

Each figure is the median of the rate over the unchanged build's, in turn, for `INSERT` with 64 clients and `UPDATE` with 256. The first of a pair is from six rounds in which each sync was replaced by a sleep of 250 µs, to keep
the shared disk's noise out. The second is from seven rounds with real syncs.

| | 64 | 256 | |
| --- | --- | --- | --- |
| Seal the next tick once the SQL threads are idle, so that all clients form one group (9df9f9ba) | 0.94, 0.96 | 0.87, 1.08 | Removed. On paper it was 1.45. The trace shows one group, but to answer 64 statements and bind the next takes 2.3 ms, nearly as long as the tick that it saves. |
| One thread for the network | 1.15, 1.02 | 0.87, 1.07 | Not kept. It bounds what a thread of their own for the driver and Raft could gain. |
| Two | 1.17 with real syncs | 0.98 | Not kept, since those threads also decode producers' batches. |
| **Kept:** join a tick's small inserts before they are sorted, find a statement's needed rights once, and [shorter slices](700-what-do-lookups-wait-behind.md) | 1.04 with real syncs | 1.06 | Within the noise. With 256 clients, the join took the sorting worker's excess over the others from 3.8% of the profile to 2.2%. |

The main thread also no longer wakes two or three times a tick to see whether the node has failed. That was not measured alone.

Over PostgreSQL, as medians of three runs in which its own lone write mostly took 3.5 to 4 ms:

| Clients | `INSERT` | `UPDATE` | Three nodes, `INSERT` | `UPDATE` |
| --- | --- | --- | --- | --- |
| 1 | 0.35 | 0.42 | 0.16 | 0.24 |
| 64 | 0.65 | 0.61 | 0.40 | 0.48 |
| 256 | 2.17 | 1.47 | 0.90 | 0.95 |

Where these beat the quiet machine's figures, that is the busy disk, which slows PostgreSQL too.

## What would close the gap

No step is large enough to be worth cutting alone, but for the workers'. A small tick would have to run on one thread from its seal to its vote, and wake only the workers that own its keys. That is a new way to run a round.
