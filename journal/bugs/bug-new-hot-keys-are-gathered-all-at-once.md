# Hot keys that cool together are gathered all at once

**Found by:** a model that tested storage and memory from outside.

**Showed as:** A node of 320 MiB took over 450.

**Cause:** `HotKeys::cool` ends any number of splits without asking for memory. That was read from the code.

**Fix:** None yet. There was no time to try one.

**Test:** `test_hot_keys_that_cool_together_are_gathered_within_memory` in `tests/known_bugs/test_memory.py`, which is expected to fail.

**Cost:** None yet.
