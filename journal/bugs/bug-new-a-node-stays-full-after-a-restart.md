# A node that restarted after a large load stayed full

**Found by:** a model that tested storage and memory from outside.

**Showed as:** It passes `--memory`, and refuses inserts and scans until it is restarted again.

**Cause:** The log came back as up to a thousand cold runs for each worker, one for each tick and shard. Whatever goes through runs holds two chunks of each. All their merges began at once, and so held most of the log. Past 75% no such merge may go on, so they held it for good.

**Fix:** What is held of rows on disk is bounded in bytes.

- Two merges of a spine read at a time, and each takes only as many runs as fit in a few megabytes. A merge that has no turn frees what it has read ahead.
- One tick's batches of a worker's shards come back as one run.
- Before a generation's first read, a worker merges what it took over until a reader can hold it.
- The log is decoded 1 MiB at a time, and not 4. A short lack of memory is waited out, where it used to cost the saved views.

**Test:** `test_a_node_that_restarts_after_a_large_load_stays_within_its_memory_and_serves` in `tests/memory/test_beyond_memory.py`, and `hundreds_of_cold_batches_are_merged_with_a_few_megabytes_read_ahead` and its neighbour in `crates/trace/tests/model/cold.rs`.

**Cost:** A takeover of more than fits in memory may merge before its first tick. A node of 320 MiB with 1 GB of rows and 276 MiB of log was ready after 7.6 s, of which 2.3 went into reading the log. That is one run of a development build on an overloaded machine.
