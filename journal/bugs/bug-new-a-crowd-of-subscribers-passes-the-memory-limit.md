# A crowd of subscribers takes their node past its memory

**Found by:** a model that tested the core at its limits from outside.

**Showed as:** Three hundred subscribers asked one node for a snapshot of 20 MB at once. Most were refused, but the node reached 392 to 442 MiB of 384. Fifteen subscribers did no harm.

**Cause:** Not traced. `Starts` in `node/src/read/starts.rs` admits one scan every 100 ms even when there is no room for its first rows, which may be it.

**Fix:** None yet.

**Test:** `tests/known_bugs/test_past_memory.py`, `test_a_crowd_of_subscribers_that_start_together_keeps_their_node_within_its_memory`, which is expected to fail.
