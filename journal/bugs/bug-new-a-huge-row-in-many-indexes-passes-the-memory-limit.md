# A huge row in many indexes passed the memory limit

**Showed as:** A node of 512 MiB passed its limit with one row of 4 MB in 200 indexes, or one of 24 MiB in 24. A batch of 4 MB in
small rows did the same.

**Cause:** A write is admitted by its own size. Each index then takes a copy, and none was large enough to be failed for it.

**Fix:** An index's step is [refused the allocation](bug-new-a-view-of-huge-texts-passes-the-memory-limit.md) that is too much. That alone
left the node too full for deletes, and did nothing for a node that is sent the copies. So each worker notes what every view gains once
inserts have stopped. If the node passes 90%, or loses a view, those that gained most are emptied until the rest have gained 4% of the limit.

A first fix emptied the largest views at a gain of 4%, if together they were over three times the tables. A node with a large table still
reached 916 MiB, and an ordinary load that filled a table with ten indexes lost one of them.

**Test:** `tests/memory/test_huge_rows.py`, `test_a_write_to_many_indexes_stays_within_the_memory_limit` and
`test_a_node_that_is_sent_all_the_copies_of_a_write_stays_within_the_memory_limit`;
`crates/dataflow/tests/work.rs`, `only_the_views_that_overfill_a_node_are_blamed_and_only_while_they_do`.

**Cost:** The write is accepted, and some indexes or views are emptied until there is room. Reads that would have used such an index scan the
table. Deletes are copied too: four of 4 MB on a full node of 512 MiB emptied eight of ten indexes, where before they took it to 91% and emptied none.
