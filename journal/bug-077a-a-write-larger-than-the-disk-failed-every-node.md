# A write that was larger than the free disk failed every node

**Showed as:** such a batch or `DELETE` was told to try again for ever, and other writes waited meanwhile.

**Cause:** a write goes into its tick whole, and its size was compared only with memory.

**Fix:** a large write is refused, with SQLSTATE 53100 or `RESOURCE_EXHAUSTED`, unless the disk of the node that takes it has room
for it twice: in the log, and in a snapshot. Other nodes' disks are taken to be as full as that one.

**Test:** `tests/test_limits.py`, `test_a_write_that_is_larger_than_the_disk_is_refused_and_fails_no_node`.

**Cost:** on a nearly full disk, a large write is refused that might have fitted once packed and spread over the nodes.
