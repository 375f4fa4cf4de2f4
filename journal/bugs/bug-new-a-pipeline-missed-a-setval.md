# A pipeline missed a `setval`

**Found by:** a model that tested the core from outside.

**Showed as:** On a node that had been paused, an `INSERT` in a pipeline got a value from below a `setval` that had already been answered. Two rows had one id.

**Cause:** A node confirms its catalog once for each request, and a request was taken to last until `Sync`. A pipeline can send statements for much longer.

**Fix:** The confirmation lapses whenever more arrives from the client.

**Test:** `test_a_pipelines_insert_follows_a_setval_that_was_answered_before_it_was_sent` in `tests/schemas/test_sequence_faults.py`.

**Cost:** A long batch that needs the catalog confirms it once for each read from its socket.
