# Groups are refused before they go to disk

**Found by:** a model that tested queries' answers from outside.

**Showed as:** With tables larger than memory, about one `DISTINCT` of four got 53200.

**Cause:** A query spills at an eighth of `--memory` by DataFusion's count. The node refuses its real allocations at 70%, and rows take 55%. That was read from the code.

**Fix:** None yet. There was no time to try one.

**Test:** `test_groups_still_go_to_disk_once_a_nodes_tables_fill_its_memory` in `tests/known_bugs/test_memory.py`, which is expected to fail.

**Cost:** None yet.
