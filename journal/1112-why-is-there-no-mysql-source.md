# Why is there no MySQL source?

One was wanted, on the condition that it is whole and shares the PostgreSQL source's logic. We read that source for what could be shared, and did not begin. Nothing here was measured.

| Part | Could a MySQL source use it? |
| --- | --- |
| `migration`, `task`, positions and staged writes | As they are |
| `rows`, which turns texts into signed batches | Once `COPY`'s format and the gaps for large values are apart from it |
| `tables`, `refit`, `jobs`, `catch_up` and most of `stream`: about 1,600 lines that copy or rebuild one table while the others go on | They are the logic to share. But they name PostgreSQL's `Shape`, `Oid` and `Lsn`, and hold slots. |
| `review`, `drift`, `dead_rows`, `filter`, `history` | No. They find DDL that the log does not show, and MySQL's log does show it. |

So the work starts with a trait for a table's shape and a place in the log, under the code in which the testers have found the most faults. A place must be ordered there, and a set of GTIDs is not.
The shorter way, a second stream that copies every table after any DDL, would write the logic twice and not follow migrations.

Meanwhile, MySQL's changes can come through Debezium and a Kafka source. We have tested Debezium's messages only for PostgreSQL.
