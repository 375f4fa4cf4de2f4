# A source's buffers were bounded by counts

**Found by:** a model that tested the PostgreSQL connectors from outside.

**Showed as:** An update of 1,000 rows with documents of 320 kB never arrived. A backlog of rows of 10 MB filled the node, and other clients' inserts were refused.

**Cause:** A large value that an update leaves alone was counted as 2 KiB. Two queues of events had a place for each 8 MiB of memory, whatever a place held.

**Fix:** There is one queue, of at most 1/128 of the memory and 32 MiB, or one larger message (`source/events.rs`). Unchanged values are looked up and filled in slices of a part's size, which are staged (`source/gaps.rs`).

**Test:** The first two tests of `tests/connectors/test_postgres_source_limits.py`.

**Cost:** A lookup starts with eight keys and grows eightfold, so a write with many such values takes a few more scans. That was not measured.
