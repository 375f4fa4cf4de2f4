# Hot keys that cooled together were gathered all at once

**Found by:** a model that tested storage and memory from outside.

**Showed as:** A node of 320 MiB took over 450.

**Cause:** `HotKeys::cool` ended any number of splits without asking for memory.

**Fix:** At a review, each worker lets go of only as many keys as half of its node's spare memory could move. It calls the rest warm, which keeps them spread on any build, so no message has changed.

**Test:** `keys_that_cool_together_are_gathered_as_memory_allows` in `crates/dataflow/tests/limits.rs`, and `test_hot_keys_that_cool_together_are_gathered_within_memory` in `tests/memory/test_beyond_memory.py`.

**Cost:** A small node gathers a few megabytes every ten seconds, and a key that is too large for it stays spread.
