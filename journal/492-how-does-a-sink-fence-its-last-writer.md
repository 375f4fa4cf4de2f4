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

One run, of half a million rows, on four cores that the destination shared. The [manual](../docs/sinks.md#speed) has the table. PostgreSQL's updates are the slowest, at 67,000 a second, of which our nodes' CPU took a seventh of the time. Only one design was built.

The Rust client's `commit_transaction` waits for deliveries in steps of 100 ms, by its source. We wait in steps of one before calling it.
