# A reader's statement killed a node, or took it past its memory

**Showed as:** A call with 400,000 arguments overflowed the stack (42b). A long `ROLLUP` or many conditions on the time
(42c), and a long value repeated for a batch of rows (42d), passed `--memory`.

**Cause:** Nothing bounded what planning and one-off queries took.

**Fix:** Statements run within a budget, whose memory the allocator counts (c57a5c8).

**Test:** `tests/security/test_hostile.py`, `test_long_lists_and_repeated_values_are_answered_or_refused_within_the_nodes_memory` and
`test_queries_that_are_built_to_grow_are_refused`.
