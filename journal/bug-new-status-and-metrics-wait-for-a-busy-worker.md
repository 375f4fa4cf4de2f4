# `/status` and `/metrics` wait for a busy worker

**Showed as:** With one worker's thread stopped, its node said that it was ready and listed itself as down. `/metrics` gave no
answer in 20 s. One batch of 15 million upserts caused neither.

**Cause:** A node asks each worker for its figures, and a worker answers only between steps (`own_status` in
`crates/node/src/status.rs`). `/status` takes a node for down after 1.25 s, and `/metrics` has no limit.

**Fix:** None yet. A node could answer with the last figures of a worker that is late.

**Test:** `tests/known_bugs/test_promises.py`, `test_a_node_whose_worker_is_busy_does_not_show_itself_as_down` and
`test_metrics_are_served_while_a_worker_is_stuck`, which are expected to fail.
