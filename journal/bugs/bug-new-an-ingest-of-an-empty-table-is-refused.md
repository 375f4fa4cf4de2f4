# An ingest of an empty table is refused

**Showed as:** `adbc_ingest` of an Arrow table without rows failed with "the descriptor's command is not the JSON expected".

**Cause:** ADBC's Flight SQL driver (1.13) sends its command with the first batch, and such a table has none. So the node gets a stream
without a message. The same call fails against pyarrow's own Flight server. In a capture of the connection, the `DoPut` is a frame of
standard headers and an empty frame that ends it. Neither the table's name nor its column's is anywhere in what the driver sends.

**Fix:** In part. The error says what happened, and that an empty `RecordBatch` works in the table's place.

**Still open:** The node learns neither the name, the columns nor the mode. If it answered with success, a caller who had asked for a new
table would be told that one was made, so it refuses. Only the driver can mend that, and 1.13 is its latest release.

**Test:** `tests/clients/test_ingest.py`, `test_an_ingest_without_batches_is_told_to_send_an_empty_one`. The one after it is expected to fail.

**Cost:** None.
