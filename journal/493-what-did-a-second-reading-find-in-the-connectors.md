# What did a second reading find in the connectors?

Their tests were written along with their code. So they were read once more, against the protocols, for rows that could be lost, doubled or wrong. Each suspicion about PostgreSQL's catalog was then tried on a real server.

## What was wrong

The handling of the log held. All that we found was in the comparison of catalogs, which stands in for the DDL that the log lacks. The first four left the source `running` with wrong rows.

| Upstream | What happened | Why | Now |
| --- | --- | --- | --- |
| `ADD COLUMN n int DEFAULT 7` on a partitioned table, published by its root | Older rows had NULL, with 15 and 18. | Only tables with storage have `attmissingval`. | It is read from a partition. |
| A partition is detached, changed and attached again between two looks | The changes were missing, whether the root or the partition was followed. | The files and the publication's entries were as before. | The `xmin` of each row of `pg_inherits` is compared, and the source reloads. |
| The primary key is dropped, `id = id + 1`, and the key is added again | Of three rows, one was left. | Rows shared a key for a moment, and we apply changes by key. | The constraint's id is compared, and the source reloads. |
| `SET UNLOGGED`, an insert, `SET LOGGED` | The row was missing. | The new file passed for a `VACUUM FULL`. | [Reloads](bugs/bug-new-a-source-misses-rows-of-a-briefly-unlogged-table.md) |
| `ADD COLUMN c char(4) DEFAULT 'x'` | The table stopped. | The default kept its padding, which rows lose. | It is trimmed. |

The default was also parsed as an array with commas, though `box` has semicolons. It is now printed with `array_to_string`.

Three of these share a lesson: two equal looks at the catalog don't show that nothing happened in between. Compare what can't come back, such as ids and `xmin`.
The price is a needless reload when a primary key is made again only to get a fresh index. `REINDEX` keeps the constraint.

## What was read, and held

This part is by reading only. Apache Kafka itself was not run.

- **`pgoutput`, against "Logical Replication Message Formats":** the order of `K`, `O` and `N`; unchanged large values, also when the key moves; `Truncate`; `Origin` and `Type`. Any other message is an error.
- **The slot:** only a committed position is confirmed. A keepalive moves the position only between transactions. A slot that has gone back is read again and skipped by each commit's place, and one that is ahead stops the source.
- **The snapshot:** the lasting slot is older than the exported one. Each piece is a range of pages, and the last has no end. A rewrite between the export and the lock is noticed.
- **The Kafka source:** it reads committed messages, and takes its position from the consumer, so it passes marks and aborted messages. librdkafka's watermarks are the last stable offset under `read_committed`
  (its pull request 3428), so a position is never past them. An error, such as a bad checksum, ends the attempt before any later offset is saved.
- **The Kafka sink:** `init_transactions` settles the last writer's transaction before the progress topic is read. A commit whose outcome is unknown ends the attempt, and the next one reads what became of it.
- **The PostgreSQL sink:** every transaction changes the progress row under its writer's name, and each change must find the row that it replaces.

Not read: Avro, Debezium's events, quotas, and the runner.

## Wrong guesses

We expected keys of `NUMERIC` with 43 digits to be rounded into one, and a retraction of `-0`, `NaN` or `'1.0'::jsonb` to miss its row. Both were right when tried, and so was a table with an heir.

## Is the test of a large transaction still as strict?

It failed with 320 MB on a node of 300 MB, and its author then gave it 640 MB on 512 MiB, in fewer and wider rows ([481](481-how-does-a-snapshot-meet-the-log.md)). So we tried others, on a busy machine.

| `--memory` | Rows, and the text of each | Outcome |
| --- | --- | --- |
| 300 MB, which is under the 320 MiB that the manual asks for | 250,000 of 1,280 bytes | The node was full, and nothing had arrived after 100 s, in both runs. |
| 320 MiB | 300,000 of 1,280 | It arrived, and the node was never full, in both runs. |
| 384 MiB | 350,000 of 1,280 | The same |
| 512 MiB | 100,000 of 6,400, as in the test | The same |
| 512 MiB | 500,000 of 1,280, or 2 million of 128 | The same, in one run each |
| 1 GiB | 1 million of 1,280 | The same, in one run |

So the wider rows hide nothing, and the new test stands. But the margin below the least size is thin.

## An unused library

Nothing uses `tokio-postgres-rustls`. It stays for now, since removing it changes the features of `der`, `spki` and `const-oid`, which others use.
