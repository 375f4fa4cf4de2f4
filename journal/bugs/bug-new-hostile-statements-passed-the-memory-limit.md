# Hostile statements passed the memory limit

**Showed as:** Five of twelve seeds of `tests/hostile` took a node past its 512 MiB, up to 1,158.

**Cause:** What an operator took between two checks was bounded by formulas, which missed cases.

**Fix:** The allocator refuses a statement's allocation at its limit, and a scan is charged for all that its owners may send
ahead. Three runs of half an hour then stayed within the limit. Three with hostile views [did not](bug-new-a-view-of-huge-texts-passes-the-memory-limit.md), and needed a fix of their own.
See [240](../240-how-is-a-statement-stopped-at-its-memory.md).

**Test:** `tests/memory/test_statement_memory.py`, `test_a_greedy_statement_fails_alone_and_gives_back_all_that_it_had`;
`tests/security/test_hostile.py`, `test_hostile_users_neither_kill_a_node_nor_take_it_past_its_memory`.

**Cost:** The build needs `.cargo/config.toml`. Running statements may have half of a node's memory, where they had a third, and
the largest `string_agg` and join that fit are smaller.
