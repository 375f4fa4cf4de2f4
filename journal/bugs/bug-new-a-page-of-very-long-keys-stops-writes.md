# A page of a table with very long keys leaves a node refusing writes

**Found by:** a model that tested the core at its limits from outside.

**Showed as:** A table with keys of 2,500 bytes was larger than memory. After the second `ORDER BY url LIMIT 3`, the idle node stayed at 480 MiB of 320, and refused scans and inserts.

**Cause:** `ListWriter` in `trace/src/key_order/list.rs` keeps the whole first key of each page of 4 KiB in memory, even for a list on disk. Here that is half of all the keys' bytes, for as long as their chunks live. This was read from the code.

**Fix:** None yet.

**Test:** `tests/known_bugs/test_past_memory.py`, `test_writes_go_on_after_a_page_of_a_table_with_very_long_keys`, which is expected to fail.
