# How does a sink fence its last writer?

## The problem

Two nodes may run one sink for a moment, and one that was paused may wake much later, in the middle of a transaction. The cluster's own generations mean nothing to a destination.

## The choice

Each writer first takes over at the destination, and only then asks it for its time. So it does not matter which of two writers is the rightful one: the last to arrive wins, and repeats nothing.

| | Takes over by | The old writer's open transaction |
| --- | --- | --- |
| PostgreSQL | putting a random name in the table's row of `deltrie_sinks`. Every transaction updates that row where the name is its own. | holds the row's lock, so its backend is ended first. Waiting would last as long as the pause. |
| Kafka | `init_transactions`, with one id for the topic | is settled by the broker. |

The Kafka id was going to be the sink's own. Then a sink that is dropped with a transaction open would block readers, and its successor's search of the progress topic, until that timed out. With one id for the topic, two sinks fence each other instead, and a new sink's long
snapshot would never end. So a new sink first commits a claim, which tells the older to stop.

## Applying changes in PostgreSQL

A time's rows come in no order, so a key's old and new row may be far apart. They are paired in memory, in 256 parts that go to a file past 32 MiB, and Kafka's envelopes use the same pairs. They are then copied to a temporary table, and applied by one `DELETE`, `UPDATE` and `INSERT`.

| Not chosen | Why |
| --- | --- |
| `INSERT ... ON CONFLICT` | It needs a unique index, treats NULL keys as different, and hides a key that is not unique. |
| Delete and insert again | It would reset the table's other columns, and fire cascades. |
| Matching by key alone | A mistaken retraction would delete another row of its key. |

Every statement's count must be as expected. That one check finds keys that are not unique, negative rows and other writers, and the cure for all is a new snapshot.

## The numbers

One run of `python -m benchmarks.kafka --nodes 2 --workers 1 --messages 3000000 --rows 500000`, recorded at 3288dcd5, on four cores of a busy machine, which the destination shared. Rows have eight integers, and the time includes starting the sink.

| Rows a second | In a snapshot | Updated, from a backlog |
| --- | --- | --- |
| PostgreSQL 15, with a primary key and no `fsync` | 350,000 | 67,000 |
| Kafka, with no envelope. An update is two messages. | 286,000 | 181,000 |
| Kafka, `upsert` | 147,000 | 179,000 |

A backlog of 750 MB did not slow 1.6 million upserts a second on nodes with 8 GiB. With 384 MiB, it cut them from 1.4 million to 0.6, and in another run from 1.2 million to 0.45.

PostgreSQL's updates are the slowest, at 67,000 a second, of which our nodes' CPU took a seventh of the time. Only one design was built.

The Rust client's `commit_transaction` waits for deliveries in steps of 100 ms, by its source. We wait in steps of one before calling it.
