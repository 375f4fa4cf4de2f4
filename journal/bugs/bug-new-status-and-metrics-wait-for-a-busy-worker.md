# `/status` and `/metrics` waited for a busy worker

**Showed as:** With one worker's thread stopped, its node said that it was ready and listed itself as down. `/metrics` gave no
answer in 20 s.

**Cause:** A node asks each worker for its figures, and a worker answers only between steps. `/status` takes a node for down after
1.25 s, and `/metrics` had no limit.

**Fix:** After 0.75 s a node answers with the worker's last figures, marked `late`, and asks it no more until it has caught up.
The console warns of it, and `drain` counts it as the largest worker.

**Test:** `tests/failures/test_stuck_workers.py`; the tests of late workers in `monitor/findings.rs` and `drain.rs`.

**Cost:** The mark is a new field between nodes, in protocol 5.
