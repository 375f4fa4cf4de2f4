# A producer's large lists were not weighed

**Found by:** a model that tested the limits and guards from outside.

**Showed as:** A small batch of `large_list`s of NULLs took a node far past `--memory`.

**Cause:** Only the items of lists with 32-bit offsets were counted.

**Fix:** One function finds the items of each kind of list.

**Test:** `test_a_producers_large_lists_are_refused_within_memory` in `tests/memory/test_costly_rows.py`.

**Cost:** None.
