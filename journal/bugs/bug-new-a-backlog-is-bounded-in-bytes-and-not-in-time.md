# A producer's backlog is bounded in bytes, and not in time

**Found by:** a model that tried the suspects from a reading of the core.

**Showed as:** Beside one producer at full speed, an `INSERT` into another table waited for 10 to 22 s, and a short transaction lost its lock. When one node stood still, every stream on the others ended with `UNAVAILABLE`. And disks with 25 MiB of live rows reached 200 MiB, where their bound is 107.

**Cause:** A node queues 96 MiB for each worker, however long that takes to commit, and `Admission::submit` in `node/src/write/admission.rs` puts statements at the back. Times count from a batch's arrival, so the queue uses up both the 13 s that a batch has after a failure, and the 5 s in which it may wait for a checkpoint. This was read from the code.

**Fix:** None yet.

**Test:** `tests/known_bugs/test_backlogs.py`, `test_a_short_transaction_on_another_table_commits_beside_a_producer_at_full_speed` and `test_producers_on_surviving_nodes_see_only_a_pause_when_they_have_a_backlog`, which are expected to fail. The disks' size has none: it took twelve workers pinned to two cores for a minute.
