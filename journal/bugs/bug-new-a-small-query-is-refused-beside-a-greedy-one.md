# A small query is refused beside a greedy one

**Showed as:** In `random_faults.py --seed 901 --network --memory-mib 384 --rows-per-s 60000` at e22a7af, a small read got SQLSTATE 53200.
A greedy query on the same node was refused 3 ms later. That run had about 3,700 answers.

**Cause:** All statements of a node draw on one pool (`sql/src/budget/memory.rs`). Whichever asks while the pool is empty is refused, and not the one
that holds most. Only work that keeps under 128 KiB, and whose polls are short, is exempt.

**Fix:** A reservation of up to a 24th of `--memory` is judged by what the other such ones hold, and not by all. They have a twelfth beyond the pool's share.
So nobody has to wait. A query that is larger than that can still be refused beside a greedy one.

**Test:** `test_a_modest_query_is_answered_while_a_greedy_one_reaches_the_limit` in `tests/memory/test_statement_memory.py`.
