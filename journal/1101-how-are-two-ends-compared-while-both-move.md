# How are two ends compared while both move?

At a point that the connector has itself committed. Each kind has another way to get its other end to that point.

| | The point | The other end |
| --- | --- | --- |
| A PostgreSQL source | Our tables and their position, at one time | A later snapshot. The commits between are read from a copy of the slot, and added to our side. |
| A Kafka source | The same | The topic, read again up to the position |
| A PostgreSQL sink | The time in `deltrie_sinks`, in one snapshot there | Its table in that snapshot |
| A Kafka sink | The last time in the progress topic | The topic, added up as a consumer would |

## The PostgreSQL source was the hard one

No snapshot can be had at a position that is past. These were weighed, and only the last was built:

- **Hold the source at the snapshot's place.** A slot gives that place only after it has waited for all open transactions, so the source would stand still for as long.
- **Leave out the rows that changed meanwhile,** and try those again. The busiest rows would never be compared, and a row that came and went within one of our writes would show as a difference.
- **Replay the gap.** The log names each transaction, and the snapshot says which it has seen. That is how one table is already copied beside the others, so the same code turns changes into rows, and fills in large values.

The gap is kept in memory, up to a sixteenth of the node's. A source that is further behind is refused.

## Memory

Rows of both ends go into 256 parts by a hash, which move to a temporary file past 32 MiB, as a sink's large times already did. One part is added up at a time, and one with over 32 MiB of different rows is cut up again.
The same structure takes a log of changes by key, since each part keeps its order. The file takes about twice the table's size.

Sums of hashes for buckets would need no file while all is equal. But they can't add up a log in which a later message replaces an earlier one, and to name the rows takes a second pass over both ends. We kept one way.

A PostgreSQL sink is compared by the server, from a temporary table. Its columns may have other types than ours, and only the server knows what it makes of a value.

## What the other end has forgotten

Retention, compaction and a sink without a snapshot leave a topic that can't vouch for every row. To call those rows different would invite a repair that deletes them. They are counted apart.
So is a key that is in two partitions, whose order nobody knows. Compaction may remove a message for the sake of one after our point, so a compacted topic is read on to its end, and such keys are passed over.

## Repairs

A check runs first, and nothing is held up unless it has found something. The repair then compares again at a point that can't move.

| | Meanwhile |
| --- | --- |
| A PostgreSQL source copies the table again, by the job that migrations use | The table stands still. |
| A Kafka source stages the difference | The source waits while the parts are added up. |
| A PostgreSQL sink changes just those rows | The sink waits for the lock on its time. |
| A Kafka sink commits more messages of its last time | The sink is paused. If the statement's node dies, it stays so. |

A Kafka source is not repaired if a message that it has read can't be read by today's columns, or if a default varies. The rows could not be made again.

## Wrong guesses

- That a `Reading` holds its time while it exists. It is a lease, which lapses after 20 s unless it is marked as in use.
- That the end of the progress topic is quick to read. The reader went on until it met the end, which a busy sink kept moving, and the lease lapsed. `ALTER SINK ... SET` reads it in the same way. It now stops at the first commit past the end that it was told of.

## The numbers

`python -m benchmarks.checks`: a million rows of five columns, which were updated every few milliseconds throughout, a few keys most often. It was a debug build, on one node, and eight cores also ran PostgreSQL 15 and Kafka. Every answer was checked.

| | Three checks, in s | The node's growth, in MiB | A repair of 1,000 rows, in s |
| --- | --- | --- | --- |
| A PostgreSQL source | 2.5, 2.6, 3.4 | 21 to 71 | |
| A PostgreSQL sink | 3.5, 4.4, 4.3 | 1 to 2 | 13.7 |
| A Kafka sink | 5.1, 6.1, 6.1 | 19 to 25 | 11.9 |
| A Kafka source | 3.9, 5.2, 6.0 | 68 to 75 | |

A repair includes its first check. Each end is read after the other, on one thread, so there is room to gain. No larger table was tried, and the cutting up of a part has only a unit test.

The tester of DDL upstream checks after each stretch of a history, and now and then in the middle of one. In 112 histories on PostgreSQL 18 and 32 on 15, it was shown no difference.
