# A page of a table with long keys takes a node past its memory

**Found by:** a model that tested the core at its limits from outside.

**Showed as:** A table with keys of 400 bytes was larger than memory. The second `ORDER BY url LIMIT 3` took a node of 320 MiB to between 368 and 760. Keys of 100 bytes did not.

**Cause:** `order` in `trace/src/key_order/mod.rs` cuts blocks at 4 MiB, but sends a block's list to disk only if it has 16,384 keys. With keys of over 256 bytes none has, so all the lists stay in memory, uncounted, until they are merged. This was read from the code.

**Fix:** None yet.

**Test:** `tests/known_bugs/test_past_memory.py`, `test_a_page_of_a_table_with_long_keys_keeps_the_node_within_its_memory`, which is expected to fail.
