# A Kafka source ignored its creator's zone and path

**Found by:** a model that tested connectors and clients from outside.

**Showed as:** Its rows expired eight hours early, and its generated columns and enums differed from a table's. A `SERIAL` column was accepted, and stopped the source at the first message without it.

**Cause:** `CREATE SOURCE` writes a `CREATE TABLE`, and ran that in UTC and on the default search path. It also dropped that statement's warnings. A source's rows are converted as a file's, which draws from no sequence.

**Fix:** The statement runs in the session's zone and on its path, and its warnings are passed on. The table stays in `public`, where the first release put it. Backups and dumps print its definition as any table's.

That alone would have lost other rows: a `time_column` of type `TIMESTAMP` was filled in UTC, and would have expired nine hours early in Tokyo. Our first fix moved only that column into the table's zone. Defaults already were in it.
A model that attacked the fix then lost rows whose messages name their instants, as `...Z` and Avro's timestamps do. Now every instant that goes into a `TIMESTAMP` of such a table is moved.
To reject them would have stopped sources of JDBC's users, whose sessions have a zone unasked. Only a primary key is rejected, in an hour that comes twice, since two rows could get one key. Items of arrays are not moved.
The same model then showed that this moved an upstream's `TIMESTAMP`, which two of Debezium's modes write as if it were in UTC. Those now keep their reading.
A node of the first release can't do that, so such a source is refused during an upgrade. That refusal was tried once in a mixed cluster, and has no test.

A default from a sequence is refused where a message could need it. To refuse every `SERIAL` would have broken Debezium's sources, whose columns are copied from the upstream.

We read the other statements that connectors write. A PostgreSQL source already gives `expires_at` its creator's zone, and the rest have only full names, and literals with offsets.

**Test:** `tests/connectors/test_kafka_columns.py`.

**Cost:** Sources that exist keep UTC and their types. One that is created anew by the same text in another zone reads a `TIMESTAMP` in that zone, as a table does, even if its messages name none and mean UTC.
`SERIAL` is refused in JSON or Avro without an envelope, even if every message has that column.
