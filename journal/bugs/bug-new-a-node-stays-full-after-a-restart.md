# A node that restarts after a large load stays full

**Found by:** a model that tested storage and memory from outside.

**Showed as:** It passes `--memory`, and refuses inserts and scans until it is restarted again.

**Cause:** The log comes back as up to a thousand cold runs for each worker. All their merges begin at once, and pin what they have read ahead. Past 75% no such merge may go on, so the pins stay. That was read from the code.

**Fix:** None yet. There was no time to try one.

**Test:** `test_a_node_that_restarts_after_a_large_load_stays_within_its_memory_and_serves` in `tests/known_bugs/test_memory.py`, which is expected to fail.

**Cost:** None yet.
