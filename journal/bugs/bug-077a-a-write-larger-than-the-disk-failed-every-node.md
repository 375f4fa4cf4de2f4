# A write that was larger than the free disk failed every node

**Showed as:** such a batch or `DELETE` was told to try again for ever, and other writes waited meanwhile.

**Cause:** a write goes into its tick whole, and its size was compared only with memory.

**Fix:** each vote carries its node's spare disk. When a large write's turn comes, it is refused, with SQLSTATE 53100 or
`RESOURCE_EXHAUSTED`, unless the fullest disk has room for it twice: in the log, and in a snapshot. An insert needs that
for each copy, since every node may be sent one at the same moment.

A first fix looked only at the disk of the node that took the write, and only on its arrival. A smaller disk elsewhere still failed, and
two writes at once took the room that is kept for deletes.

**Test:** `tests/memory/test_limits.py`, `test_a_write_that_is_larger_than_the_disk_is_refused_and_fails_no_node` and
`test_large_writes_that_fit_only_their_own_nodes_disk_are_refused`.

**Cost:** on a nearly full disk, a large write is refused that might have fitted once packed and spread over the nodes. Votes and
commits have one more number.
