# A rollback was refused the memory of statements

**Found by:** a run of all tests.

**Showed as:** At 256 MiB a staged deletion's rollback failed with "the statement needs more memory than this node can spare", and was tried again. Its table's writers wait meanwhile. For a while the test excused that.

**Cause:** A rollback scans what was staged, and that scan was charged as any statement's is. So others could keep it from running, for as long as they kept their memory. What had the memory in that one run is not known.

**Fix:** A rollback's scan has no budget, and its rows are not charged. It holds only a few steps' rows.

**Test:** `test_a_rollback_needs_none_of_the_memory_for_statements` in `tests/memory/test_staged_rollbacks.py`. The test before it no longer excuses a second try.

**Cost:** Statements may find a few megabytes less. A rollback still waits, and is tried again, while a node is so full that all deletes wait.
