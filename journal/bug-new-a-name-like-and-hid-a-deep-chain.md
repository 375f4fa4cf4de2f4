# A name such as `and` or `union` hid a chain that overflowed the stack

**Showed as:** Each of these killed a node: 100 kB of `a ! ! ... + t.union ! ! ... AND true`, and some megabytes of
`a + a + ... + f() OVER and + a ...` or of `t UNPIVOT (...) and UNPIVOT (...) ...`.

**Cause:** The check of depth took the word for the end of a chain, where the parser took it for the name of a column, a window or a
table. Nor did it know that `MINUS`, which is not supported, chains as `UNION` does.

**Fix:** `UNION` and the like end a chain only after an operand, and no word does after `OVER` or `PRIOR`. Each `PIVOT`, `UNPIVOT` and
`MINUS` counts for the whole statement (`sql::statement::depth`).

**Still open:** The parenthesis of `OPERATOR(+)` passes for the end of an operand, so a `union` after it still ends a chain. 385 kB of
`a NOTNULL NOTNULL ... OPERATOR(+) union NOTNULL ... AND true` killed a node. No fix has been tried. Each of the parser's other keywords was
put in 15 places before `and` and `union`, and none hid a chain.

**Test:** `crates/sql/tests/sql/limits.rs`, `a_chain_is_refused_whatever_seems_to_end_it`. `tests/known_bugs/test_statements.py` is expected to fail.

**Cost:** A statement that names a column `minus` or `pivot` about 2,000 times is refused, unless it quotes the name.
