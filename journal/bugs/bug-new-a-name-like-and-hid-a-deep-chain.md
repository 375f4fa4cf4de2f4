# A name such as `and` or `union` hid a chain that overflowed the stack

**Showed as:** Each of these killed a node: 100 kB of `a ! ! ... + t.union ! ! ... AND true`, the same with `OPERATOR(+) union`, and some megabytes of
`a + a + ... + f() OVER and + a ...` or of `t UNPIVOT (...) and UNPIVOT (...) ...`. With those mended one by one, 420 kB of
`a ISNULL ISNULL ... OPERATOR()) and ISNULL ...` still did. It was the one kind that got through among 286,104 generated links of a chain.

**Cause:** The check of depth guessed from tokens where a chain ends. It took a word for the end, where the parser took it for the name of a
column, a window or a table, and a parenthesis for the end of a group, where the parser took it for an operator.

**Fix:** Nothing is guessed any more (`sql::statement::depth`). The parser shows its dialect each tree that it is about to put below an
operator, and one that is over 1,000 deep ends the parsing. The parser's other loops that wrap a tree, and its calls that avoid its limit on
recursion, were listed from its source. Each takes a certain token, such as `UNION`, `PIVOT` or an opening parenthesis, and those are
counted whatever they mean.

To parse first and measure afterwards, on a stack sized by the number of tokens, was not tried: a long `INSERT` would ask for gigabytes of stack.

**Test:** `crates/sql/tests/sql/limits.rs`, `a_chain_is_refused_whatever_seems_to_end_it` and the one after it. No node died of some 60
shapes of long or deep statements, each at sizes from 95 to 40,000, nor of chains of views.

**Cost:** A tree is walked once more for each operator above it. A statement that names a column `minus` or `pivot` over 2,000 times is
refused, unless it quotes the name, and so is one with `][` that often.
