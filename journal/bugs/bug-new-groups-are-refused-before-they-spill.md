# Groups were refused before they went to disk

**Found by:** a model that tested queries' answers from outside.

**Showed as:** With tables larger than memory, about one `DISTINCT` of four got 53200.

**Cause:** A query spilled at an eighth of `--memory` by DataFusion's count. The node refuses its real allocations at 70%, and rows take 55%.

**Fix:** An operator also spills at a quarter of what its node could spare, since it copies what it holds to grow or to sort it. It may always keep a 32nd of `--memory`.

**Test:** `test_groups_still_go_to_disk_once_a_nodes_tables_fill_its_memory` in `tests/memory/test_beyond_memory.py`.

**Cost:** On a node whose rows exceed its memory, queries spill sooner, and in smaller files. That was not timed.
