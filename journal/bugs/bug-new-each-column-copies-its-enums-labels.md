# Each column copies its enum's labels

**Found by:** a model that tested the limits and guards from outside.

**Showed as:** 280 empty tables with ten columns of an enum of 5,000 labels took a node past `--memory`, and it stayed down after a restart.

**Cause:** `EnumType::metadata` puts all labels into every field, and the catalog's limit counts only statements. That was read from the code.

**Fix:** None yet. There was no time to try one.

**Test:** `test_empty_tables_of_a_large_enum_stay_within_memory_and_outlast_a_restart` in `tests/known_bugs/test_memory.py`, which is expected to fail.

**Cost:** None yet.
