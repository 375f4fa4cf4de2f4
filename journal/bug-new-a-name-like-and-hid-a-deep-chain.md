# A name such as `and` hid a chain that overflowed the stack

**Showed as:** 4 MB of `a + a + ... + f() OVER and + a ...` killed a node, as did as much of `t UNPIVOT (...) and UNPIVOT (...) ...`.

**Cause:** The check of depth took `and` for the end of a chain, where the parser took it for the name of a window or a table. Nor did it
know that `MINUS`, which is not supported, chains as `UNION` does.

**Fix:** A word after `OVER` or `PRIOR` ends no chain, and each `PIVOT`, `UNPIVOT` and `MINUS` counts for the whole statement
(`sql::statement::depth`).

**Test:** `crates/sql/tests/sql/limits.rs`, `a_chain_is_refused_whatever_seems_to_end_it`.

**Cost:** A statement that names a column `minus` or `pivot` about 2,000 times is refused, unless it quotes the name.
