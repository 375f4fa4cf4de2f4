# One write to many subscribers took their node past its memory

**Showed as:** A write of 4 MB with 400 subscribers took their node far past `--memory`.

**Cause:** Each fetched the change by itself, and what owners sent ahead was not counted.

**Fix:** c57a5c8 had mended it. Few scans start at once (`node::read::starts`), and what is on its way is charged.

**Test:** `tests/memory/test_statement_memory.py`,
`test_a_crowd_of_scans_whose_clients_do_not_read_fills_neither_their_node_nor_the_owners`
