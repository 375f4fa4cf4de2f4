# What does ALTER TABLE mean for a Kafka source?

The same as for any table, and the source starts again in the same change to the catalog. Before, a new column cost a new source, and with it the views and all that the topic no longer had.

## How the source learns of it

| Option | |
| --- | --- |
| The task looks at its node's catalog before each batch, as it does for an enum's labels | A rename changes no table's id, so a write that was decoded by the old names is still admitted. A message with the new name, sent after `ALTER` had returned, could be stored with NULL. |
| The `ALTER` raises the source's count of restarts | **Chosen.** Each write already has that count as a condition of its tick. So a message is read by the old definition before the change, or by the new one after it, and no new fence was needed. |

The first was rejected by reading, and not built. `ALTER SOURCE ... SET` now raises the count too. The cost is that the tasks connect again at each change, which we did not time.

Rows, views and indexes go through the successors that any `ALTER` makes. The position belongs to the source and not to a version of its table, so nothing had to carry it.

## Old messages

A topic has messages from before the change, and producers don't all change at one moment.

- **A renamed column** is found under its new name, and else under a former one. Someone who renames may be following the producer, or may only want a better name, and this serves both. A column that takes a former name takes its key.
- **Options that name columns** are rewritten in the same change. To resolve them later, by former names, goes wrong once a name is used again.
- **CSV** goes by places. A record may lack the fields that were added. A field can't be dropped: after one drop and one addition, old and new records have the same length and other meanings.

## Who says that a change is allowed?

The rules are the source's: an envelope needs a primary key, an offset needs a `BIGINT`. They live in `connectors`, which is above `sql`, where every port's `ALTER` ends.
To write them again in `sql` would let the two drift apart. To let the change commit and the source stop would break a source by a statement that succeeded. So `connectors` hands the catalog one function when the node starts.

## The start, the registry and the sinks

- A start is turned into offsets at `CREATE`, and kept where the first offsets already were. So restarts and backups needed nothing. A time must name its zone, and may not be in the future, where Kafka would answer with the present end.
- Columns from a registry are never `NOT NULL`, since a later schema may make any field optional. They are taken once.
- A sink that only appends stops at a retraction unless it is told to skip those. To drop them by default would make an update look like a second row.
- Neither option exists for a sink into PostgreSQL. It proves each change against the row that it replaces, and fills the table again when in doubt, which both would undo.

## What the tester drew

`tests/random_upstream/topic.py` mixes messages under present and former names with `ALTER`, alone and in transactions, pauses, checks, repairs and failovers, beneath a view, an index and a sink.
Its first runs showed that each `ALTER` logged a failure of the source, since a refused write ends a task. A task that finds its source altered now ends quietly.
After that, 60 more histories passed, and 4 of them with failovers too.
