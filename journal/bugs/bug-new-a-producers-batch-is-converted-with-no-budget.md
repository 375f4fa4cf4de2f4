# A producer's batch is converted with no budget

**Found by:** a model that tested the limits and guards from outside.

**Showed as:** A JSONB value of 20 MB, or a wide generated column, took a node far past `--memory`.

**Cause:** `DoPut` reserves an estimate, which leaves out the tree of a document and what checks and generated columns make.

**Fix:** The conversion runs within a budget, as a statement's does (`Budget::prepaid`). What it has reserved is free. Beyond that it is charged to the memory for queries, and the allocator refuses the block that is too much.
It ends when its client leaves, or at `--max-query-seconds`. It takes no turns among the slow statements, since any reader could then hold producers up, or have them refused.

**Test:** `test_a_producers_batch_is_converted_within_memory` and the next, in `tests/memory/test_costly_rows.py`.

**Cost:** A batch that needs more than its estimate can be refused while queries have the node's spare memory. [Sources](bug-new-a-source-converted-rows-with-no-budget.md) convert their rows elsewhere.
