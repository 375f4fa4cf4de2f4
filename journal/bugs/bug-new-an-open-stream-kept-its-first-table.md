# An open stream kept its first table

**Found by:** a model that tested clients and changes of schema from outside.

**Showed as:** A producer's stream stored a default that had been changed, and refused what a wider type, a new label or a dropped `CHECK` allowed. After a column was renamed, the Python producer ended at its next stream.

**Cause:** Batches were checked against the table that the stream had found at its start. A new stream knew only names.

**Fix:** A stream keeps only which columns its names stand for (`flight/put/target.rs`). The libraries give later streams the time whose names they use.

**Test:** `test_an_open_stream_writes_to_the_table_as_it_now_is` and `test_the_python_client_outlives_its_node_after_renames` in `tests/subscriptions/test_resuming.py`.

**Cost:** A batch that leaves a column out first confirms the catalog with the voters, as a read does. That was not measured.
