# Acknowledgements waited for seconds beside hostile users

**Showed as:** Small writes waited up to 6.1 s beside greedy statements and huge Flight batches.

**Cause:** Statements took a node past the mark at which inserts wait. A large batch held the producers' whole budget while it
waited for memory, and very wide ones made their tick long.

**Fix:** Small writes go on while it is not writes that fill the node, and have a reserve of their own. A large write waits for
memory first, and is sorted before its tick. Later long runs on an overloaded machine still had waits of up to 3.2 s. Half an hour at
de2a3a8 had none over 1.51 s. See
[245](../245-why-did-acknowledgements-wait-beside-hostile-users.md).

**Test:** `tests/writes/test_large_writes.py`, `test_small_writes_go_on_while_a_batch_waits_for_memory_that_it_will_not_get`;
`crates/node/src/tick/pressure.rs`, `small_writes_go_on_while_it_is_not_writes_that_fill_the_node`.

**Cost:** A very large write is sorted by one thread, and so takes longer.
