# A producer's batch is converted with no budget

**Found by:** a model that tested the limits and guards from outside.

**Showed as:** A JSONB value of 20 MB, or a wide generated column, took a node far past `--memory`.

**Cause:** `DoPut` reserves an estimate, which leaves out the tree of a document and what checks and generated columns make. That was read from the code.

**Fix:** None yet. There was no time to try one.

**Test:** `test_a_producers_batch_is_converted_within_memory` in `tests/known_bugs/test_memory.py`, which is expected to fail.

**Cost:** None yet.
