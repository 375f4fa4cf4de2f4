# A small query is refused beside a greedy one

**Showed as:** In `random_faults.py --seed 901 --network --memory-mib 384 --rows-per-s 60000` at e22a7af, a small read got SQLSTATE 53200.
A greedy query on the same node was refused 3 ms later. That run had about 3,700 answers.

**Cause:** All statements of a node draw on one pool (`sql/src/budget/memory.rs`). Whichever asks while the pool is empty is refused, and not the one
that holds most. Only work that keeps under 128 KiB, and whose polls are short, is exempt.

**Fix:** None. The small statement would have to wait while the largest is ended.

**Test:** `tests/known_bugs/test_greedy_neighbour.py`, which is expected to fail. It depends on timing.
