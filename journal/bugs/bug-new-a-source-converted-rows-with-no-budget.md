# A source converted rows with no budget

**Found by:** the model that gave [producers](bug-new-a-producers-batch-is-converted-with-no-budget.md) one, by reading.

**Showed as:** A document of 20 MB from Kafka or PostgreSQL, or 2,000 small messages for a wide generated column, took a node of 512 MiB past its memory.

**Cause:** Reads were bounded by the size of their texts. That leaves out a document's tree, and what defaults and generated columns make.

**Fix:** Both sources convert within a budget. A sixteenth of the node's memory and four times the text are theirs whatever queries do, and the rest is charged as a query's is.
A Kafka source halves its messages until they fit. At one row that does not, a source shows the error and tries again. It never rejects that row, since the outcome depends on the load.

**Test:** `test_a_source_waits_at_a_document_that_would_fill_its_node` in `tests/connectors/test_postgres_source_limits.py` and in `tests/connectors/test_kafka_topics.py`, and the test before the latter.

**Cost:** Such a row holds its source up until the node has more memory, or a PostgreSQL source is reloaded without it.
