# Costly JSON in a view stops all writes

**Found by:** a model that tested the limits and guards from outside.

**Showed as:** `@>` of two arrays of 60,000 objects stopped all writes for over 10 s. A one-off query of it ignores its timeout.

**Cause:** `has_all_of` counts each comparison of two objects as one byte of work, and checks no budget. A long path into deep JSON counts nothing.

**Fix:** `@>` pays for every value that it looks at (`sql::functions::json_containment`). In a query that checks the budget. In a view it counts towards the row's limit, from cluster version 2.
Items that are equal are found by their hashes, so the arrays that first showed the bug now have an answer. A path of over eight steps first finds the ends of all containers, in one pass. That changes no result, and so needs no version.

Reading it showed a second mistake. When a slice of several rows ran out of time at an array of a million items, `@>` gave false, where it had to fail and be tried again. It now fails. That was not reproduced.

**Test:** The first three in `tests/memory/test_costly_rows.py`, and the first in `tests/writes/test_long_work.py`.

**Cost:** An upgrade computes the views that use `@>` or `<@` of `JSONB` again, and until then they have the bug. A row that needs over some 3 million comparisons of small objects now makes its view fail until it is retracted.
We first allowed about 8 million, which still got a worker of a development build stuck on a starved machine.
