# What need not be sent to a replica?

## The problem

Peers got 120 to 165 bytes for an update of under 40, and [snapshots were the most](957-which-bytes-go-to-peers.md). On separate machines the network took as much of the cores as the nodes did.
Between the rates of [990](990-where-does-the-time-go-at-full-size.md), each further byte cost it 5.5 to 8 ns. An increment only repeats what its replicas have been sent: the tables' changes in each tick, and the views' as tails.

## The options

| | Why not |
| --- | --- |
| An increment is the ticks' own chunks, sent by name | Nobody merges. But ten seconds are 40 runs, so a chain would give a new owner over a thousand. |
| Each replica writes an increment of its own | Copies would differ, and a mistake in the new code would replace the log with wrong rows. |
| All three merge the ticks that were sent | The same danger, on all copies at once. The owner would also keep its ticks twice. |
| Replicas merge bases too | It would save about 40 bytes more at full size. Each would read a whole chain from its disk, and merge about four rows for each update, which costs more than those bytes do even in that network (calculated). |
| Views go to one replica only | A second failure would compute them from the tables. |
| The columns that a correction leaves alone are packed once, in narrow rows too | About a fifth of a table's chunks, or 14 bytes, for slower unpacking everywhere (calculated). It was not built. |
| **The owner writes what it has, and leaves out of its message what the replica can make** | Chosen |

## The choice

It is only a way to pack a message. The stored format, recovery and the fault budget are as they were.

- The owner merges an increment into chunks whose bytes follow from the rows alone (`Snapshot::compact_canonically`). A *recipe* names such a batch by its spine and three times.
- A replica keeps its ticks in memory since the last checkpoint (`replicas::recent`), beside its tails. Its request says which times it has of each spine.
- The owner sends a section with gaps, and a digest of the whole. If the replica's outcome differs, it asks again and offers nothing.
- Tails get a round at the checkpoint's own tick, so they arrive just before they are needed.
- It stops where tails do: above 6 MB a second for a worker's tables, and when memory is short. The first checkpoint of a generation sends its tables whole.

A small file was also three messages and a last word, and three jobs on the replica. It is now one message and the last word, and one job. The owner's steps are of a megabyte, and a file of over 128 KiB ends with a block.

## What it gains, and costs

`python -m benchmarks.many_nodes --seconds 12`, with release builds of 8e0aceb0 and of the build with [1051](1051-where-does-a-quiet-clusters-cpu-go.md) too. They ran in turn on an idle machine of 32 cores. Every answer was right.

| 64 nodes | Before | After |
| --- | --- | --- |
| **Bytes to peers, an update** | 123.6, 123.9, 127.2 | **86.2, 90.6, 86.4** |
| Packets to peers, for 1,000 updates | 3.88, 4.40, 3.98 | 3.11, 3.20, 3.36 |
| Switches, for 1,000 updates | 14.9, 15.3, 14.3 | 12.1, 12.9, 13.1 |
| CPU, ns an update | 2,275, 2,526, 2,453 | 2,428, 2,386, 2,612 |
| Of that, the workers' | 898, 981, 977 | 861, 865, 910 |
| Ticks a second | 3.9, 5.2, 3.9 | 4.4, 4.6, 5.0 |
| p99, ms | 558, 978, 950 | 732, 783, 716 |

This change alone, with the jobs and messages, took 12 nodes from 104.7 bytes to 73.1, and from 3.59 packets to 2.79 (one pair, in the tests' build).
With 6 million parcels a worker on 8 nodes, bytes fell from 122.7 to 80.9 (one pair, on a busy machine). There the ticks took 68 MiB on each node of two workers, and the nodes were a fifth larger at the one moment that we looked.
Three more runs of 64 nodes on a busy machine had 86, 82 and **129 bytes**, against 120 and 115. The bad one ran at a load of about 300, and we don't know why it gained nothing. Perhaps its checkpoints were so late that all were bases.

**On one machine it costs CPU.** Following recipes is 6% of a node's profile, or about 150 ns an update, while sending and receiving snapshots fell only from 4.6% to 3.2%. That uses up what 1051 gained.
At the 5.5 ns a byte of those separate machines, the 37 bytes are about 200 ns. **That was not measured.** Where a byte costs under 3 ns, it is a loss of CPU, and a gain only in the network's load and price.

## Wrong guesses

- We put the replicas' merging at 80 ns. It is twice that, on threads whose caches are cold.
- We took a chunk's bytes to follow from its rows once its bounds did. In wide rows, an empty lane of text moved to the key layer or not, by whether it was *known* to be constant. The model's test found that.
- Tails may start before the end of the last, after a lost message. Such segments are not offered.

The simulation fails if any digest differs. None did in 610 seeds. A profile shows that they follow recipes, but we did not count how often.
