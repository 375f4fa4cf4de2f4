# What do Debezium and Avro really send?

[The second reading](493-what-did-a-second-reading-find-in-the-connectors.md) left out Avro, Debezium's events, quotas and the runner. A model that wrote none of them has now read those, and the Kafka source and sink again.
It had Debezium's page on PostgreSQL and the registry's list of error codes beside it. Avro's logical types were each written by another implementation, `fastavro`.

Debezium's page says that a missing value is "a placeholder", and not what that is in an array of integers. So we also asked Debezium 3.7.1 itself, for 47 values at the edges of their types (`tests/debezium/capture.py`).

## What was wrong

| Sent | What happened | Now |
| --- | --- | --- |
| An update that leaves a long `integer[]`, `bigint[]`, `date[]`, `uuid[]` or `bytea[]` alone | **The placeholder passed for the value.** It is the bytes of its text as 28 numbers, or a UUID made from it, and we knew it only as text and as bytes. | Rejected, which stops the source |
| A registry's URL with a wrong path | `CREATE` succeeded, since any 404 was taken for an unknown schema. **Every message would have been rejected and passed over.** | Only the code 40403 means that. Anything else fails `CREATE`, or is retried. |
| Bytes that name a schema's number before it exists | The refusal was remembered, and would have met true messages of that schema. | It is asked again. |
| Avro's `timestamp-nanos` with a fraction of a microsecond | It was cut in silence. | Rejected, as in JSON |
| A `char(5)` that is not full | Rejected for its padding, which stopped the source | Trimmed |
| An infinite date. An infinite timestamp in microseconds, which is now the largest integer, and not the number that the page gives. | Not known as infinity | Read |
| A `timestamptz` before year 1 or after 9999, which has a sign | Rejected | Read |

`tests/connectors/test_kafka_source.py` has them all, and its new tests failed before these changes.

## What we can't mend

- For an unchanged long `smallint[]`, `float8[]`, `numeric[]` or `timestamptz[]`, Debezium sends NULL. The manual now asks for `REPLICA IDENTITY FULL`.
- It gives `numeric(3, -2)` a scale of thousands of digits, which only a message with its schema says.
- A partition that loses its end in an unclean election, and grows past our offset before we look, is not noticed. We save no leader's epoch, and have no broker to try one on.

## What held

Quotas, the runner, offsets past marks and aborted messages, and the sink's transactions had no mismatch. That is by reading, and by tests on `noida-db` and librdkafka's mock. **Apache Kafka has still not been run.**
The test of a growing prefix under faults now also sends one of Debezium's captured events, with a new key each time, in transactions of which some are aborted.

## A wrong guess

A test of JSON failed once, with a source that was up to date and had no rows. That looked like lost messages. Its messages were dated 2023, and the broker's retention had deleted them before the source was created. The tests' topics now keep everything.
