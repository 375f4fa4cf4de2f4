# A name such as `and` or `union` hid a chain that overflowed the stack

**Showed as:** Each of these killed a node: 100 kB of `a ! ! ... + t.union ! ! ... AND true`, the same with `OPERATOR(+) union`, and some megabytes of
`a + a + ... + f() OVER and + a ...` or of `t UNPIVOT (...) and UNPIVOT (...) ...`.

**Cause:** The check of depth took the word for the end of a chain, where the parser took it for the name of a column, a window or a
table. Nor did it know that `MINUS`, which is not supported, chains as `UNION` does.

**Fix:** `UNION` and the like end a chain only after an operand, and not after `OPERATOR(...)`. No word does after `OVER` or `PRIOR`. Each `PIVOT`, `UNPIVOT` and
`MINUS` counts for the whole statement (`sql::statement::depth`).

**Test:** `crates/sql/tests/sql/limits.rs`, `a_chain_is_refused_whatever_seems_to_end_it`.

**Cost:** A statement that names a column `minus` or `pivot` about 2,000 times is refused, unless it quotes the name.
