# lag with a long default passed the memory limit

**Showed as:** Hostile queries took a node of 512 MiB as far as 16 GB ([193](../193-what-did-independent-searches-find.md)).

**Cause:** The library leaves `lag`'s default out of a call's arguments, so it was not weighed. Nor were the sort keys of
`array_agg`.

**Fix:** Both were counted, and the allocator now stops any statement at its limit. See
[240](../240-how-is-a-statement-stopped-at-its-memory.md).

**Test:** `tests/security/test_hostile.py`, `test_queries_that_are_built_to_grow_are_refused`.
